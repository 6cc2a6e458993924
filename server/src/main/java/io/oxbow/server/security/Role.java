package io.oxbow.server.security;

import java.util.Locale;

/** What a token's holder may do. Each role includes the ones before it. */
public enum Role {
  /** Reads records, and calls stored procedures. */
  SCANNER,
  /** Lists and clears the site's exceptions. */
  SUPERVISOR,
  /** Sends inline writes, changes the catalog and runs operator commands. */
  ADMIN;

  public boolean includes(Role other) {
    return compareTo(other) >= 0;
  }

  /** Returns the lower-case name that tokens and messages use. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
