package io.oxbow.commit;

import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.Histories;
import io.oxbow.engine.SiteRecord;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.GenerationClaim;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.service.CommittedReads;
import io.oxbow.storage.Disk;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the generation of a restored history, before its founder starts as a {@link CommitNode}.
 * The backup cannot know of later restores, but the sites do, and they keep connecting to the feed.
 * A generation is chosen once a majority of the nodes of a majority of the replica sets has
 * recorded it for this history. Two such quorums share a node, so no two histories get the same
 * CSNs. The sets are those of the topology file, since the backup may precede any of them. Owned by
 * the main loop.
 */
public final class GenerationClaimant implements MessageLink.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(GenerationClaimant.class);

  /** Long enough for every connected site to answer, not only the first majority. */
  private static final long QUORUM_CHECK_INTERVAL_MILLIS = 3000;

  private final EventLoop loop;
  private final Disk disk;
  private final PendingRestore restore;
  private final Map<String, String> replicaSetsBySite;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private final Set<MessageLink> links = new LinkedHashSet<>();
  private final Map<String, Set<String>> recordingNodesBySet = new HashMap<>();
  private final Set<String> recordingSets = new HashSet<>();
  private int generation;

  private GenerationClaimant(
      EventLoop loop, Disk disk, PendingRestore restore, Map<String, String> topologySets) {
    this.loop = loop;
    this.disk = disk;
    this.restore = restore;
    generation = Histories.getGeneration(restore.forkCsn()) + 1;
    replicaSetsBySite = topologySets.isEmpty() ? readReplicaSets(disk) : topologySets;
  }

  private static Map<String, String> readReplicaSets(Disk disk) {
    try (CommittedStore store = CommitState.openStore(disk, CommitSettings.DEFAULTS.pipeline());
        StateView view = store.openView()) {
      return CommittedReads.loadCatalog(view).getSites().stream()
          .collect(Collectors.toMap(SiteRecord::name, SiteRecord::replicaSet));
    }
  }

  /**
   * Completes the restore that is pending on {@code disk}, if any. Construct the {@link CommitNode}
   * once the result is complete. Until then the node's network must accept links.
   *
   * @param topologySets the replica set of each site in the topology file; if it has no site, those
   *     of the backup count
   */
  public static CompletableFuture<Void> completeRestore(
      Environment environment, Disk disk, Map<String, String> topologySets) {
    PendingRestore restore = PendingRestore.read(disk);
    if (restore != null && restore.generation() == 0) {
      EventLoop loop = environment.getMainLoop();
      GenerationClaimant claimant = new GenerationClaimant(loop, disk, restore, topologySets);
      MessageLink.listen(
          environment, loop, MessageLink.Timeouts.DEFAULT, Channel.FEED, _ -> claimant);
      claimant.checkQuorum();
      return claimant.completion;
    }
    if (restore != null) {
      restore.startHistory(disk, restore.generation());
    }
    return CompletableFuture.completedFuture(null);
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
    if (!message.hasGenerationReport() || completion.isDone()) {
      return;
    }
    GenerationClaim recorded = message.getGenerationReport().getRecorded();
    String replicaSet = replicaSetsBySite.get(link.getPeerSite());
    if (recorded.equals(createClaim())) {
      if (replicaSet != null) {
        Set<String> nodes = recordingNodesBySet.computeIfAbsent(replicaSet, _ -> new HashSet<>());
        nodes.add(link.getPeerName());
        if (nodes.size() > message.getGenerationReport().getReplicaSetNodeCount() / 2) {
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

  @Override
  public void onClose(MessageLink link) {
    links.remove(link);
  }

  private GenerationClaim createClaim() {
    return GenerationClaim.newBuilder()
        .setHistoryId(restore.historyId())
        .setGeneration(generation)
        .build();
  }

  private void sendClaim(MessageLink link) {
    link.send(Envelope.newBuilder().setGenerationClaim(createClaim()));
  }

  private void checkQuorum() {
    List<String> missingSets =
        replicaSetsBySite.values().stream()
            .distinct()
            .sorted()
            .filter(set -> !recordingSets.contains(set))
            .toList();
    if (!missingSets.isEmpty() && recordingSets.size() <= missingSets.size()) {
      LOG.info(
          "the restore waits until a majority of the replica sets has recorded generation {}; {} have, and these have not: {}",
          generation,
          recordingSets.size(),
          missingSets);
      loop.schedule(QUORUM_CHECK_INTERVAL_MILLIS, this::checkQuorum);
      return;
    }
    restore.startHistory(disk, generation);
    LOG.info(
        "the restored history has generation {}, and forks after CSN {}",
        generation,
        restore.forkCsn());
    links.forEach(MessageLink::close);
    completion.complete(null);
  }
}
