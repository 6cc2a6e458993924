package io.oxbow.engine.write;

import java.util.List;

/**
 * An authenticated client.
 *
 * @param principal the owner of the client's sessions
 * @param credentialId the id by which this credential can be revoked; every write carries it
 * @param sites the sites at which the credential is valid, or only {@link #ANY_SITE}
 * @param bearerToken the secret with which a site proves this caller to the commit group
 */
public record Caller(
    String principal, String credentialId, Role role, List<String> sites, String bearerToken) {
  public static final String ANY_SITE = "*";

  /** Creates a caller that has no bearer token. */
  public Caller(String principal, String credentialId, Role role, String site) {
    this(principal, credentialId, role, List.of(site), "");
  }

  public boolean isValidAt(String nodeSite) {
    return sites.contains(nodeSite) || (sites.size() == 1 && sites.contains(ANY_SITE));
  }

  public boolean isAdmin() {
    return role == Role.ADMIN;
  }

  @Override
  public String toString() {
    return "Caller[principal=%s, credentialId=%s, role=%s, sites=%s]"
        .formatted(principal, credentialId, role, sites);
  }
}
