package io.oxbow.simulator;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.NodeService;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.testkit.SimulatedNetwork;
import io.oxbow.testkit.SimulatedNode;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps some faults in place, and requires verdicts at every site that can still reach the commit
 * group. Healing everything would hide a site that waits for a node that it does not need.
 */
final class ProgressCheck {
  /** Covers the recovery from all earlier faults. */
  private static final long RECOVERY_TIMEOUT_MILLIS = 90_000;

  private static final long FAILOVER_TIMEOUT_MILLIS = 30_000;
  private static final long POOR_UPLINK_TIMEOUT_MILLIS = 180_000;
  private static final long MAX_FULL_SNAPSHOT_MILLIS = 600_000;
  private static final long LARGE_WRITE_POLL_MILLIS = 5000;

  /** More than the uplink carries in one period. */
  private static final int LARGE_WRITE_BYTES = (int) (6 * PoorUplink.MAX_BYTES_PER_SECOND);

  private static final long PROBE_WAIT_MILLIS = 1000;
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final RequestContext CONTEXT =
      new RequestContext(RunContext.createCaller("probe"), SessionToken.EMPTY);

  private enum Kind {
    BLOCKED_LEADER_DISK,
    PAUSED_LEADER,
    TWO_MEMBERS_CUT,
    BLOCKED_SITE_DISK,
    SITE_NODE_CUT
  }

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final FaultActions actions;
  private final List<String> faults = new ArrayList<>();
  private final List<String> connectedSites = new ArrayList<>(SimulatedCluster.SITES);
  private final Set<String> cutNodes = new HashSet<>();
  private int probeCount;

  ProgressCheck(RunContext run) {
    this.run = run;
    this.cluster = run.cluster();
    this.network = cluster.getSimulation().getNetwork();
    this.actions = new FaultActions(run);
  }

  /**
   * Runs the simulation under the lasting faults that {@code variant} selects. Returns what made no
   * progress, or null.
   */
  @Nullable String findStall(long variant) {
    cutSite(
        SimulatedCluster.SITES.get(Math.floorMod(variant / 3, SimulatedCluster.SITES.size())),
        /* keepsPeerLinks= */ variant / 9 % 2 != 0);
    String stall = awaitVerdicts(RECOVERY_TIMEOUT_MILLIS, cluster.getMemberNames());
    if (stall == null && cluster.getMemberNames().size() == SimulatedCluster.COMMIT_NODES.size()) {
      injectFault(Kind.values()[Math.floorMod(variant, Kind.values().length)]);
      stall = awaitVerdicts(FAILOVER_TIMEOUT_MILLIS, List.of());
    }
    if (stall == null) {
      actions.stop();
    }
    return stall;
  }

  /**
   * Lets a thin uplink flap, and requires a write that needs several of its periods in each
   * direction to reach the site's committed state. Returns what made no progress, or null.
   */
  @Nullable String findStallOnPoorUplink() {
    String stall = awaitVerdicts(RECOVERY_TIMEOUT_MILLIS, cluster.getMemberNames());
    if (stall != null) {
      return stall;
    }
    String site = run.drawSite();
    String node = run.drawSiteNode(site);
    recordFault("poor_uplink", site);
    new PoorUplink(run, actions, site).startFlapping();
    WriteRequest request = createLargeWrite();
    long[] verdictCsn = {Long.MAX_VALUE};
    long initialSnapshotBytes = getCount(node, "snapshot_received_bytes");
    // One snapshot for the lag, and one for what has been truncated meanwhile.
    long maxSnapshotCount = isLagging(node) ? getCount(node, "site_installed_snapshots") + 2 : 0;
    long timeoutMillis = POOR_UPLINK_TIMEOUT_MILLIS;
    for (long millis = 0; millis < timeoutMillis; millis += LARGE_WRITE_POLL_MILLIS) {
      NodeService service = cluster.findService(node);
      if (service != null && service.getStatus().csn() >= verdictCsn[0]) {
        actions.stop();
        return null;
      }
      if (verdictCsn[0] == Long.MAX_VALUE) {
        sendWrite(
            node,
            request,
            verdict -> verdictCsn[0] = verdict.csn(),
            isExpired -> {
              // Once a peer site has the verdict, it can expire before this site gets its frame.
              if (isExpired && run.ledger().mayHaveExpired(request.getId())) {
                verdictCsn[0] = run.ledger().getVerdictCsn(request.getId());
              }
            });
      }
      cluster.getSimulation().runFor(LARGE_WRITE_POLL_MILLIS);
      if (getCount(node, "site_installed_snapshots") < maxSnapshotCount) {
        long stagedBytes = getCount(node, "snapshot_received_bytes") - initialSnapshotBytes;
        timeoutMillis = POOR_UPLINK_TIMEOUT_MILLIS + computeFullSnapshotMillis(stagedBytes);
      }
    }
    return "%s did not get the frame of a large write in %d ms under %s"
        .formatted(node, timeoutMillis, faults);
  }

  private long getCount(String node, String counterName) {
    return cluster.getSimulation().getNode(node).getMetrics().getCount(counterName);
  }

  private boolean isLagging(String node) {
    NodeService service = cluster.findService(node);
    long csn = service == null ? 0 : service.getStatus().csn();
    return cluster.getMemberNames().stream()
        .map(cluster::findService)
        .anyMatch(member -> member != null && member.getStatus().csn() > csn);
  }

  /**
   * Returns the uplink's time for the staged bytes beyond the large write, if the drawn tombstones
   * expire within the check. A lagging site then needs all its records again.
   */
  private long computeFullSnapshotMillis(long stagedBytes) {
    return cluster.getCommitSettings().retention().tombstoneMillis() >= POOR_UPLINK_TIMEOUT_MILLIS
        ? 0
        : Math.clamp(
            PoorUplink.computeMaxTransferMillis(stagedBytes - LARGE_WRITE_BYTES),
            0,
            MAX_FULL_SNAPSHOT_MILLIS);
  }

  private WriteRequest createLargeWrite() {
    byte[] label = new byte[LARGE_WRITE_BYTES];
    run.getRandom().nextBytes(label);
    return WriteRequest.createCall(
        "large-probe",
        1,
        "create_pallet",
        Map.of(
            "partition",
            SimulatedCluster.SHARED_PARTITION,
            "pallet_id",
            "large-probe",
            "location",
            "dock",
            "attributes",
            Map.of("label", Base64.getEncoder().encodeToString(label))));
  }

  private void cutSite(String site, boolean keepsPeerLinks) {
    List<String> names = SimulatedCluster.getNodeNames(site);
    boolean hasPeerSite =
        SimulatedCluster.SITES.stream()
                .filter(other -> cluster.getReplicaSet(other).equals(cluster.getReplicaSet(site)))
                .count()
            > 1;

    if (hasPeerSite && keepsPeerLinks) {
      names.forEach(name -> cluster.getMemberNames().forEach(member -> network.cut(name, member)));
      recordFault("uplink_of_peer_site_cut", site);
    } else {
      network.isolate(names);
      connectedSites.remove(site);
      recordFault(hasPeerSite ? "peer_site_cut" : "site_cut", site);
    }
  }

  private void injectFault(Kind kind) {

    List<String> members = actions.listMembersFromLeader();
    SimulatedNode node =
        actions.getNode(
            kind == Kind.BLOCKED_SITE_DISK || kind == Kind.SITE_NODE_CUT
                ? run.drawSiteNode(run.drawElement(connectedSites))
                : members.getFirst());
    recordFault(kind.name().toLowerCase(Locale.ROOT), node.getName());
    switch (kind) {
      case BLOCKED_LEADER_DISK, BLOCKED_SITE_DISK -> {
        node.setDiskBlocked(true);
        actions.addFinalRepair(() -> node.setDiskBlocked(false));
      }
      case PAUSED_LEADER -> node.pause();
      case TWO_MEMBERS_CUT -> network.isolate(members.subList(0, 2));
      case SITE_NODE_CUT -> {
        network.isolate(List.of(node.getName()));
        cutNodes.add(node.getName());
      }
    }
  }

  private void recordFault(String kind, String target) {
    faults.add(kind + " " + target);
    run.trace().accept("lasting fault: " + faults.getLast());
    run.recorder().incrementCount("progress_with_" + kind);
  }

  /**
   * Waits until {@code members} are ready, and each connected site has returned a verdict. So must
   * each of its nodes, unless it reports that it is not ready.
   */
  private @Nullable String awaitVerdicts(long timeoutMillis, List<String> members) {
    Set<String> probedNodes = new HashSet<>();
    Set<String> answeredNodes = new HashSet<>();
    List<String> stalled = new ArrayList<>();
    for (long millis = 0; millis < timeoutMillis; millis += POLL_INTERVAL_MILLIS) {
      stalled.clear();
      members.stream()
          .filter(name -> cluster.getMemberNames().contains(name) && !cluster.isReady(name))
          .forEach(stalled::add);
      for (String site : connectedSites) {
        List<String> names = SimulatedCluster.getNodeNames(site);
        if (Collections.disjoint(names, answeredNodes)) {
          stalled.add(site);
        }
        for (String name : names) {
          if (!answeredNodes.contains(name) && !cutNodes.contains(name) && cluster.isReady(name)) {
            stalled.add(name);
            if (probedNodes.add(name)) {
              sendProbe(name, () -> answeredNodes.add(name), () -> probedNodes.remove(name));
            }
          }
        }
      }
      if (stalled.isEmpty()) {
        return null;
      }
      cluster.getSimulation().runFor(POLL_INTERVAL_MILLIS);
    }
    return "%s made no progress for %d ms under %s".formatted(stalled, timeoutMillis, faults);
  }

  private void sendProbe(String node, Runnable onVerdict, Runnable onFailure) {
    WriteRequest request = WriteRequest.createCall("probe-" + probeCount++, 1, "noop", Map.of());
    sendWrite(node, request, _ -> onVerdict.run(), _ -> onFailure.run());
  }

  /** {@code onFailure} learns whether the node answered {@code expired}. */
  private void sendWrite(
      String node,
      WriteRequest request,
      Consumer<WriteStatus> onVerdict,
      Consumer<Boolean> onFailure) {
    run.api()
        .submitWrites(
            node,
            CONTEXT,
            List.of(request),
            PROBE_WAIT_MILLIS,
            answer -> {
              List<WriteResult> results = answer.value();
              if (results != null
                  && results.getFirst() instanceof WriteStatus status
                  && !status.isTentative()) {
                onVerdict.accept(status);
              } else {
                onFailure.accept(
                    results != null
                        && results.getFirst() instanceof Refusal refusal
                        && refusal.code() == ErrorCode.EXPIRED);
              }
            });
  }
}
