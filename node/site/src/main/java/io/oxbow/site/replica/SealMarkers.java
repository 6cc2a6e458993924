package io.oxbow.site.replica;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.runtime.Clock;
import io.oxbow.site.SiteIdentity;

/** Logs this node's markers while its replica set's {@link Seal} needs them. Main loop only. */
public final class SealMarkers {
  private final Replica replica;
  private final SiteIdentity identity;
  private final Clock clock;
  private final Caller caller;
  private final SessionKey sessionKey;

  /** The last CSN at which no seal was pending, which spares an idle node a read at each tick. */
  private long sealedAtCsn;

  public SealMarkers(Replica replica, SiteIdentity identity, Clock clock) {
    this.replica = replica;
    this.identity = identity;
    this.clock = clock;
    String principal = Catalog.NODE_PRINCIPAL_PREFIX + identity.nodeName();
    String session = "seal." + Long.toHexString(replica.getOriginId());
    caller = new Caller(principal, session, Role.SCANNER, identity.siteName());
    sessionKey = SessionKey.of(principal, session);
  }

  /** The caller guarantees that every write on this node's disk is in the tail. */
  public void logMarkerIfNeeded() {
    CommittedPrefix prefix = replica.getPrefix();
    Catalog catalog = prefix.getCatalog();
    SiteRecord site = catalog.getSite(identity.siteName());
    if (site == null || prefix.getCsn() == sealedAtCsn || catalog.isRevoked(caller)) {
      return;
    }
    Seal seal = Seal.readFrom(prefix, site.replicaSet());
    if (!seal.isPending(catalog, site.replicaSet())) {
      sealedAtCsn = prefix.getCsn();
    }
    if (!seal.needsMarker(catalog, site.replicaSet(), identity.nodeName())) {
      return;
    }
    SessionState session = replica.getSession(sessionKey);
    long sequence = session.getLastSequence() + 1;
    if (session.getPendingCount() == 0 && session.isSettled(sequence)) {
      WriteRequest request =
          seal.createMarker(sessionKey.getSession(), sequence, identity.nodeName())
              .withCsns(prefix.getCsn(), 0);
      Write marker =
          Write.create(
              request,
              caller,
              site.name(),
              clock.getWallClockMillis(),
              catalog.getWriteFormatVersion());
      replica.acceptWrite(
          session, marker, replica.predictWrite(marker), /* followsInsertion= */ false);
      replica.closeEntry();
    }
  }
}
