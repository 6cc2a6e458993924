package io.oxbow.simulator;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.LogFilter;
import io.oxbow.checker.Check;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.LoggedWrite;
import io.oxbow.service.LogPage;
import io.oxbow.service.LogRequest;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteStatus;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Follows the write log across random members. Each write id may appear once, and each verdict that
 * a client was told must appear at its CSN, unless that part of the log expired unread.
 */
final class WriteLogConsumer implements Participant {
  private static final RequestContext CONTEXT =
      new RequestContext(Administrator.CALLER, SessionToken.EMPTY);
  private static final int MAX_PAUSE_MILLIS = 400;

  private final RunContext run;
  private final Map<Long, LoggedWrite> writesByCsn = new HashMap<>();
  private final Set<LoggedId> ids = new HashSet<>();
  private final NavigableMap<Long, Long> toCsnsByFromCsn = new TreeMap<>();
  private boolean isStopped;

  private record LoggedId(SessionKey session, long sequence) {}

  WriteLogConsumer(RunContext run) {
    this.run = run;
    readPage(0);
  }

  @Override
  public void stop() {
    isStopped = true;
    for (SentWrite sent : run.ledger().getWrites()) {
      if (sent.verdict != null) {
        checkVerdict(sent, sent.verdict);
      }
    }
  }

  @Override
  public boolean isFinished() {
    return true;
  }

  private void readPage(long afterCsn) {
    if (isStopped) {
      return;
    }
    RandomGenerator random = run.getRandom();
    LogRequest request =
        new LogRequest(afterCsn, random.nextInt(1, 200), random.nextInt(2) * 100L, LogFilter.ALL);
    run.cluster()
        .<LogPage>sendRequest(
            run.drawElement(run.cluster().getMemberNames()),
            500,
            (service, responder) -> service.readLog(CONTEXT, request, page -> page, responder),
            answer -> {
              LogPage page = answer.value();
              if (page != null) {
                recordPage(page);
              }
              long nextCsn =
                  page != null
                      ? page.toCsn()
                      : WriteApi.hasCode(answer, ErrorCode.EXPIRED) ? 0 : afterCsn;
              run.scheduleTask(random.nextInt(MAX_PAUSE_MILLIS), () -> readPage(nextCsn));
            });
  }

  private void recordPage(LogPage page) {
    for (LoggedWrite logged : page.writes()) {
      Write write = logged.write();
      if (writesByCsn.putIfAbsent(logged.verdict().csn(), logged) == null
          && !ids.add(new LoggedId(write.getSessionKey(), write.getSequence()))) {
        run.recorder()
            .addViolation(Check.EXACTLY_ONE_VERDICT, "the write log has " + write + " twice");
      }
    }
    toCsnsByFromCsn.merge(page.fromCsn(), page.toCsn(), Math::max);
  }

  private void checkVerdict(SentWrite sent, WriteStatus told) {
    Map.Entry<Long, Long> page = toCsnsByFromCsn.lowerEntry(told.csn());
    if (page == null || page.getValue() < told.csn()) {
      return;
    }
    run.recorder().incrementCount("logged_verdicts");
    LoggedWrite logged = writesByCsn.get(told.csn());
    // A write whose id was already used did not run.
    boolean isExecuted = !"sequence_reused".equals(Recorder.getDetail(told).get("code"));
    boolean isConsistent =
        logged == null
            ? !isExecuted
            : logged.write().getSessionKey().equals(sent.sessionKey)
                && logged.verdict().sequence() == told.sequence()
                && logged.verdict().outcome() == told.outcome()
                && (Arrays.equals(logged.verdict().detail(), told.detail())
                    || Arrays.equals(logged.verdict().withholdDetail().detail(), told.detail()));
    if (!isConsistent) {
      run.recorder()
          .addViolation(
              Check.EXACTLY_ONE_VERDICT,
              "%s was decided at CSN %d, where the write log has %s"
                  .formatted(sent, told.csn(), logged));
    }
  }
}
