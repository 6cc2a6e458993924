package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.client.core.BearerCredential;
import io.oxbow.client.core.CopyFollower;
import io.oxbow.client.core.CopyRecord;
import io.oxbow.client.core.CopyState;
import io.oxbow.client.core.Failure;
import io.oxbow.client.core.MemoryLog;
import io.oxbow.client.core.NodePool;
import io.oxbow.client.core.Worker;
import io.oxbow.service.CopyPage;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RequestContext;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.simulator.SimulatedCluster.Answer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A device that keeps a local copy with the client's core, while it restarts, stays offline,
 * changes its user and moves between sites and headquarters. It sends no earlier session token
 * after a restart, so only the copy's cursor keeps it from going backwards.
 */
final class CopyAudit implements Participant, CopyFollower.Observer {
  private static final List<String> PREFIXES = List.of("", "stock/", "reservation/", "pallet/");
  private static final List<String> PRINCIPALS = List.of("copier-0", "copier-1");
  private static final String PARTITION = SimulatedCluster.SHARED_PARTITION;
  private static final int SCAN_LIMIT = 10_000;
  private static final long SCAN_TIMEOUT_MILLIS = 300;

  private record ShownRecord(String key, String json, long version, boolean isTentative) {}

  private record ServedPage(String node, Answer<CopyPage> answer) {}

  private final RunContext run;
  private final String prefix;
  private final MemoryLog<CopyRecord> log = new MemoryLog<>();

  /** The current pages that the running process may yet apply, by cursor. */
  private final Map<String, ServedPage> servedPages = new HashMap<>();

  private String principal = PRINCIPALS.getFirst();
  private @Nullable String servedPrincipal;
  private CopyState state;
  private Runnable stopProcess = () -> {};
  private List<ShownRecord> shownRecords = List.of();
  private long shownCsn;
  private boolean isStopped;
  private boolean isFinished;

  CopyAudit(RunContext run) {
    this.run = run;
    prefix = run.drawElement(PREFIXES);
    state = loadState();
    startProcess();
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  /** After the faults, the copy must become current again. */
  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public String toString() {
    return "the local copy of prefix \"%s\" at CSN %d".formatted(prefix, shownCsn);
  }

  @Override
  public void onCurrent(boolean isChanged, long refreshCount) {
    CopyRecord.Checkpoint checkpoint = readSnapshot(true).checkpoint();
    if (checkpoint.csn() < shownCsn) {
      reportViolation("went back to CSN " + checkpoint.csn());
    }
    shownCsn = checkpoint.csn();
    servedPrincipal = principal;
    shownRecords = listRecords(true);
    ServedPage served = Objects.requireNonNull(servedPages.get(checkpoint.cursor()));
    servedPages.clear();
    compareWithScan(served, ReadView.TENTATIVE, shownRecords);
    compareWithScan(served, ReadView.COMMITTED, listRecords(false));
    if (isStopped) {
      isFinished = true;
      stopProcess.run();
    }
  }

  @Override
  public void onError(Failure failure) {
    if (failure.cause() != null) {
      throw new IllegalStateException(failure.cause());
    }
  }

  private void startProcess() {
    List<String> nodes =
        new ArrayList<>(
            run.getRandom().nextInt(5) == 0
                ? SimulatedCluster.COMMIT_NODES
                : SimulatedCluster.getNodeNames(run.drawSite()));
    Collections.rotate(nodes, run.getRandom().nextInt(nodes.size()));
    SimulatedTransport transport = new SimulatedTransport(run, nodes);
    transport.setPageListener(this::recordPage);
    BearerCredential credential = new BearerCredential(principal, principal);
    NodePool pool =
        new NodePool(
            nodes,
            transport,
            transport,
            () -> credential,
            NodePool.DEFAULT_FAILOVER_TIMEOUT,
            NodePool.DEFAULT_REQUEST_TIMEOUT);
    CopyFollower follower = new CopyFollower(pool, PARTITION, prefix, state, Worker.DIRECT, this);
    stopProcess =
        () -> {
          follower.stop();
          transport.close();
        };
    run.scheduleTask(run.getRandom().nextInt(3000), this::crashDevice);
  }

  private void crashDevice() {
    if (isFinished) {
      return;
    }
    stopProcess.run();
    state = loadState();
    principal = run.drawElement(PRINCIPALS);
    boolean isShown = state.findRecord(principal, prefix, true) != null;
    if (isShown != principal.equals(servedPrincipal)) {
      reportViolation("of %s is shown to %s: %s".formatted(servedPrincipal, principal, isShown));
    } else if (isShown
        && (readSnapshot(true).checkpoint().csn() != shownCsn
            || !listRecords(true).equals(shownRecords))) {
      reportViolation("changed in a restart");
    }
    run.scheduleTask(
        run.getRandom().nextInt(run.drawElement(List.of(10, 3000))), this::startProcess);
  }

  private void recordPage(String node, Answer<CopyPage> answer) {
    CopyPage page = Objects.requireNonNull(answer.value());
    if (page.cursor().watch().isCurrent()) {
      servedPages.put(page.cursor().encode(), new ServedPage(node, answer));
    }
    if (page.reset() != CopyPage.Reset.NONE && shownCsn > 0) {
      run.recorder()
          .incrementCount(
              page.reset() == CopyPage.Reset.ALL ? "copy_downloads" : "copy_resumptions");
    }
  }

  /** A view is a function of its CSN and its tentative entries, which a read's token names. */
  private void compareWithScan(ServedPage served, ReadView view, List<ShownRecord> actual) {
    long csn = Objects.requireNonNull(served.answer().value()).csn();
    RequestContext context = new RequestContext(Administrator.CALLER, SessionToken.EMPTY);
    ScanRequest request = new ScanRequest(PARTITION, prefix, null, SCAN_LIMIT, view);
    run.cluster()
        .<RecordPage>sendRequest(
            served.node(),
            SCAN_TIMEOUT_MILLIS,
            (service, responder) -> service.scanRecords(context, request, responder),
            answer -> {
              RecordPage scan = answer.value();
              if (scan == null
                  || scan.next() != null
                  || scan.csn() != csn
                  || (view == ReadView.TENTATIVE
                      && !answer
                          .token()
                          .readVector()
                          .equals(served.answer().token().readVector()))) {
                return;
              }
              run.recorder().incrementCount("copy_comparisons");
              List<ShownRecord> expected =
                  scan.records().stream()
                      .map(
                          record ->
                              new ShownRecord(
                                  record.key().getKey(),
                                  String.valueOf(ApiConversions.toJson(record)),
                                  record.version(),
                                  record.tentative()))
                      .toList();
              if (!expected.equals(actual)) {
                reportViolation(
                    "has %s instead of %s of the %s view of %s at CSN %d"
                        .formatted(
                            actual.stream().filter(record -> !expected.contains(record)).toList(),
                            expected.stream().filter(record -> !actual.contains(record)).toList(),
                            view,
                            served.node(),
                            csn));
              }
            });
  }

  private List<ShownRecord> listRecords(boolean isTentativeView) {
    return readSnapshot(isTentativeView).records().stream()
        .map(
            record ->
                new ShownRecord(
                    record.key(), record.value().toString(), record.version(), record.tentative()))
        .toList();
  }

  private CopyState.Snapshot readSnapshot(boolean isTentativeView) {
    return Objects.requireNonNull(
        state.scanRecords(principal, prefix, null, SCAN_LIMIT, isTentativeView));
  }

  private CopyState loadState() {
    try {
      return new CopyState(log);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void reportViolation(String description) {
    run.recorder().addViolation(Check.LOCAL_COPY, this + " " + description);
  }
}
