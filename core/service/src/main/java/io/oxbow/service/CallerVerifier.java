package io.oxbow.service;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import java.util.function.Consumer;

/** Checks the bearer token that a site forwards with a query about a principal's sessions. */
public interface CallerVerifier {
  /** For simulations, whose callers have no tokens: every principal is valid at every site. */
  CallerVerifier TRUSTING =
      (claim, onVerified, _) ->
          onVerified.accept(new Caller(claim.principal(), "", Role.SCANNER, Caller.ANY_SITE));

  /** For a server that answers no queries about sessions. */
  CallerVerifier REFUSING =
      (_, _, onRefusal) ->
          onRefusal.accept(
              new Refusal(ErrorCode.FORBIDDEN, "the node answers only queries about records"));

  /**
   * Calls exactly one of the two callbacks on the main loop, now or later.
   *
   * @param claim the principal and token as the query states them, and the one site that sent it
   */
  void verifyCaller(Caller claim, Consumer<Caller> onVerified, Consumer<Refusal> onRefusal);
}
