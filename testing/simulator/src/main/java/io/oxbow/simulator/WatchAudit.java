package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RequestContext;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WatchCursor;
import io.oxbow.service.WatchPage;
import io.oxbow.service.WatchRequest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a copy of a prefix from a watch, which now and then moves to another node. Whenever a page
 * says that the copy is current, it must equal a scan of the same view.
 */
final class WatchAudit implements Participant {
  private static final List<String> PREFIXES =
      List.of("", "stock/", "reservation/", "pallet/", "dock/");
  private static final int PAGES_PER_MOVE = 50;
  private static final long WAIT_MILLIS = 300;

  /** The backlogs drain after the faults end, and most rollbacks happen then. */
  private static final long DRAIN_MILLIS = 5000;

  private static final RequestContext CONTEXT =
      new RequestContext(Administrator.CALLER, SessionToken.EMPTY);

  private record WatchedRecord(String json, long version, boolean isTentative) {}

  private final RunContext run;
  private final List<String> nodes;
  private final RecordKey prefix;
  private final ReadView view;
  private final int meanPauseMillis;
  private final Map<RecordKey, WatchedRecord> copy = new TreeMap<>();
  private @Nullable WatchCursor cursor;
  private String node;
  private long endMillis = Long.MAX_VALUE;

  private WatchAudit(RunContext run, List<String> nodes, String partition, ReadView view) {
    this.run = run;
    this.nodes = nodes;
    this.view = view;
    prefix = RecordKey.of(partition, run.drawElement(PREFIXES));
    meanPauseMillis = run.drawElement(List.of(20, 100, 1000));
    node = run.drawElement(nodes);
    readNextPage();
  }

  /** Starts three watchers at one site, and one at headquarters. */
  static List<WatchAudit> startWatchers(RunContext run) {
    String site = run.drawSite();
    List<String> siteNodes = SimulatedCluster.getNodeNames(site);
    String shared = SimulatedCluster.SHARED_PARTITION;
    return List.of(
        new WatchAudit(run, siteNodes, shared, ReadView.TENTATIVE),
        new WatchAudit(run, siteNodes, run.cluster().getReplicaSet(site), ReadView.TENTATIVE),
        new WatchAudit(run, siteNodes, shared, ReadView.COMMITTED),
        new WatchAudit(run, SimulatedCluster.COMMIT_NODES, shared, ReadView.COMMITTED));
  }

  @Override
  public void stop() {
    endMillis = run.getNowMillis() + DRAIN_MILLIS;
  }

  @Override
  public boolean isFinished() {
    return true;
  }

  private void readNextPage() {
    if (run.getNowMillis() >= endMillis) {
      return;
    }
    WatchRequest request = new WatchRequest(prefix, view, cursor, WAIT_MILLIS);
    run.cluster()
        .<WatchPage>sendRequest(
            node,
            2 * WAIT_MILLIS,
            (service, responder) -> service.watchRecords(CONTEXT, request, responder),
            answer -> {
              WatchPage page = answer.value();
              if (page != null) {
                applyPage(page, answer.token());
              }
              if (page == null || run.getRandom().nextInt(PAGES_PER_MOVE) == 0) {
                node = run.drawElement(nodes);
              }
              run.scheduleTask(run.getRandom().nextInt(2 * meanPauseMillis), this::readNextPage);
            });
  }

  private void applyPage(WatchPage page, SessionToken token) {
    if (page.isReset()) {
      run.recorder().incrementCount("watch_resets");
      copy.clear();
    }
    putRecords(page.records(), copy);
    cursor = WatchCursor.decode(page.cursor().encode());
    if (cursor.isCurrent()) {
      compareWithScan(node, new TreeMap<>(copy), page.csn(), token);
    }
  }

  /** A view is a function of its CSN and its tentative entries, which a read's token names. */
  private void compareWithScan(
      String source, Map<RecordKey, WatchedRecord> actual, long csn, SessionToken token) {
    ScanRequest request =
        new ScanRequest(prefix.getPartition(), prefix.getKey(), null, 10_000, view);
    run.cluster()
        .<RecordPage>sendRequest(
            source,
            WAIT_MILLIS,
            (service, responder) -> service.scanRecords(CONTEXT, request, responder),
            answer -> {
              RecordPage scan = answer.value();
              if (scan == null
                  || scan.next() != null
                  || scan.csn() != csn
                  || !answer.token().readVector().equals(token.readVector())) {
                return;
              }
              run.recorder().incrementCount("watch_comparisons");
              Map<RecordKey, WatchedRecord> expected = new TreeMap<>();
              putRecords(scan.records(), expected);
              if (!expected.equals(actual)) {
                Set<Map.Entry<RecordKey, WatchedRecord>> surplus =
                    new LinkedHashSet<>(actual.entrySet());
                surplus.removeAll(expected.entrySet());
                expected.entrySet().removeAll(actual.entrySet());
                run.recorder()
                    .addViolation(
                        Check.CONSISTENT_VIEW,
                        "a watch of the %s view of %s at CSN %d has %s instead of %s"
                            .formatted(view, source, csn, surplus, expected));
              }
            });
  }

  private static void putRecords(List<RecordResult> records, Map<RecordKey, WatchedRecord> target) {
    for (RecordResult record : records) {
      byte[] value = record.value();
      if (value == null) {
        target.remove(record.key());
      } else {
        target.put(
            record.key(),
            new WatchedRecord(Values.toJson(value), record.version(), record.tentative()));
      }
    }
  }
}
