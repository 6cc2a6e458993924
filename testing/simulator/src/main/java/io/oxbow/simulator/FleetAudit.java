package io.oxbow.simulator;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Protocol;
import io.oxbow.checker.Check;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.service.FleetChangePage;
import io.oxbow.service.FleetChangeRequest;
import io.oxbow.service.FleetScanRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RequestContext;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.simulator.SimulatedCluster.Answer;
import io.oxbow.testkit.SimulatedNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Moves units between two partitions at every node, so that their sum stays 0. It reads all
 * partitions in small pages, and keeps a copy from the fleet's change feed. Each complete state
 * must have that sum, and the records of the history checker's model at its CSN.
 */
final class FleetAudit implements Participant {
  private static final List<String> PARTITIONS =
      List.of(PermissionChanges.PROBE_PARTITION, OwnedWriter.POOL_PARTITION);
  private static final String PREFIX = "balance/";
  private static final int ACCOUNT_COUNT = 3;
  private static final long TIMEOUT_MILLIS = 1500;
  private static final RequestContext READER =
      new RequestContext(Administrator.CALLER, SessionToken.EMPTY);

  /** A balance of 0 is deleted. */
  private static final String DEFINITION =
      """
      {"name": "move_units",
       "parameters": {"from": "partition", "to": "partition", "from_key": "string", "to_key": "string"},
       "let": {"left": "get_field(read(from, from_key), 'units', 0) - 1",
               "right": "get_field(read(to, to_key), 'units', 0) + 1"},
       "update": [
         {"put": {"partition": "from", "key": "from_key", "value": {"units": "left"}}},
         {"put": {"partition": "to", "key": "to_key", "value": {"units": "right"}}},
         {"if": "left == 0", "then": [{"delete": {"partition": "from", "key": "from_key"}}]},
         {"if": "right == 0", "then": [{"delete": {"partition": "to", "key": "to_key"}}]}]}
      """;

  private final RunContext run;
  private final UnrecordedWrites writes;
  private final Map<RecordKey, RecordResult> copy = new HashMap<>();

  /** The CSN of {@link #copy}, or -1 while it needs a new read. */
  private long copyCsn = -1;

  private boolean isStopped;

  FleetAudit(RunContext run, Administrator administrator) {
    this.run = run;
    writes =
        new UnrecordedWrites(
            run.cluster(),
            new RequestContext(RunContext.createCaller("mover"), SessionToken.EMPTY),
            "units-");
    administrator.submitCall(
        "register_procedure",
        Map.of("definition", Values.toJavaMap(Values.fromJson(DEFINITION))),
        _ -> moveUnits());
    startRead();
    followChanges();
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public boolean isFinished() {
    return writes.isIdle();
  }

  private void moveUnits() {
    int from = run.getRandom().nextInt(2);
    writes.submitCall(
        run.drawElement(run.cluster().getNodes()).getName(),
        "move_units",
        Map.of(
            "from",
            PARTITIONS.get(from),
            "to",
            PARTITIONS.get(1 - from),
            "from_key",
            PREFIX + run.getRandom().nextInt(ACCOUNT_COUNT),
            "to_key",
            PREFIX + run.getRandom().nextInt(ACCOUNT_COUNT)));
    scheduleStep(200, this::moveUnits);
  }

  private void startRead() {
    readPage(run.drawElement(run.cluster().getNodes()), null, new ArrayList<>());
  }

  private void readPage(
      SimulatedNode node, @Nullable RecordPage previous, List<RecordResult> records) {
    ScanRequest scan =
        new ScanRequest(
            Protocol.ALL_PARTITIONS,
            "",
            previous == null ? null : previous.next(),
            run.getRandom().nextInt(1, 300),
            ReadView.COMMITTED);
    run.cluster()
        .<RecordPage>sendRequest(
            node.getName(),
            TIMEOUT_MILLIS,
            (service, responder) ->
                service
                    .getFleetReads()
                    .readRecords(READER, new FleetScanRequest(scan, false), responder),
            answer -> {
              RecordPage page = answer.value();
              if (page == null) {
                countExpiry(answer, "lost_fleet_views");
                scheduleStep(100, this::startRead);
                return;
              }
              if (previous != null && previous.csn() != page.csn()) {
                addViolation(
                    "%s sent pages of one read at CSNs %d and %d"
                        .formatted(node.getName(), previous.csn(), page.csn()));
              }
              records.addAll(page.records());
              if (page.next() != null) {
                scheduleStep(200, () -> readPage(node, page, records));
                return;
              }
              run.recorder()
                  .incrementCount(previous == null ? "unpinned_fleet_reads" : "pinned_fleet_reads");
              checkRead(node, page.csn(), records);
              scheduleStep(1000, this::startRead);
            });
  }

  private void checkRead(SimulatedNode node, long csn, List<RecordResult> records) {
    String source = node.getName() + "'s read across partitions";
    if (FaultActions.isMember(node)) {
      checkState(source, csn, records);
      if (copyCsn < 0) {
        copy.clear();
        records.forEach(record -> copy.put(record.key(), record));
        copyCsn = csn;
      }
      return;
    }
    // A site's rights to the partitions of the sum may change between pages.
    recordDigest(source, csn, records, SimulatedCluster.SHARED_PARTITION);
    String ownPartition = run.cluster().getReplicaSet(node.getSite());
    for (RecordResult record : records) {
      String partition = record.key().getPartition();
      if (record.key().isInternal()
          || (SimulatedCluster.SITES.contains(partition) && !partition.equals(ownPartition))) {
        addViolation(source + " returned " + record.key());
      }
    }
  }

  private void followChanges() {
    if (copyCsn < 0) {
      scheduleStep(100, this::followChanges);
    } else {
      readChanges(
          run.drawElement(run.cluster().getMemberNames()),
          run.getRandom().nextBoolean() ? Protocol.FIRST_PART : null,
          new ArrayList<>());
    }
  }

  private void readChanges(String member, @Nullable String part, List<RecordResult> changes) {
    FleetChangeRequest request =
        new FleetChangeRequest(
            copyCsn, part, run.getRandom().nextInt(1, 200), run.getRandom().nextInt(2) * 100L);
    run.cluster()
        .<FleetChangePage>sendRequest(
            member,
            TIMEOUT_MILLIS,
            (service, responder) -> service.getFleetReads().listChanges(READER, request, responder),
            answer -> {
              FleetChangePage page = answer.value();
              if (page == null) {
                copyCsn =
                    countExpiry(answer, "expired_fleet_cursors") && changes.isEmpty()
                        ? -1
                        : copyCsn;
                scheduleStep(100, this::followChanges);
                return;
              }
              changes.addAll(page.page().changes());
              if (page.nextPart() != null) {
                run.recorder().incrementCount("fleet_change_parts");
                scheduleStep(10, () -> readChanges(member, page.nextPart(), changes));
                return;
              }
              changes.forEach(
                  change ->
                      copy.compute(change.key(), (_, _) -> change.value() == null ? null : change));
              copyCsn = page.page().toCsn();
              run.recorder().incrementCount("fleet_change_pages");
              checkState(member + "'s feed of all partitions", copyCsn, copy.values());
              scheduleStep(run.getRandom().nextInt(20) == 0 ? 6000 : 300, this::followChanges);
            });
  }

  private void checkState(String source, long csn, Collection<RecordResult> records) {
    long sum = 0;
    for (RecordResult record : records) {
      if (record.key().getKey().startsWith(PREFIX)) {
        sum +=
            (Long)
                Objects.requireNonNull(
                    Recorder.toJava(Objects.requireNonNull(record.value())).get("units"));
        run.recorder().incrementCount("summed_balances");
      }
    }
    if (sum != 0) {
      addViolation("%s has the sum %d at CSN %d, expected 0".formatted(source, sum, csn));
    }
    recordDigest(source, csn, records, SimulatedCluster.SHARED_PARTITION);
    recordDigest(source, csn, records, run.drawSite());
  }

  private void recordDigest(
      String source, long csn, Collection<RecordResult> records, String partition) {
    List<RecordResult> selected =
        records.stream().filter(record -> record.key().getPartition().equals(partition)).toList();
    run.recorder()
        .recordDigest(
            source, partition, csn, Recorder.getValuesByKey(new RecordPage(selected, null, csn)));
  }

  private boolean countExpiry(Answer<?> answer, String counterName) {
    boolean isExpired = WriteApi.hasCode(answer, ErrorCode.EXPIRED);
    if (isExpired) {
      run.recorder().incrementCount(counterName);
    }
    return isExpired;
  }

  private void addViolation(String message) {
    run.recorder().addViolation(Check.CONSISTENT_VIEW, message);
  }

  private void scheduleStep(int maxDelayMillis, Runnable step) {
    run.scheduleTask(
        1 + run.getRandom().nextInt(maxDelayMillis),
        () -> {
          if (!isStopped) {
            step.run();
          }
        });
  }
}
