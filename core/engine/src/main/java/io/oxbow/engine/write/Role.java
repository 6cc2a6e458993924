package io.oxbow.engine.write;

import java.util.Locale;

/** What a credential may do. Each role includes the ones before it. */
public enum Role {
  /** Reads records, status, metrics and exceptions. No write can have this role. */
  READER(-1),
  /** Also calls stored procedures, but sees no other principal's writes. */
  SCANNER(0),
  /** Also resolves and retries the site's exceptions. */
  SUPERVISOR(1),
  /** Also sends inline writes, imports records and changes the catalog. */
  ADMIN(2);

  private final int rank;

  Role(int rank) {
    this.rank = rank;
  }

  public boolean includes(Role other) {
    return rank >= other.rank;
  }

  public String describeRequirement() {
    return "this write needs the role " + name().toLowerCase(Locale.ROOT);
  }

  /** Returns the number that stands for this role in an encoded {@link Write}. */
  int getRank() {
    return rank;
  }
}
