package io.oxbow.commit.recovery;

import io.oxbow.commit.admission.Admission;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.Restores;
import io.oxbow.engine.SiteRecord;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.RecoveryMessage;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Serves the RECOVERY links, on which site nodes ask whether they may follow a restored history.
 * Only the leader keeps a link open. Owned by the main loop.
 */
public final class RecoveryServer implements MessageLink.Handler {
  static final long TICK_MILLIS = 200;

  private final EventLoop loop;
  private final CommitState state;
  private final Executor readers;
  private final Admission admission;
  private final Map<MessageLink, ReportLink> links = new LinkedHashMap<>();

  /** Null unless this member leads a restored history that is authorized, or being recovered. */
  private @Nullable RecoveryCoordinator coordinator;

  private RecoveryServer(EventLoop loop, CommitState state, Executor readers, Admission admission) {
    this.loop = loop;
    this.state = state;
    this.readers = readers;
    this.admission = admission;
  }

  public static RecoveryServer startServer(
      Environment environment,
      MessageLink.Timeouts timeouts,
      CommitState state,
      Executor readers,
      Admission admission) {
    EventLoop loop = environment.getMainLoop();
    RecoveryServer server = new RecoveryServer(loop, state, readers, admission);
    MessageLink.listen(environment, loop, timeouts, Channel.RECOVERY, _ -> server);
    loop.schedule(TICK_MILLIS, server::runTick);
    return server;
  }

  /** Returns whether a write that this member issued now could overtake a recovered one. */
  public boolean hasPendingReplay() {
    Restores restores = state.getApplied().catalog().getRestores();
    return restores.awaitsAuthorization()
        || (coordinator == null
            ? restores.findLatest() != null
            : coordinator.hasPendingReplay() || coordinator.findLateRetiredSites() == null);
  }

  /**
   * Returns the names of the replica sets and retired sites whose scheduled calls must wait, apart
   * from those with staged writes. No seal protects the writes that a retired site has yet to
   * report.
   */
  public Set<String> listDelayedCallOwners() {
    Catalog catalog = state.getApplied().catalog();
    Set<String> names = new TreeSet<>(admission.getReports().listHeldSets(catalog));
    List<SiteRecord> lateSites = coordinator == null ? null : coordinator.findLateRetiredSites();
    for (SiteRecord site : lateSites == null ? List.<SiteRecord>of() : lateSites) {
      names.add(site.name());
      // Headquarters may have made a reservation for that site.
      names.add(Catalog.HEADQUARTERS);
      if (catalog.isReplicaSetRetired(site.replicaSet())) {
        names.add(site.replicaSet());
      }
    }
    return names;
  }

  @Override
  public void onOpen(MessageLink link) {
    Catalog catalog = state.getApplied().catalog();
    SiteRecord site = catalog.getSite(link.getPeerSite());
    site = site == null ? catalog.getRetiredSite(link.getPeerSite()) : site;
    if (site == null || !admission.isLeader()) {
      link.close();
    } else {
      links.put(link, new ReportLink(link, site.replicaSet()));
    }
  }

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    ReportLink report = links.get(link);
    RecoveryMessage body = message.getRecovery();
    if (report != null && body.hasOfferedCsn()) {
      report.recordOffer(body);
    } else if (report != null && body.hasChunk() && coordinator != null) {
      coordinator.stageChunk(report, body.getChunk());
    } else {
      throw new MalformedDataException("unexpected " + body.getBodyCase() + " on a recovery link");
    }
  }

  @Override
  public void onClose(MessageLink link) {
    links.remove(link);
  }

  private void runTick() {
    loop.schedule(TICK_MILLIS, this::runTick);
    long term = admission.getLeaderTerm();
    RestoreRecord restore = state.getApplied().catalog().getRestores().findLatest();
    if (term == 0 || (coordinator != null && coordinator.getTerm() != term)) {
      coordinator = null;
      links.keySet().forEach(MessageLink::close);
      links.clear();
    } else if (restore != null && (restore.isRecovered() || restore.authorized())) {
      if (coordinator == null) {
        coordinator =
            new RecoveryCoordinator(loop, state, readers, admission, restore.generation());
      }
      coordinator.handleTick(restore, links.values());
      admission.setHasAllReports(coordinator.hasReplayedAllReports());
    }
  }
}
