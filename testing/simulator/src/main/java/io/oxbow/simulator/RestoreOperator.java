package io.oxbow.simulator;

import io.oxbow.commit.Backups;
import io.oxbow.commit.CommitNode;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.engine.builtin.GapConfirmation;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.runtime.Invariants;
import io.oxbow.service.NodeService;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Takes the runbook's steps, under cuts and power losses. Each runs the simulation until it ends.
 */
final class RestoreOperator {
  static final RequestContext CONTEXT =
      new RequestContext(Administrator.CALLER, SessionToken.EMPTY);

  private static final List<String> MEMBERS = SimulatedCluster.COMMIT_NODES;
  private static final long STEP_TIMEOUT_MILLIS = 120_000;

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final Path directory;
  private final int meanFaultGapMillis;
  private final WitnessLosses witnessLosses;
  private FaultActions actions;
  private boolean areMemberFaultsPaused;
  private boolean healsAtRestore;
  private int callCount;

  /** {@code directory} takes the backups. */
  RestoreOperator(RunContext run, Path directory) {
    this.run = run;
    this.directory = directory;
    cluster = run.cluster();
    simulation = cluster.getSimulation();
    random = run.getRandom();
    actions = new FaultActions(run);
    meanFaultGapMillis = random.nextInt(300, 2500);
    witnessLosses = new WitnessLosses(run, this::waitUntil);
  }

  void startFaults() {
    actions = new FaultActions(run);
    injectFault();
  }

  void stopFaults() {
    actions.stop();
  }

  void cutSite(String site) {
    run.trace().accept("cut of " + site);
    actions.isolateNodes(SimulatedCluster.getNodeNames(site));
  }

  /** Without this call, all witnesses lose their disks with the group. */
  void drawWitnessFault() {
    if (!cluster.getWitnessNames().isEmpty()) {
      witnessLosses.drawFault();
    }
  }

  /** Ends the present cuts only once the group is lost. */
  void healAtNextRestore() {
    healsAtRestore = true;
  }

  Path takeBackup() {
    List<Path> attempts = new ArrayList<>();
    this.<Map<String, Object>>repeatRequest(
        (member, responder) -> {
          attempts.add(directory.resolve(simulation.getNowMillis() + "-" + attempts.size()));
          member.runAdminCommand(
              "backup", Map.of("directory", attempts.getLast().toString()), responder);
        },
        _ -> true);
    return attempts.getLast();
  }

  /** Replaces the group. {@code beforeLoss} gets a member that has executed every verdict. */
  void restoreGroup(Path backup, @Nullable ArchiveReplay replay, Consumer<CommitNode> beforeLoss) {
    // A ready group has executed every command whose verdict a site may have.
    areMemberFaultsPaused = true;
    waitUntil(() -> MEMBERS.stream().allMatch(cluster::isReady), "the members are not ready");
    beforeLoss.accept(findLatestMember());
    for (String name : MEMBERS) {
      simulation.getNode(name).kill();
      simulation.getNode(name).getDisk().wipe();
      // A crash that is still armed would hit the restore, which runs outside the node.
      simulation.getNode(name).getDisk().clearFaults();
    }
    if (healsAtRestore) {
      healsAtRestore = false;
      simulation.getNetwork().healAll();
    }
    long forkCsn =
        cluster.getWitnessNames().isEmpty()
            ? Backups.restoreBackup(
                    backup,
                    replay,
                    simulation.getNode("hq-1").getDisk(),
                    MEMBERS,
                    random.nextLong(),
                    0)
                .forkCsn()
            : witnessLosses.restoreGroup(backup, replay).forkCsn();
    run.trace().accept("RESTORE to CSN " + forkCsn);
    run.recorder().incrementCount("restores");
    MEMBERS.forEach(cluster::startNode);
    waitUntil(
        () -> MEMBERS.stream().allMatch(cluster::isReady), "the restored group does not start");
    areMemberFaultsPaused = false;
  }

  void confirmGap(long waitSeconds) {
    commitCall(GapConfirmation.PROCEDURE, Values.fromJava(Map.of("wait_seconds", waitSeconds)));
  }

  /** Removes a site node from the catalog. It keeps running, since it may hold lost writes. */
  void removeSiteNode(String name) {
    run.recorder().incrementCount("site_nodes_removed_before_restore");
    cluster.unregisterNode(name);
    putSite(simulation.getNode(name).getSite());
  }

  /** Stops a removed node once it follows the latest history and has submitted its writes. */
  void stopRemovedNode(String name) {
    long csn =
        Objects.requireNonNull(findLatestMember().getCatalog().getRestores().findLatest())
            .getStartCsn();
    waitUntil(
        () -> {
          NodeService service = cluster.findService(name);
          return service != null
              && service.getStatus().csn() >= csn
              && service.getStatus().tentativeCount() == 0
              && Boolean.FALSE.equals(service.getStatus().details().get("has_open_stamps"));
        },
        "the removed node " + name + " does not submit its writes");
    cluster.removeNode(name);
  }

  /** Returns the call's CSN. */
  long putSite(String site) {
    return commitCall("put_site", Values.fromJava(cluster.describeSite(site, false, List.of())));
  }

  /** Runs {@code reader} on the loop of the running member with the highest CSN, if any. */
  void pollLatestMember(Consumer<CommitNode> reader) {
    MEMBERS.stream()
        .filter(name -> getCsn(name) > 0)
        .max(Comparator.comparingLong(this::getCsn))
        .ifPresent(
            name ->
                cluster.sendRequest(
                    name, 1, (service, _) -> reader.accept((CommitNode) service), _ -> {}));
  }

  private long getCsn(String name) {
    NodeService service = cluster.findService(name);
    return service == null ? 0 : service.getStatus().csn();
  }

  /** Returns the call's CSN. */
  long commitCall(String procedure, byte[] arguments) {
    run.trace().accept("the operator calls " + procedure);
    WriteRequest request =
        WriteRequest.createCall("operator-" + ++callCount, 1, procedure, arguments);
    List<WriteResult> verdicts =
        repeatRequest(
            (member, responder) ->
                member.submitWrites(CONTEXT, List.of(new WriteSubmission(request)), 0, responder),
            results -> results.getFirst() instanceof WriteStatus status && !status.isRejected());
    return ((WriteStatus) verdicts.getFirst()).csn();
  }

  <T> T repeatRequest(BiConsumer<CommitNode, Responder<T>> request, Predicate<T> isSuccess) {
    List<T> successes = new ArrayList<>();
    waitUntil(
        () -> {
          List<SimulatedCluster.Answer<T>> answers = new ArrayList<>();
          cluster.<T>sendRequest(
              run.drawElement(MEMBERS),
              2000,
              (service, responder) -> request.accept((CommitNode) service, responder),
              answers::add);
          simulation.runUntil(() -> !answers.isEmpty(), STEP_TIMEOUT_MILLIS);
          T value = answers.getFirst().value();
          return value != null && isSuccess.test(value) && successes.add(value);
        },
        "no member runs the admin's request");
    return successes.getFirst();
  }

  void waitUntil(BooleanSupplier condition, String failure) {
    long endMillis = simulation.getNowMillis() + STEP_TIMEOUT_MILLIS;
    while (!condition.getAsBoolean()) {
      Invariants.check(
          simulation.getNowMillis() < endMillis, "%s after %s ms", failure, STEP_TIMEOUT_MILLIS);
      simulation.runFor(50);
    }
  }

  CommitNode findLatestMember() {
    waitUntil(
        () -> MEMBERS.stream().anyMatch(name -> cluster.findService(name) != null),
        "no member runs");
    return (CommitNode)
        MEMBERS.stream()
            .map(cluster::findService)
            .filter(Objects::nonNull)
            .max(Comparator.comparingLong(service -> service.getStatus().csn()))
            .orElseThrow();
  }

  private void injectFault() {
    SimulatedNode node = run.drawElement(cluster.getNodes());
    int kind = random.nextInt(6);
    if (!(areMemberFaultsPaused && FaultActions.isMember(node))) {
      run.trace().accept("fault " + kind + " at " + node.getName());
      switch (kind) {
        case 0, 1 -> actions.isolateNodes(actions.getSiteNodeNames(node));
        case 2 -> actions.isolateNodes(List.of(node.getName()));
        case 3 -> actions.cutPower(areMemberFaultsPaused ? node : actions.findLeader());
        case 4 -> actions.cutPower(node);
        default -> {
          node.getDisk()
              .crashAfterOperations(FaultActions.isMember(node) ? 1 : random.nextInt(1, 30));
          actions.scheduleNodeRepair(node);
        }
      }
    }
    actions.scheduleStep(random.nextInt(2 * meanFaultGapMillis), this::injectFault);
  }
}
