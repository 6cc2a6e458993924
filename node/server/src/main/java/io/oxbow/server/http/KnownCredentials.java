package io.oxbow.server.http;

import io.oxbow.engine.builtin.CredentialSelector;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.server.security.CredentialIds;

/** Tells a credential's name from a mistyped one, without an inventory. Owned by the main loop. */
record KnownCredentials(ApiContext api, Authenticator authenticator) {
  boolean isKnown(CredentialSelector selector) {
    return selector.isPrincipal() ? isKnownPrincipal(selector.name()) : isKnownId(selector.name());
  }

  private boolean isKnownId(String id) {
    return CredentialIds.hasValidChecksum(id)
        || api.service().getCatalog().isCredentialRevoked(id)
        || authenticator.listSeenCallers().stream()
            .anyMatch(seen -> seen.credentialId().equals(id));
  }

  private boolean isKnownPrincipal(String principal) {
    Catalog catalog = api.service().getCatalog();
    if (catalog.isPrincipalRevoked(principal)) {
      return true;
    }
    if (principal.startsWith(Catalog.NODE_PRINCIPAL_PREFIX)) {
      String node = principal.substring(Catalog.NODE_PRINCIPAL_PREFIX.length());
      return catalog.findSiteOfNode(node) != null || api.topology().get().findNode(node) != null;
    }
    return api.service().hasSessions(principal)
        || authenticator.listSeenCallers().stream()
            .anyMatch(seen -> seen.principal().equals(principal));
  }
}
