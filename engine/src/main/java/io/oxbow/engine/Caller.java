package io.oxbow.engine;

/**
 * An authenticated client.
 *
 * @param principal the owner of the client's sessions
 * @param credentialId the id by which this credential can be revoked; every write carries it
 * @param site the site at which the credential is valid, or {@link #ANY_SITE}
 */
public record Caller(String principal, String credentialId, Role role, String site) {
  public static final String ANY_SITE = "*";

  public boolean isValidAt(String nodeSite) {
    return site.equals(ANY_SITE) || site.equals(nodeSite);
  }

  public boolean isAdmin() {
    return role == Role.ADMIN;
  }
}
