package io.oxbow.simulator;

import io.oxbow.api.ErrorCode;
import io.oxbow.checker.Check;
import io.oxbow.service.ChangePage;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RequestContext;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Keeps a copy of a partition from the change feeds of random nodes, and has it checked after every
 * page. Long pauses put the cursor behind truncated logs and swept tombstones.
 */
final class ChangeFeedConsumer implements Participant {

  private static final int PAGES_PER_REWIND = 10;
  private static final RequestContext CONTEXT =
      new RequestContext(Administrator.CALLER, SessionToken.EMPTY);

  /** Checks the copy that a page has brought to {@code csn}. */
  interface CopyCheck {
    void checkCopy(String source, long csn, Map<String, Map<String, Object>> records);
  }

  private final RunContext run;
  private final String partition;
  private final CopyCheck check;
  private final int meanPauseMillis;
  private final Map<String, Map<String, Object>> records = new HashMap<>();
  private long csn;

  /** Sometimes behind the copy, to which any page that spans its CSN must apply. */
  private long cursor;

  private boolean stopped;

  /** Follows the shared partition, which the history checker compares with its model. */
  ChangeFeedConsumer(RunContext run, int meanPauseMillis) {
    this(
        run,
        SimulatedCluster.SHARED_PARTITION,
        meanPauseMillis,
        (source, csn, records) ->
            run.recorder().recordDigest(source, SimulatedCluster.SHARED_PARTITION, csn, records));
  }

  ChangeFeedConsumer(RunContext run, String partition, int meanPauseMillis, CopyCheck check) {
    this.partition = partition;
    this.check = check;
    this.run = run;
    this.meanPauseMillis = meanPauseMillis;
    readNextPage();
  }

  @Override
  public void stop() {
    stopped = true;
  }

  @Override
  public boolean isFinished() {
    return true;
  }

  private void readNextPage() {
    if (stopped) {
      return;
    }
    RandomGenerator random = run.getRandom();
    String node = run.drawElement(run.cluster().getNodes()).getName();
    if (cursor >= csn && random.nextInt(PAGES_PER_REWIND) == 0) {
      cursor = 0;
    }
    long afterCsn = cursor;
    int limit = random.nextInt(1, 200);
    long waitMillis = random.nextInt(2) * 100L;
    run.cluster()
        .<ChangePage>sendRequest(
            node,
            500,
            (service, responder) ->
                service.listChanges(CONTEXT, partition, afterCsn, limit, waitMillis, responder),
            answer -> {
              if (answer.value() != null) {
                applyPage(node, answer.value());
              } else if (WriteApi.hasCode(answer, ErrorCode.EXPIRED)) {
                run.recorder().incrementCount("expired_change_cursors");
                cursor = csn;
                if (afterCsn == csn) {
                  scanPartition(node);
                  return;
                }
              }
              run.scheduleTask(
                  answer.value() == null ? 50 : random.nextInt(2 * meanPauseMillis),
                  this::readNextPage);
            });
  }

  private void scanPartition(String node) {
    ScanRequest request = new ScanRequest(partition, "", null, 10_000, ReadView.COMMITTED);
    run.cluster()
        .<RecordPage>sendRequest(
            node,
            500,
            (service, responder) -> service.scanRecords(CONTEXT, request, responder),
            answer -> {
              RecordPage page = answer.value();
              if (page != null && page.next() == null) {
                records.clear();
                records.putAll(Recorder.getValuesByKey(page));
                csn = page.csn();
                cursor = csn;
              }
              run.scheduleTask(50, this::readNextPage);
            });
  }

  private void applyPage(String node, ChangePage page) {
    if (page.fromCsn() != cursor || page.toCsn() < cursor) {
      run.recorder()
          .addViolation(
              Check.IDENTICAL_PREFIX,
              "%s answered the cursor %d with CSNs (%d, %d]"
                  .formatted(node, cursor, page.fromCsn(), page.toCsn()));
    }
    cursor = page.toCsn();
    if (cursor < csn) {
      cursor = csn;
      return;
    }
    for (RecordResult change : page.changes()) {
      byte[] value = change.value();
      records.compute(
          change.key().getKey(), (_, _) -> value == null ? null : Recorder.toJava(value));
    }
    csn = page.toCsn();
    run.recorder().incrementCount("change_pages");
    check.checkCopy(node + "'s change feed", csn, records);
  }
}
