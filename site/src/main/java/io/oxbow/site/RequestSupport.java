package io.oxbow.site;

import io.oxbow.api.ErrorCode;
import io.oxbow.runtime.Environment;
import io.oxbow.service.ReadService;
import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;

/**
 * What the request handlers of a site node share.
 *
 * @param commitGroup the reads of the commit group, through {@code queries}
 */
record RequestSupport(
    Environment environment,
    SiteIdentity identity,
    SiteSettings settings,
    Replica replica,
    Durability durability,
    RequestWaiters waiters,
    SessionGuarantees guarantees,
    WriteLookup lookup,
    CommitQueries queries,
    ReadService commitGroup) {

  /** Responds with what was just read from the published view, once that may be exposed. */
  <T> void respondWhenDurable(
      T value, SessionToken token, boolean tentative, Responder<T> responder) {
    durability.awaitPublishedView(
        tentative,
        level -> {
          if (level == Durability.Level.PENDING) {
            responder.refuse(
                new Refusal(ErrorCode.OVERLOADED, "a second disk has not confirmed the view"));
          } else {
            responder.respond(value, token);
          }
        });
  }
}
