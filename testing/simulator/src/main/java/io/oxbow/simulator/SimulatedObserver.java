package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.checker.history.Operation;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replay.TentativeValue;
import io.oxbow.replay.TentativeView;
import io.oxbow.replication.state.Effect;
import io.oxbow.service.CommittedReads;
import io.oxbow.service.DryRun;
import io.oxbow.service.NodeStatus;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.Responders;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.site.node.SiteNode;
import io.oxbow.site.replica.ViewInputs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A client that reads from any node without a token. A scanner's token makes a lagging node wait,
 * so only this client sees the views that such a node passes through. It compares each tentative
 * read and dry run with the {@link ViewOracle}'s view at that moment.
 */
final class SimulatedObserver implements Participant {
  private static final int MEAN_PAUSE_MILLIS = 20;
  private static final int READS_PER_LATEST_READ = 10;
  private static final int READS_PER_DRY_RUN = 6;
  private static final int DRAIN_MILLIS = 5000;

  /** A longer tail is checked less often, which bounds the oracle's work for each read. */
  private static final int MEAN_CHECKED_WRITES = 40;

  private static final List<String> KEY_PREFIXES =
      List.of("stock/sku", "stock/own", "reservation/r", "pallet/", "dock/", "booking/");
  private static final RequestContext CONTEXT =
      new RequestContext(Administrator.CALLER, SessionToken.EMPTY);

  private final RunContext run;
  private final Recorder recorder;
  private final RandomGenerator random;
  private final ViewOracle oracle;
  private final ContendedWorkload workload;

  /** For each prefix, a key that some view had. */
  private final Map<RecordKey, RecordKey> knownKeys = new HashMap<>();

  private long endMillis = Long.MAX_VALUE;

  /** A record in a form that has equality and a readable text. */
  private record ComparableRecord(RecordKey key, @Nullable String json, boolean isTentative) {
    ComparableRecord(RecordKey key, byte @Nullable [] value, boolean isTentative) {
      this(key, value == null ? null : Values.toJson(value), isTentative);
    }

    ComparableRecord(RecordResult record) {
      this(record.key(), record.value(), record.tentative());
    }
  }

  SimulatedObserver(RunContext run, ViewOracle oracle) {
    this.run = run;
    this.recorder = run.recorder();
    this.random = run.getRandom();
    this.oracle = oracle;
    workload = new ContendedWorkload(random, "dry-run");
    startRead();
  }

  /** Reads on for a while, because the drain after the faults has the longest rebases. */
  @Override
  public void stop() {
    endMillis = run.getNowMillis() + DRAIN_MILLIS;
  }

  @Override
  public boolean isFinished() {
    return true;
  }

  private void startRead() {
    if (run.getNowMillis() >= endMillis) {
      return;
    }
    if (random.nextInt(READS_PER_LATEST_READ) == 0) {
      readLatestView(run.drawElement(run.cluster().getMemberNames()));
    } else {
      String site = run.drawSite();
      readTentativeView(
          run.drawSiteNode(site),
          random.nextBoolean()
              ? SimulatedCluster.SHARED_PARTITION
              : run.cluster().getReplicaSet(site));
    }
    run.scheduleTask(random.nextInt(2 * MEAN_PAUSE_MILLIS), this::startRead);
  }

  private void readLatestView(String node) {
    long reportedCsn = recorder.getHighestVerdictCsn();
    RecordKey key = RecordKey.of(SimulatedCluster.SHARED_PARTITION, "stock/sku-0");
    run.cluster()
        .<RecordResult>sendRequest(
            node,
            WriteApi.TIMEOUT_MILLIS,
            (service, responder) -> service.getRecord(CONTEXT, key, ReadView.LATEST, responder),
            answer -> {
              if (answer.value() != null) {
                recorder.checkLatestRead(node, answer.value().csn(), reportedCsn);
              }
            });
  }

  private void readTentativeView(String node, String partition) {
    if (run.cluster().findService(node) instanceof SiteNode service) {
      run.cluster()
          .getSimulation()
          .getNode(node)
          .getEnvironment()
          .getMainLoop()
          .execute(() -> compareRead(node, service, partition));
    }
  }

  /** A read without a token may advance the view, and is then evaluated in the same task. */
  private void compareRead(String node, SiteNode service, String partition) {
    NodeStatus status = service.getStatus();
    if (!status.ready() || random.nextLong(status.tentativeCount() + 1) > MEAN_CHECKED_WRITES) {
      return;
    }
    if (random.nextInt(READS_PER_DRY_RUN) == 0) {
      compareDryRun(node, service);
      return;
    }
    ScanRequest request =
        new ScanRequest(partition, run.drawElement(KEY_PREFIXES), null, 10_000, ReadView.TENTATIVE);
    Comparison<RecordPage> scan =
        new Comparison<>(
            node,
            "oracle_scans",
            page -> page.records().stream().map(ComparableRecord::new).toList());
    Comparison<RecordResult> pointRead =
        new Comparison<>(node, "oracle_point_reads", ComparableRecord::new);
    RecordKey prefix = RecordKey.of(partition, request.prefix());
    RecordKey key = random.nextBoolean() ? knownKeys.get(prefix) : null;
    if (key == null) {
      service.scanRecords(CONTEXT, request, scan);
    } else {
      service.getRecord(CONTEXT, key, ReadView.TENTATIVE, pointRead);
    }
    ViewInputs published = service.readPublishedView();
    TentativeView expected = oracle.checkView(node, published);
    if (expected == null) {
      return;
    }
    Map<RecordKey, ComparableRecord> records = listRecords(published, expected, prefix);
    if (key != null) {
      pointRead.setExpected(
          records.getOrDefault(key, new ComparableRecord(key, (byte[]) null, false)));
    } else {
      scan.setExpected(records.values().stream().filter(record -> record.json() != null).toList());
    }
    if (!records.isEmpty()) {
      knownKeys.put(prefix, run.drawElement(List.copyOf(records.keySet())));
    }
  }

  /** The oracle checks the view after the dry run, so it also finds any effect that stayed. */
  private void compareDryRun(String node, SiteNode service) {
    String partition = SimulatedCluster.SHARED_PARTITION;
    Operation operation = workload.drawSharedOperation(partition, partition);
    WriteRequest request =
        WriteRequest.createCall("dry-run", 1, operation.procedure(), operation.arguments());
    Comparison<DryRun> comparison =
        new Comparison<>(node, "oracle_dry_runs", SimulatedObserver::describeDryRun);
    service.dryRunWrite(CONTEXT, request, comparison);
    ViewInputs published = service.readPublishedView();
    TentativeView expected = oracle.checkView(node, published);
    if (expected == null) {
      return;
    }
    DryRun.Inputs inputs =
        new DryRun.Inputs(
            run.cluster().getSimulation().getNode(node).getSite(),
            service.getCatalog(),
            published.state().getPosition().getCsn(),
            key -> readRow(published, expected, key),
            run.cluster()
                .getSimulation()
                .getNode(node)
                .getEnvironment()
                .getClock()
                .getWallClockMillis());
    DryRun.execute(inputs, CONTEXT.caller(), request, expected::predict)
        .deliver(
            Responders.create(
                (result, _) -> comparison.setExpected(describeDryRun(result)),
                comparison::setExpected),
            SessionToken.EMPTY);
  }

  private static Object describeDryRun(DryRun result) {
    return List.of(
        result.outcome(),
        result.detail() == null ? "" : Values.toJson(result.detail()),
        result.csn(),
        result.changes().stream()
            .map(change -> new ComparableRecord(change.key(), change.value(), true))
            .toList());
  }

  private static byte @Nullable [] readRow(
      ViewInputs published, TentativeView overlay, RecordKey key) {
    TentativeValue value = overlay.get(key);
    return value == null ? published.base().read(key) : value.value();
  }

  /** Returns the records and tentative deletions under {@code prefix}. */
  private static Map<RecordKey, ComparableRecord> listRecords(
      ViewInputs published, TentativeView overlay, RecordKey prefix) {
    List<RecordResult> rows = new ArrayList<>();
    for (Effect row : published.state().scan(prefix, null, Integer.MAX_VALUE)) {
      if (overlay.get(row.key()) == null) {
        rows.add(new RecordResult(row.key(), row.value(), 0, false, 0));
      }
    }
    overlay
        .scan(prefix)
        .forEachRemaining(
            row -> {
              if (row.key().startsWith(prefix)) {
                rows.add(new RecordResult(row.key(), row.value(), 0, true, 0));
              }
            });
    Map<RecordKey, ComparableRecord> records = new TreeMap<>();
    for (RecordResult row : rows) {
      RecordResult record =
          CommittedReads.completeRecord(key -> readRow(published, overlay, key), row);
      records.put(row.key(), new ComparableRecord(record));
    }
    return records;
  }

  /** Compares a response with its expected value, whichever of the two comes first. */
  private final class Comparison<T> implements Responder<T> {
    private final String node;
    private final String counter;
    private final Function<T, Object> convert;
    private @Nullable Object actual;
    private @Nullable Object expected;

    Comparison(String node, String counter, Function<T, Object> convert) {
      this.node = node;
      this.counter = counter;
      this.convert = convert;
    }

    void setExpected(Object value) {
      expected = value;
      compareValues();
    }

    @Override
    public void respond(T value, SessionToken token) {
      actual = convert.apply(value);
      compareValues();
    }

    @Override
    public void refuse(Refusal refusal) {
      if (!refusal.code().isRetrySafe()) {
        recorder.addViolation(
            Check.CONSISTENT_VIEW, node + " answered a valid read with " + refusal);
      }
    }

    private void compareValues() {
      if (actual != null && expected != null) {
        recorder.incrementCount(counter);
        if (!actual.equals(expected)) {
          recorder.addViolation(
              Check.CONSISTENT_VIEW,
              "%s returned %s; a sequential run gives %s".formatted(node, actual, expected));
        }
      }
    }
  }
}
