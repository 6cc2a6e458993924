package io.oxbow.commit.resubmission;

import com.google.protobuf.ByteString;
import io.oxbow.commit.admission.Admission;
import io.oxbow.commit.resubmission.NodeLink.State;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.GapRecords;
import io.oxbow.engine.builtin.GapConfirmation;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.catalog.GapEnd;
import io.oxbow.engine.catalog.LostCatalogChanges;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.OpenStamps;
import io.oxbow.replication.ResubmissionCodec;
import io.oxbow.replication.SetReader;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.CatalogDigest;
import io.oxbow.replication.wire.NodeProgress;
import io.oxbow.replication.wire.ResubmissionRequest;
import io.oxbow.replication.wire.VectorAdvance;
import io.oxbow.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits the resubmissions of one term. Owned by the main loop.
 *
 * <p>The nodes of a <em>group</em> begin together, and their chunks are merged by the lost CSNs.
 * Until the history is authorized, the whole fleet is one group, which waits for missing nodes as
 * long as the admin has said. So it is while nodes resubmit that were known as forked when the
 * admin confirmed. Otherwise each replica set is its own. The merge only orders: nothing is staged,
 * each step is idempotent, and with a new leader the nodes just offer again.
 */
final class ResubmissionCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(ResubmissionCoordinator.class);

  /** How long a late node waits for the other nodes of its replica set. */
  private static final long LATE_WAIT_MILLIS = 8000;

  /** No replica set has this name. */
  private static final String FLEET_GROUP = "";

  private static final Comparator<NodeLink> BY_NEXT_WRITE =
      Comparator.comparing(
          link -> Objects.requireNonNull(link.peekWrite()).getOrderKey(),
          ByteString.unsignedLexicographicalComparator());

  private final EventLoop loop;
  private final CommitState state;
  private final Executor readers;
  private final Admission admission;
  private final Collection<NodeLink> links;
  private final long term;
  private final Map<String, Long> waitedMillisByGroup = new TreeMap<>();

  /** The groups that wait for no node, as of the last {@link #advanceNodes}. */
  private final Set<String> readyGroups = new TreeSet<>();

  private boolean mergesFleet;

  /**
   * The groups with a step of writes in flight. A second step would overtake one that a budget
   * interrupts.
   */
  private final Set<String> executingGroups = new HashSet<>();

  /** Changes when a step that changes the {@link GapRecords} is submitted, and when it has run. */
  private long progressCount;

  private int progressStepsInFlight;

  /** {@code links} is a view of the open links. */
  ResubmissionCoordinator(
      EventLoop loop,
      CommitState state,
      Executor readers,
      Admission admission,
      Collection<NodeLink> links) {
    this.loop = loop;
    this.state = state;
    this.readers = readers;
    this.admission = admission;
    this.links = links;
    term = admission.getLeaderTerm();
  }

  long getTerm() {
    return term;
  }

  long getProgressCount() {
    return progressCount;
  }

  /** A node has left its group, which may have to wait for its return. */
  void pauseMerge() {
    readyGroups.clear();
  }

  void handleTick(long elapsedMillis) {
    waitedMillisByGroup.replaceAll((_, millis) -> millis + elapsedMillis);
    List.copyOf(links).forEach(link -> link.handleTick(elapsedMillis));
    mergeChunks();
  }

  /** {@code records} were read while {@link #getProgressCount} was {@code readProgressCount}. */
  void advanceNodes(GapRecords records, long readProgressCount) {
    if (readProgressCount != progressCount || progressStepsInFlight > 0) {
      return;
    }
    Restores restores = records.catalog().getRestores();
    RestoreRecord latest = Objects.requireNonNull(restores.findLatest());
    List<NodeLink> waitingLinks = new ArrayList<>();
    for (NodeLink link : List.copyOf(links)) {
      if (link.getState() == State.OFFERED && handleOffer(link, records, latest)) {
        waitingLinks.add(link);
      }
    }
    if (progressStepsInFlight > 0) {
      // An offer may have brought a lost catalog change.
      return;
    }
    GapConfirmation confirmation = records.confirmation();
    boolean isAuthorizationDue =
        !latest.authorized()
            && confirmation.csn() > latest.getStartCsn()
            && !records.hasBlockingChange()
            // The sites must not see one CSN in two histories.
            && links.stream().allMatch(link -> link.selectRestores(restores) != null);
    mergesFleet =
        confirmation.waitSeconds() > 0
            && (!latest.authorized() || hasConfirmedMerge(records, waitingLinks));
    Set<String> groups = new TreeSet<>();
    Stream.concat(waitingLinks.stream(), links.stream().filter(NodeLink::isMerging))
        .forEach(link -> groups.add(getGroup(link)));
    if (isAuthorizationDue && mergesFleet) {
      groups.add(FLEET_GROUP);
    }
    updateReadyGroups(groups, records, latest);
    for (NodeLink link : waitingLinks) {
      if (readyGroups.contains(getGroup(link))) {
        beginResubmission(link, restores);
      }
    }
    Set<String> busyGroups = new HashSet<>();
    for (NodeLink link : links) {
      if (isBusy(link)) {
        busyGroups.add(getGroup(link));
      }
    }
    // A node that follows uploads its tail, which must not overtake the group's resubmissions.
    for (NodeLink link : List.copyOf(links)) {
      if (link.getState() == State.FINISHED && !busyGroups.contains(getGroup(link))) {
        link.release(latest.historyId(), state.getApplied().csn());
      }
    }
    if (isAuthorizationDue
        && (!mergesFleet
            || (readyGroups.contains(FLEET_GROUP) && !busyGroups.contains(FLEET_GROUP)))) {
      LOG.info("the sites may now follow history {}", Long.toHexString(latest.historyId()));
      PendingStep step = new PendingStep();
      step.getMessage().setAuthorizedGeneration(latest.generation());
      submitProgress(step);
    }
    if (progressStepsInFlight == 0 && hasGapEnded(records, latest)) {
      LOG.info("every known site node has resubmitted, or follows the restored history");
      PendingStep step = new PendingStep();
      step.getMessage().setGapEnded(true);
      submitProgress(step);
    }
    sendRequests();
    mergeChunks();
  }

  /** Returns whether the {@link GapEnd} is due. */
  private boolean hasGapEnded(GapRecords records, RestoreRecord latest) {
    Catalog catalog = records.catalog();
    return latest.authorized()
        && catalog.hasFeatureVersion(FeatureVersion.RELEASE_0_8)
        && GapEnd.hasOpenGap(catalog)
        && links.stream().allMatch(NodeLink::isReleased)
        && records.progressByNode().values().stream()
            .noneMatch(stored -> isUnlistedAndForked(catalog, stored.progress()))
        && records.lostChanges().stream().noneMatch(ResubmissionCoordinator::isMissingSite)
        && GapReport.listMissingNodes(catalog.getSites(), records, latest, admission.getReports())
            .isEmpty();
  }

  /** A retired or removed node never counts as missing. */
  private static boolean isUnlistedAndForked(Catalog catalog, NodeProgress node) {
    return node.getState() != NodeProgress.State.RESUBMITTED
        && catalog.getSites().stream().noneMatch(site -> site.nodes().contains(node.getNodeName()));
  }

  private static boolean isMissingSite(GapRecords.LostChange lost) {
    return lost.status() == LostCatalogChanges.Status.MISSING
        && lost.change().getKey().startsWith(Catalog.SITE_PREFIX);
  }

  /**
   * Returns whether nodes that waited for the confirmation have yet to finish, or others that have
   * joined their merge. A history that looked exact was authorized before any of them appeared.
   */
  private boolean hasConfirmedMerge(GapRecords records, List<NodeLink> waitingLinks) {
    return Stream.concat(
            waitingLinks.stream(), links.stream().filter(ResubmissionCoordinator::isBusy))
        .filter(link -> !link.getOffer().getSubmitsOpenStamps())
        .anyMatch(link -> mergesFleet || records.wasForkedAtConfirmation(link.getNodeName()));
  }

  private static boolean isBusy(NodeLink link) {
    return link.isMerging() || link.getState() == State.FINISHING;
  }

  /** Returns whether the node may begin its resubmission once its group is ready. */
  private boolean handleOffer(NodeLink link, GapRecords records, RestoreRecord latest) {
    Restores restores = link.selectRestores(records.catalog().getRestores());
    long csn = link.getOfferedCsn();
    boolean isForked = restores == null || !restores.containsCsn(csn);
    if (link.getOffer().getSubmitsOpenStamps()) {
      // After another gap, the node offers again as soon as its feed has told it.
      return !isForked && latest.authorized();
    }
    if (!isForked && latest.authorized()) {
      link.release(latest.historyId(), /* minFollowedCsn= */ 0);
      return false;
    }
    NodeProgress stored = records.findProgress(link.getNodeName(), csn);
    if (stored != null
        && stored.getState() == NodeProgress.State.RESUBMITTED
        && (isForked || records.hasResubmittedSince(link.getNodeName(), latest.getStartCsn()))) {
      link.setState(State.FINISHED);
      return false;
    }
    NodeProgress.State progress =
        restores == null
            ? NodeProgress.State.UNRELATED
            : link.canResubmit() ? NodeProgress.State.FORKED : NodeProgress.State.AWAITS_UPGRADE;
    if (isForked && (stored == null || stored.getState() != progress)) {
      recordFork(link, progress, records.catalog());
    }
    return restores != null
        && link.canResubmit()
        && records.confirmation().permitsNode(restores, csn)
        && !records.hasBlockingChange();
  }

  private void recordFork(NodeLink link, NodeProgress.State progress, Catalog catalog) {
    LOG.warn(
        "site node {} is at CSN {}, which the history lacks; see `oxbow admin gap-report`",
        link.getNodeName(),
        link.getOfferedCsn());
    PendingStep step = new PendingStep();
    step.addProgress(link.createProgress(progress));
    if (catalog.getGapEndCsn() > 0) {
      step.getMessage().setGapEnded(false);
    }
    link.getOffer().getCatalogDigestsList().stream()
        .filter(digest -> !catalog.getRestores().containsCsn(digest.getCsn()))
        .forEach(step.getMessage()::addLostCatalogChanges);
    // No node may begin before the step has run, since it may bring a blocking change.
    progressStepsInFlight++;
    readers.execute(
        () -> {
          Map<String, Long> versionsByName = state.readView(GapRecords::readDeletableVersions);
          loop.execute(
              () -> {
                progressStepsInFlight--;
                step.getMessage()
                    .addAllLostCatalogChanges(listDeletions(link, catalog, versionsByName));
                submitProgress(step);
              });
        });
  }

  private static List<CatalogDigest> listDeletions(
      NodeLink link, Catalog catalog, Map<String, Long> versionsByName) {
    Restores restores = link.selectRestores(catalog.getRestores());
    RestoreRecord fork = restores == null ? null : restores.findFork(link.getOfferedCsn());
    if (fork == null || !link.canResubmit()) {
      return List.of();
    }
    return LostCatalogChanges.listDeletions(catalog, fork, versionsByName, link.getNodeCatalog())
        .stream()
        .map(
            change ->
                CatalogDigest.newBuilder()
                    .setKey(change.name())
                    .setCsn(change.csn())
                    .setDigest(change.digest())
                    .build())
        .toList();
  }

  private String getGroup(NodeLink link) {
    return mergesFleet ? FLEET_GROUP : link.getReplicaSet();
  }

  private void updateReadyGroups(Set<String> groups, GapRecords records, RestoreRecord latest) {
    waitedMillisByGroup.keySet().retainAll(groups);
    readyGroups.clear();
    Set<String> offeringNodes = new HashSet<>();
    Set<String> groupsWithLosses = new HashSet<>(Set.of(FLEET_GROUP));
    for (NodeLink link : links) {
      if (link.getState() != State.OPENED && !link.getOffer().getSubmitsOpenStamps()) {
        offeringNodes.add(link.getNodeName());
        groupsWithLosses.add(getGroup(link));
      }
    }
    Catalog catalog = records.catalog();
    for (String group : groups) {
      boolean isFleet = group.equals(FLEET_GROUP);
      long waitMillis = isFleet ? 1000 * records.confirmation().waitSeconds() : LATE_WAIT_MILLIS;
      List<SiteRecord> sites = isFleet ? catalog.getSites() : catalog.getReplicaSetMembers(group);
      if (waitedMillisByGroup.computeIfAbsent(group, _ -> 0L) >= waitMillis
          || !groupsWithLosses.contains(group)
          || offeringNodes.containsAll(
              GapReport.listMissingNodes(sites, records, latest, admission.getReports()))) {
        readyGroups.add(group);
      }
    }
  }

  private void beginResubmission(NodeLink link, Restores restores) {
    RestoreRecord fork =
        Objects.requireNonNull(link.selectRestores(restores)).findFork(link.getOfferedCsn());
    if (fork == null) {
      link.setState(State.BEGUN);
      return;
    }
    link.setState(State.BEGINNING);
    PendingStep step = new PendingStep();
    step.getMessage()
        .setAuthorizedGeneration(fork.isExact() ? fork.generation() : 0)
        .setVectorAdvance(
            VectorAdvance.newBuilder()
                .setReplicaSet(link.getReplicaSet())
                .setCommittedVector(link.getOffer().getCommittedVector()));
    step.addCallback(() -> link.setState(State.BEGUN));
    submitProgress(step);
  }

  /** A request follows all vectors, so that it names every open stamp that is known. */
  private void sendRequests() {
    List<NodeLink> begunLinks =
        links.stream().filter(link -> link.getState() == State.BEGUN).toList();
    if (begunLinks.isEmpty() || progressStepsInFlight > 0) {
      return;
    }
    readers.execute(
        () -> {
          Map<String, ResubmissionRequest> requests = new HashMap<>();
          for (NodeLink link : begunLinks) {
            requests.computeIfAbsent(
                link.getReplicaSet(), set -> state.readView(view -> createRequest(view, set)));
          }
          loop.execute(
              () ->
                  begunLinks.stream()
                      .filter(link -> link.getState() == State.BEGUN)
                      .forEach(
                          link ->
                              link.sendRequest(
                                  Objects.requireNonNull(requests.get(link.getReplicaSet())),
                                  state.getApplied().catalog().getRestores())));
        });
  }

  private static ResubmissionRequest createRequest(StateView view, String replicaSet) {
    VersionVector committed = new SetReader(view, new SetRecords(replicaSet)).readCommittedVector();
    OpenStamps open = OpenStamps.decode(view.readValue(OpenStamps.createKey(replicaSet)));
    return ResubmissionRequest.newBuilder()
        .setCommittedVector(ResubmissionCodec.encodeVector(committed))
        .setOpenStamps(ByteString.copyFrom(open.encode()))
        .build();
  }

  /** Proposes the writes that no node of their group can still precede. */
  void mergeChunks() {
    // A resubmitted write may have read an index that the admin has just registered again.
    if (readyGroups.isEmpty() || state.getApplied().catalog().hasUnreadyIndex()) {
      return;
    }
    Map<String, List<NodeLink>> linksByGroup = new TreeMap<>();
    for (NodeLink link : links) {
      if (link.isMerging() && readyGroups.contains(getGroup(link))) {
        linksByGroup.computeIfAbsent(getGroup(link), _ -> new ArrayList<>()).add(link);
      }
    }
    linksByGroup.keySet().removeAll(executingGroups);
    linksByGroup.forEach(
        (group, groupLinks) -> {
          PendingStep step = mergeGroup(groupLinks);
          if (!step.isEmpty()) {
            executingGroups.add(group);
            step.addCallback(() -> executingGroups.remove(group));
            submitStep(step);
          }
        });
  }

  private static PendingStep mergeGroup(List<NodeLink> group) {
    PendingStep step = new PendingStep();
    group.forEach(link -> link.finishChunks(step));
    List<NodeLink> merging = group.stream().filter(NodeLink::isMerging).toList();
    if (merging.stream().anyMatch(link -> link.peekWrite() == null)) {
      return step;
    }
    PriorityQueue<NodeLink> heads = new PriorityQueue<>(BY_NEXT_WRITE);
    heads.addAll(merging);
    while (!heads.isEmpty() && !step.isFull()) {
      NodeLink first = heads.remove();
      step.addWrite(first.takeWrite());
      first.finishChunks(step);
      if (first.peekWrite() != null) {
        heads.add(first);
      } else if (first.isMerging()) {
        break;
      }
    }
    return step;
  }

  private void submitProgress(PendingStep step) {
    progressCount++;
    progressStepsInFlight++;
    step.addCallback(
        () -> {
          progressCount++;
          progressStepsInFlight--;
        });
    submitStep(step);
  }

  private void submitStep(PendingStep step) {

    admission.submitResubmission(
        term,
        step.getMessage().build().toByteArray(),
        () -> {
          step.runCallbacks();
          loop.execute(this::mergeChunks);
        });
  }
}
