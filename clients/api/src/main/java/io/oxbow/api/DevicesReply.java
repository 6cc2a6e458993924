package io.oxbow.api;

import java.util.List;

/**
 * The response of {@code GET /v1/devices}.
 *
 * @param seen the tokens that the answering node has verified since its start
 */
public record DevicesReply(
    List<String> blockedCredentialIds, List<String> blockedPrincipals, List<Device> seen) {
  /** A token's identity. */
  public record Device(String principal, String credentialId, String role) {}
}
