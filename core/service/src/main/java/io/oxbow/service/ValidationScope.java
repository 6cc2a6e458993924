package io.oxbow.service;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Protocol;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.write.Caller;
import org.jspecify.annotations.Nullable;

/**
 * Names what the validation of a write depends on besides the write: the site, the catalog and the
 * caller's rights.
 *
 * <p>A request that names a scope is validated in that scope or not at all. So if one attempt is
 * refused, no other attempt of the write with the same scope was accepted or ever will be, wherever
 * and whenever it arrives.
 */
public final class ValidationScope {
  private ValidationScope() {}

  /** Returns the scope of a node of {@code site}. Clients rely only on the site and its colon. */
  public static String format(Catalog catalog, String site, Caller caller) {
    String rights = catalog.isRevoked(caller) ? "revoked" : caller.role().name();
    return site + ":" + rights + ":" + catalog.getVersionTag();
  }

  /** Refuses the writes of a request that names another scope than the current one. */
  public static @Nullable Refusal check(RequestContext context, Catalog catalog, String site) {
    String requested = context.validationScope();
    return requested == null || requested.equals(format(catalog, site, context.caller()))
        ? null
        : new Refusal(
            ErrorCode.SCOPE_CHANGED,
            "the site, catalog or role has changed; resend with this response's "
                + Protocol.VALIDATION_SCOPE_HEADER,
            Protocol.VALIDATION_SCOPE_PARAMETER,
            0);
  }
}
