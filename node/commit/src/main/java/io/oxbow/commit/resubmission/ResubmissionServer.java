package io.oxbow.commit.resubmission;

import io.oxbow.commit.admission.Admission;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.GapRecords;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the RESUBMISSION links, on which site nodes ask whether they may follow a restored
 * history. Only the leader keeps a link open. Owned by the main loop.
 */
public final class ResubmissionServer implements MessageLink.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(ResubmissionServer.class);

  static final long TICK_MILLIS = 100;

  /** Without a node to serve, only the gauge needs the records. */
  private static final int IDLE_READ_INTERVAL_TICKS = 20;

  private static final int PAUSE_WARNING_INTERVAL_TICKS = 50;

  private final EventLoop loop;
  private final CommitState state;
  private final Executor readers;
  private final Admission admission;
  private final Map<MessageLink, NodeLink> links = new LinkedHashMap<>();

  /** Null unless this member leads. */
  private @Nullable ResubmissionCoordinator coordinator;

  private boolean isReading;
  private long tickCount;
  private long pausedTickCount;
  private volatile int unconfirmedNodeCount;

  private ResubmissionServer(
      EventLoop loop, CommitState state, Executor readers, Admission admission) {
    this.loop = loop;
    this.state = state;
    this.readers = readers;
    this.admission = admission;
  }

  public static ResubmissionServer startServer(
      Environment environment,
      MessageLink.Timeouts timeouts,
      CommitState state,
      Executor readers,
      Admission admission) {
    EventLoop loop = environment.getMainLoop();
    ResubmissionServer server = new ResubmissionServer(loop, state, readers, admission);
    MessageLink.listen(environment, loop, timeouts, Channel.RESUBMISSION, _ -> server);
    environment
        .getMetrics()
        .registerGauge(
            "commit_unconfirmed_gap_nodes",
            "Forked site nodes that wait for `admin confirm-gap`",
            () -> server.unconfirmedNodeCount);
    loop.schedule(TICK_MILLIS, server::runTick);
    return server;
  }

  /** Returns whether the writes that a gap lost have yet to be merged. */
  public boolean awaitsResubmission() {
    return state.getApplied().catalog().getRestores().awaitsAuthorization();
  }

  @Override
  public void onOpen(MessageLink link) {
    Catalog catalog = state.getApplied().catalog();
    SiteRecord site = catalog.getSite(link.getPeerSite());
    site = site == null ? catalog.getRetiredSite(link.getPeerSite()) : site;
    if (site == null || coordinator == null) {
      link.close();
    } else {
      links.put(link, new NodeLink(link, site.replicaSet()));
    }
  }

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    NodeLink node = links.get(link);
    if (node != null && coordinator != null) {
      node.receiveMessage(message.getRecovery());
      coordinator.mergeChunks();
    }
  }

  @Override
  public void onClose(MessageLink link) {
    NodeLink node = links.remove(link);
    if (node != null && node.isMerging() && coordinator != null) {
      coordinator.pauseMerge();
    }
  }

  private void runTick() {
    loop.schedule(TICK_MILLIS, this::runTick);
    long term = admission.getLeaderTerm();
    if (coordinator != null && coordinator.getTerm() != term) {
      coordinator = null;
      List.copyOf(links.keySet()).forEach(MessageLink::close);
      links.clear();
    }
    if (coordinator == null && term != 0) {
      coordinator = new ResubmissionCoordinator(loop, state, readers, admission, links.values());
    }
    if (coordinator != null) {
      coordinator.handleTick(TICK_MILLIS);
    }
    if (admission.isPaused()) {
      resumeOnceGenerationIsRecorded();
    }
    boolean isBusy =
        coordinator != null
            && (awaitsResubmission() || !links.values().stream().allMatch(NodeLink::isReleased));
    if (!isReading
        && (isBusy || ++tickCount % IDLE_READ_INTERVAL_TICKS == 0)
        && state.getApplied().catalog().getRestores().findLatest() != null) {
      readRecords();
    }
  }

  /** Admission starts paused after an override in a fleet without a backup directory. */
  private void resumeOnceGenerationIsRecorded() {
    Catalog catalog = state.getApplied().catalog();
    RestoreRecord override = Objects.requireNonNull(catalog.getRestores().findLatest());
    Set<String> claimedNodes = new HashSet<>();
    for (NodeLink link : links.values()) {
      if (link.claimGeneration(override)) {
        claimedNodes.add(link.getNodeName());
      }
    }
    if (admission.isStateWitnessed()
        || GenerationQuorum.hasQuorum(catalog, override, admission.getReports(), claimedNodes)) {
      pausedTickCount = 0;
      admission.resumeProposals();
    } else if (++pausedTickCount % PAUSE_WARNING_INTERVAL_TICKS == 0) {
      LOG.warn(
          "after the override, the group commits nothing until a majority of the replica sets has"
              + " generation {}; if they cannot connect, set backup_directory and restart the members",
          override.generation());
    }
  }

  private void readRecords() {
    isReading = true;
    ResubmissionCoordinator reader = coordinator;
    long progressCount = reader == null ? 0 : reader.getProgressCount();
    readers.execute(
        () -> {
          GapRecords records = GapRecords.readRecords(state);
          loop.execute(
              () -> {
                isReading = false;
                unconfirmedNodeCount = records.listUnconfirmedNodes().size();
                if (reader != null && reader.equals(coordinator)) {
                  reader.advanceNodes(records, progressCount);
                }
              });
        });
  }
}
