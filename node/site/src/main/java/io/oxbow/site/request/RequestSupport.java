package io.oxbow.site.request;

import io.oxbow.api.ErrorCode;
import io.oxbow.runtime.Environment;
import io.oxbow.service.ReadService;
import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.peer.Durability;
import io.oxbow.site.peer.PeerReads;
import io.oxbow.site.peer.QueryLink;
import io.oxbow.site.replica.PublishedView;
import io.oxbow.site.trace.SiteTracer;

/**
 * What the request handlers of a site node share.
 *
 * @param commitGroup the reads of the commit group, through {@code queries}
 */
public record RequestSupport(
    Environment environment,
    SiteIdentity identity,
    SiteSettings settings,
    PublishedView published,
    Durability durability,
    RequestWaiters waiters,
    SiteTracer tracer,
    RecentAppends recentAppends,
    SessionGuarantees guarantees,
    WriteLookup lookup,
    BindingConflicts bindingConflicts,
    QueryLink queries,
    ReadService commitGroup,
    PeerReads peerReads,
    LongPolls longPolls) {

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
