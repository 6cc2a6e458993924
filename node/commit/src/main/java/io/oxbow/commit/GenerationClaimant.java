package io.oxbow.commit;

import io.oxbow.commit.state.StoredPosition;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.GenerationClaim;
import io.oxbow.replication.wire.GenerationReport;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.storage.Disk;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the generation of a restored history at the sites, and collects their positions, before
 * its founder starts as a {@link CommitNode}. The backup cannot know of later restores, but the
 * sites do, and they keep connecting to the feed. A generation is safe once a majority of the nodes
 * of a majority of the replica sets has recorded it for this history. Two such quorums share a
 * node, so no two histories get the same CSNs. The sets are those of the topology file, since the
 * backup may precede any of them. Owned by the main loop.
 */
public final class GenerationClaimant implements MessageLink.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(GenerationClaimant.class);

  /** Long enough for every connected site to answer, not only the first majority. */
  private static final long QUORUM_CHECK_INTERVAL_MILLIS = 3000;

  /**
   * The sites' answers.
   *
   * @param generation the claimed one, or a higher one if a site had recorded that for another
   * @param missingSets the replica sets of which no majority has recorded it
   */
  public record Result(
      int generation,
      boolean hasMajority,
      List<String> missingSets,
      Map<String, Position> positionsByNode) {}

  private final EventLoop loop;
  private final long historyId;
  private final Map<String, String> replicaSetsBySite;
  private final CompletableFuture<Result> completion = new CompletableFuture<>();
  private final Set<MessageLink> links = new LinkedHashSet<>();
  private final Map<String, Set<String>> recordingNodesBySet = new HashMap<>();
  private final Set<String> recordingSets = new HashSet<>();
  private final Map<String, Position> positionsByNode = new TreeMap<>();
  private int generation;

  private GenerationClaimant(
      EventLoop loop, long historyId, int generation, Map<String, String> replicaSetsBySite) {
    this.loop = loop;
    this.historyId = historyId;
    this.generation = generation;
    this.replicaSetsBySite = replicaSetsBySite;
  }

  /**
   * Claims {@code minGeneration} or a higher one. It completes with a majority of the replica sets,
   * or else after about {@code timeoutMillis}. Until then the node's network must accept links.
   */
  public static CompletableFuture<Result> claimGeneration(
      Environment environment,
      long historyId,
      int minGeneration,
      Map<String, String> replicaSetsBySite,
      long timeoutMillis) {
    EventLoop loop = environment.getMainLoop();
    GenerationClaimant claimant =
        new GenerationClaimant(loop, historyId, minGeneration, replicaSetsBySite);
    MessageLink.listen(
        environment, loop, MessageLink.Timeouts.DEFAULT, Channel.FEED, _ -> claimant);
    claimant.checkQuorum(timeoutMillis);
    return claimant.completion;
  }

  /**
   * Completes the restore that is pending on {@code disk}, if any, in a fleet without witnesses.
   * Construct the {@link CommitNode} once the result is complete.
   *
   * @param topologySets the replica set of each site in the topology file; if it has no site, those
   *     of the backup count
   */
  public static CompletableFuture<Void> completeRestore(
      Environment environment, Disk disk, Map<String, String> topologySets) {
    PendingRestore restore = PendingRestore.read(disk);
    if (restore == null) {
      return CompletableFuture.completedFuture(null);
    }
    return chooseGeneration(environment, disk, restore, 0, topologySets)
        .thenAccept(chosen -> chosen.startHistory(disk));
  }

  /** Durably gives {@code restore} a generation above {@code usedGeneration}, unless it has one. */
  public static CompletableFuture<PendingRestore> chooseGeneration(
      Environment environment,
      Disk disk,
      PendingRestore restore,
      int usedGeneration,
      Map<String, String> topologySets) {
    if (restore.generation() != 0) {
      return CompletableFuture.completedFuture(restore);
    }
    int knownGeneration =
        Math.max(restore.usedGeneration(), Histories.getGeneration(restore.forkCsn()));
    return claimGeneration(
            environment,
            restore.historyId(),
            Math.max(usedGeneration, knownGeneration) + 1,
            topologySets.isEmpty() ? readReplicaSets(disk) : topologySets,
            Long.MAX_VALUE)
        .thenApply(
            result -> {
              LOG.info(
                  "the restored history has generation {}, and forks after CSN {}",
                  result.generation(),
                  restore.forkCsn());
              return restore.recordGeneration(disk, result.generation());
            });
  }

  private static Map<String, String> readReplicaSets(Disk disk) {
    return StoredPosition.read(disk).catalog().getSites().stream()
        .collect(Collectors.toMap(SiteRecord::name, SiteRecord::replicaSet));
  }

  @Override
  public void onOpen(MessageLink link) {
    if (completion.isDone()) {
      link.close();
    } else {
      links.add(link);
      sendClaim(link);
    }
  }

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    if (completion.isDone()) {
      return;
    }
    // A node of release 0.6.0 names its position only in its subscription.
    if (message.hasSubscribe()) {
      positionsByNode.put(link.getPeerName(), message.getSubscribe().getPosition());
    } else if (message.hasGenerationReport()) {
      handleReport(link, message.getGenerationReport());
    }
  }

  @Override
  public void onClose(MessageLink link) {
    links.remove(link);
  }

  private void handleReport(MessageLink link, GenerationReport report) {
    if (report.hasPosition()) {
      positionsByNode.put(link.getPeerName(), report.getPosition());
    }
    GenerationClaim recorded = report.getRecorded();
    String replicaSet = replicaSetsBySite.get(link.getPeerSite());
    if (recorded.equals(createClaim())) {
      if (replicaSet != null) {
        Set<String> nodes = recordingNodesBySet.computeIfAbsent(replicaSet, _ -> new HashSet<>());
        nodes.add(link.getPeerName());
        if (nodes.size() > report.getReplicaSetNodeCount() / 2) {
          recordingSets.add(replicaSet);
        }
      }
    } else if (recorded.getGeneration() >= Histories.MAX_GENERATION) {
      throw new MalformedDataException(
          "generation " + recorded.getGeneration() + " has no successor");
    } else if (recorded.getGeneration() >= generation) {
      generation = recorded.getGeneration() + 1;
      recordingNodesBySet.clear();
      recordingSets.clear();
      links.forEach(this::sendClaim);
    }
  }

  private GenerationClaim createClaim() {
    return GenerationClaim.newBuilder().setHistoryId(historyId).setGeneration(generation).build();
  }

  private void sendClaim(MessageLink link) {
    link.send(Envelope.newBuilder().setGenerationClaim(createClaim()));
  }

  private void checkQuorum(long remainingMillis) {
    List<String> missingSets =
        replicaSetsBySite.values().stream()
            .distinct()
            .sorted()
            .filter(set -> !recordingSets.contains(set))
            .toList();
    boolean hasMajority = missingSets.isEmpty() || recordingSets.size() > missingSets.size();
    if (!hasMajority && remainingMillis > 0) {
      LOG.info(
          "the restore waits until a majority of the replica sets has recorded generation {}; {} have, and these have not: {}",
          generation,
          recordingSets.size(),
          missingSets);
      loop.schedule(
          QUORUM_CHECK_INTERVAL_MILLIS,
          () -> checkQuorum(remainingMillis - QUORUM_CHECK_INTERVAL_MILLIS));
      return;
    }
    List.copyOf(links).forEach(MessageLink::close);
    completion.complete(new Result(generation, hasMajority, missingSets, positionsByNode));
  }
}
