package io.oxbow.simulator;

import io.oxbow.api.LogFilter;
import io.oxbow.checker.Check;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.engine.builtin.GapConfirmation;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.LoggedWrite;
import io.oxbow.service.LogPage;
import io.oxbow.service.LogRequest;
import io.oxbow.service.NodeService;
import io.oxbow.testkit.SimulatedNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs the ordinary clients and operators, loses the commit group once they have ended, and
 * requires the recovered fleet to equal the lost one apart from CSNs. Every node reports in time,
 * so nothing is exempt. Cuts and power losses accompany both the workload and the recovery.
 */
final class RecoveryEquivalence {
  /** Without an archive, headquarters' data writes would be lost, so the workload has none. */
  enum Mode {
    BACKUP,
    ARCHIVE
  }

  private static final String RETIRED_SITE = SimulatedCluster.SITES.getLast();

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final RandomGenerator random;

  /** Separate, so that recorded seeds keep their other draws. */
  private final RandomGenerator replacementRandom;

  private final Administrator administrator;
  private final RestoreOperator operator;
  private final Path archive;
  private final Mode mode;
  private final int restoreCount;

  /** {@code directory} takes the archive and the backup. */
  RecoveryEquivalence(RunContext run, Administrator administrator, Path directory) {
    this.run = run;
    this.administrator = administrator;
    archive = createArchiveDirectory(directory);
    cluster = run.cluster();
    random = run.getRandom();
    replacementRandom = new SplittableRandom(cluster.getSimulation().getSeed()).split().split();
    mode = run.drawElement(List.of(Mode.BACKUP, Mode.BACKUP, Mode.ARCHIVE));
    restoreCount = random.nextInt(3) == 0 ? 2 : 1;
    operator = new RestoreOperator(run, directory);
  }

  /** Also keeps the whole write log, which the comparison reads. */
  static CommitSettings addArchive(CommitSettings settings, Path directory) {
    WriteLogSettings defaults = WriteLogSettings.DEFAULTS;
    return new CommitSettings(
        settings.log(),
        new WriteLogSettings(
            defaults.retentionBytes(),
            defaults.retentionMillis(),
            settings.writeLog().minRunBytes(),
            createArchiveDirectory(directory).toString()),
        settings.admission(),
        settings.pipeline(),
        settings.feed(),
        settings.snapshot(),
        settings.retention(),
        settings.requests(),
        settings.consensus(),
        settings.link(),
        settings.digest(),
        settings.backup());
  }

  void runRecoveries() {
    run.trace().accept("recovery mode " + mode);
    run.recorder().incrementCount("equivalence_" + mode.name().toLowerCase(Locale.ROOT));
    Path backup = operator.takeBackup();
    long backupCsn = operator.findLatestMember().getStatus().csn();
    runWorkload();
    List<LoggedWrite> lostLog = readLog(backupCsn);
    Set<String> partitions = new TreeSet<>();
    lostLog.forEach(
        logged ->
            partitions.addAll(
                Objects.requireNonNullElse(logged.verdict().partitions(), List.of())));
    Supplier<Map<String, String>> readState =
        () ->
            operator
                .findLatestMember()
                .readState(view -> RecoveredState.describeState(view, partitions));
    Map<String, String> lostState = readState.get();

    for (int index = 0; index < restoreCount; index++) {
      if (replacementRandom.nextInt(3) == 0) {
        replaceSiteDisks(SimulatedCluster.SITES.getFirst());
      }
      // A second restore with an archive replays the first recovery from that.
      if (random.nextInt(3) == 0) {
        interruptRecovery(backup, lostLog);
      }
      recoverFleet(backup, lostLog);
      compareLogs(lostLog, readLog(backupCsn));
      compareStates(lostState, readState.get());
    }
  }

  private void runWorkload() {
    operator.startFaults();
    List<Participant> participants = startParticipants();
    cluster.getSimulation().runFor(random.nextInt(4000, 16_000));
    operator.stopFaults();
    participants.forEach(Participant::stop);
    operator.waitUntil(
        () ->
            administrator.isIdle()
                && run.api().isIdle()
                && participants.stream().allMatch(Participant::isFinished),
        "the workload does not end");
    waitUntilSettled();

    // A retired site follows no history, so a second gap could not order its writes among the
    // others.
    if (restoreCount == 1 && random.nextInt(3) == 0) {
      run.recorder().incrementCount("recovered_retirements");
      operator.commitCall("remove_site", Values.fromJava(Map.of("site", RETIRED_SITE)));
      waitUntilSettled();
    }
  }

  private List<Participant> startParticipants() {
    List<Participant> participants = new ArrayList<>();
    OperationAudit audit = new OperationAudit(run);
    participants.add(audit);
    for (String site : SimulatedCluster.SITES) {
      participants.add(new GatewayClient(run, site));
      participants.add(ScannerDevice.startDevice(run, audit, "scanner-" + site, site, false));
    }
    participants.add(ScannerDevice.startDevice(run, audit, "roamer-0", run.drawSite(), true));
    participants.addAll(ExceptionResolver.startResolvers(run));
    participants.add(new PermissionChanges(run, administrator));
    participants.add(new ExpiringHolds(run));
    if (mode != Mode.BACKUP) {
      participants.add(new HeadquartersSupervisor(run, /* drawsQuarantines= */ false));
      participants.add(new LargeRecordEditor(run, administrator));
      participants.add(new QueueConsumer(run, administrator));
      participants.add(new IndexAudit(run, administrator));
      participants.addAll(OwnedWriter.startWriters(run, administrator));
    }
    return participants;
  }

  /** Replaces each disk once the previous one has copied its peers' retained writes. */
  private void replaceSiteDisks(String site) {
    run.recorder().incrementCount("sites_replaced_before_restore");
    for (String name : SimulatedCluster.getNodeNames(site)) {
      SimulatedNode node = cluster.getSimulation().getNode(name);
      node.kill();
      node.getDisk().wipe();
      node.getDisk().clearFaults();
      cluster.getCsnMonitor().recordDiskLoss(name);
      cluster.startNode(name);
      operator.waitUntil(
          () -> {
            NodeService service = cluster.findService(name);
            return service != null
                && Boolean.FALSE.equals(service.getStatus().details().get("has_uncopied_writes"));
          },
          name + " does not copy the retained writes");
    }
  }

  /** Leaves a recovery that still waits for a cut site, so the next restore has to repeat it. */
  private void interruptRecovery(Path backup, List<LoggedWrite> lostLog) {
    run.recorder().incrementCount("interrupted_recoveries");
    restoreCatalog(backup, lostLog);
    operator.stopFaults();
    cluster
        .getSimulation()
        .getNetwork()
        .isolate(SimulatedCluster.getNodeNames(SimulatedCluster.SITES.getFirst()));
    operator.confirmGap(/* waitSeconds= */ 600);
    cluster.getSimulation().runFor(random.nextInt(4000));
    operator.healAtNextRestore();
  }

  private void recoverFleet(Path backup, List<LoggedWrite> lostLog) {
    restoreCatalog(backup, lostLog);
    // An operator whose command was interrupted repeats it.
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      operator.confirmGap(/* waitSeconds= */ 600);
      cluster.getSimulation().runFor(random.nextInt(8000));
    }
    operator.stopFaults();
    operator.waitUntil(
        () -> !operator.findLatestMember().getCatalog().getRestores().awaitsAuthorization(),
        "the sites are not served");
    if (mode == Mode.BACKUP && lostLog.stream().anyMatch(logged -> isRetirement(logged.write()))) {
      operator.commitCall("remove_site", Values.fromJava(Map.of("site", RETIRED_SITE)));
    }
    waitUntilSettled();
  }

  /** Takes the runbook's steps before the recovery, and leaves the faults running. */
  private void restoreCatalog(Path backup, List<LoggedWrite> lostLog) {
    if (mode == Mode.BACKUP) {
      // A restore reads the configured archive unless that is unmounted.
      Path unmounted = archive.resolveSibling("unmounted-archive");
      operator.restoreGroup(backup, null, _ -> moveDirectory(archive, unmounted));
      moveDirectory(unmounted, archive);
    } else {
      operator.restoreGroup(backup, new ArchiveReplay(archive, 0), _ -> {});
    }
    operator.startFaults();
    for (LoggedWrite logged : lostLog) {
      if (mode == Mode.BACKUP && isOperatorCall(logged.write()) && !isRetirement(logged.write())) {
        operator.commitCall(logged.write().getProcedure(), logged.write().getArgs());
      }
    }
  }

  private static Path createArchiveDirectory(Path parent) {
    try {
      return Files.createDirectories(parent.resolve("archive"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void moveDirectory(Path source, Path target) {
    try {
      Files.move(source, target);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits until the history is authorized, and no node has changed for five seconds. */
  private void waitUntilSettled() {
    operator.waitUntil(
        () -> {
          long csn = operator.findLatestMember().getStatus().csn();
          cluster.getSimulation().runFor(5000);
          Catalog catalog = operator.findLatestMember().getCatalog();
          return !catalog.getRestores().awaitsAuthorization()
              && catalog.getIndexes().stream()
                  .allMatch(index -> index.state() == IndexRecord.State.READY)
              && cluster.getNodes().stream()
                  .filter(node -> catalog.getRetiredSite(node.getSite()) == null)
                  .allMatch(node -> isSettledAt(cluster.findService(node.getName()), csn));
        },
        "the fleet does not settle");
  }

  private static boolean isSettledAt(@Nullable NodeService node, long csn) {
    return node != null && node.getStatus().csn() == csn && node.getStatus().tentativeCount() == 0;
  }

  private List<LoggedWrite> readLog(long afterCsn) {
    List<LoggedWrite> writes = new ArrayList<>();
    long endCsn = operator.findLatestMember().getStatus().csn();
    for (long csn = afterCsn; csn < endCsn; ) {
      LogRequest request = new LogRequest(csn, 1000, 0, LogFilter.ALL);
      LogPage page =
          operator.<LogPage>repeatRequest(
              (member, responder) ->
                  member.readLog(RestoreOperator.CONTEXT, request, each -> each, responder),
              _ -> true);
      writes.addAll(page.writes());
      csn = page.toCsn();
    }
    return writes;
  }

  private static boolean isRetirement(Write write) {
    return write.getProcedure().equals("remove_site");
  }

  private static boolean isOperatorCall(Write write) {
    return write.getSite().equals(Catalog.HEADQUARTERS) && !ScheduledCalls.isScheduledRun(write);
  }

  /** Each lost write has its verdict and its position, and only new markers follow. */
  private void compareLogs(List<LoggedWrite> lostLog, List<LoggedWrite> log) {
    List<String> expected = describeWrites(lostLog);
    List<String> actual = describeWrites(log);
    for (int index = 0; index < Math.max(expected.size(), actual.size()); index++) {
      String lost = index < expected.size() ? expected.get(index) : "nothing";
      String recovered = index < actual.size() ? actual.get(index) : "nothing";
      if (!lost.equals(recovered)
          && !(index >= expected.size() && recovered.contains("_mark_applied"))) {
        run.recorder()
            .addViolation(
                Check.COMMIT_IS_DURABLE,
                "a recovery ran %s in place of %s".formatted(recovered, lost));
        return;
      }
    }
    run.recorder()
        .getCounts()
        .merge("compared_recovered_writes", (long) expected.size(), Long::sum);
  }

  private List<String> describeWrites(List<LoggedWrite> log) {
    List<String> descriptions = new ArrayList<>();
    for (LoggedWrite logged : log) {
      Write write = logged.write();
      byte[] detail = logged.verdict().detail();
      String json = detail == null ? "" : Values.toJson(detail);
      // A run without a result is a second leader's, and found its call gone.
      boolean isRepeatable =
          mode == Mode.BACKUP
              ? !isOperatorCall(write) && !(ScheduledCalls.isScheduledRun(write) && detail == null)
              : !write.getProcedure().equals(GapConfirmation.PROCEDURE);
      if (isRepeatable) {
        descriptions.add(write + " " + logged.verdict().outcome() + " " + json);
      }
    }
    return descriptions;
  }

  private void compareStates(Map<String, String> lost, Map<String, String> recovered) {
    Set<String> names = new TreeSet<>(lost.keySet());
    names.addAll(recovered.keySet());
    for (String name : names) {

      if (!Objects.equals(lost.get(name), recovered.get(name))) {
        run.recorder()
            .addViolation(
                Check.SERIAL_EXECUTION,
                "a recovery changed %s from %s to %s"
                    .formatted(name, lost.get(name), recovered.get(name)));
      }
    }
  }
}
