package io.oxbow.bench.load;

import io.oxbow.bench.http.HttpTransport;
import io.oxbow.bench.measure.LatencyRecorder;
import io.oxbow.bench.measure.Measurements;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.workload.HeadquartersWorkload;
import io.oxbow.bench.workload.SiteWorkload;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.HistoryWriter;
import io.oxbow.cluster.ClusterNames;
import io.oxbow.server.process.ThreadPriority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One load process: its event loops, its clients and its history file. A script's threads call it,
 * and its methods block. A failure on any loop is thrown by the next method that waits.
 */
public final class LoadDriver implements AutoCloseable {
  private static final long POLL_MICROS = 20_000;
  private static final long PROGRESS_TIMEOUT_MICROS = 120_000_000;
  private static final long PROGRESS_LOG_MICROS = 10_000_000;

  private final Fleet fleet;
  private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();
  private final HttpTransport transport;
  private final HistoryWriter history;
  private final HistoryWriter.Recorder scriptRecorder;
  private final Measurements scriptMeasurements = Measurements.createEmpty();
  private final List<LoadWorker> workers = new ArrayList<>();
  private final List<SiteClient> clients = new CopyOnWriteArrayList<>();
  private final Map<List<String>, String> bearerTokens = new HashMap<>();
  private final FleetObserver observer;
  private volatile @Nullable HeadquartersLoad headquarters;

  /**
   * Creates a driver. {@code roundTripMicros} is the uplinks', which the verdict limit includes.
   */
  public LoadDriver(Fleet fleet, int threadCount, long seed, long roundTripMicros, Path historyFile)
      throws IOException {
    Consumer<Throwable> failureHandler = failure -> firstFailure.compareAndSet(null, failure);
    // A delay of the driver would count as latency.
    ThreadPriority.lowerOptimizingCompiler();
    this.fleet = fleet;
    this.history = new HistoryWriter(Files.newOutputStream(historyFile));
    this.scriptRecorder = history.createRecorder();
    this.transport =
        new HttpTransport(2 * threadCount + 1, fleet.caCertificateFile(), failureHandler);
    this.observer = new FleetObserver(fleet, transport, transport.nextLoop());
    SplittableRandom random = new SplittableRandom(seed);
    for (int index = 0; index < 2 * threadCount; index++) {
      Measurements measurements = Measurements.createEmpty();
      workers.add(
          new LoadWorker(
              transport.nextLoop(),
              history.createRecorder(),
              measurements,
              new LatencyRecorder(measurements, roundTripMicros),
              random.split(),
              failureHandler));
    }
  }

  public FleetObserver getObserver() {
    return observer;
  }

  public List<SiteClient> getClients() {
    return List.copyOf(clients);
  }

  /** Adds the scanners of {@code site}, which is only a label for roaming ones. */
  public synchronized SiteClient addClient(String site, ClientKind kind, SiteWorkload workload) {
    // Encoding a batch blocks a loop for milliseconds, so bulk loads get the second half of the
    // loops.
    int threadCount = workers.size() / 2;
    LoadWorker worker =
        workers.get(clients.size() % threadCount + (kind.isBulkLoading() ? threadCount : 0));
    SiteClient client =
        new SiteClient(createContext(site, "scanners-" + site, kind, worker), workload);
    clients.add(client);
    if (kind == ClientKind.ROAMING) {
      worker.runTask(client::moveScanners);
    }
    return client;
  }

  /**
   * Creates the clients' pallets and stock, and waits for those verdicts. For the warehouse
   * workload, the first call also starts headquarters' writes to the clients' sites.
   */
  public void loadInitialData(List<SiteClient> newClients) {
    loadInitialData(newClients, SiteWorkload::createInitialWrites);
  }

  public void loadInitialData(
      List<SiteClient> newClients, Function<SiteWorkload, Iterator<WorkloadWrite>> initialWrites) {
    WorkloadShape shape = newClients.getFirst().getShape();
    if (!shape.isWarehouse() || headquarters != null) {
      createRecords(newClients, initialWrites);
      return;
    }
    HeadquartersLoad load = new HeadquartersLoad(fleet);
    headquarters = load;
    awaitCsn(newClients, observer.fetchCommitCsn());
    createRecords(newClients, initialWrites);
    HeadquartersWorkload workload =
        new HeadquartersWorkload(shape, newClients.stream().map(SiteClient::getSiteName).toList());
    recordEvent(
        new HistoryEvent.SessionSite(workload.getSessionName(), ClusterNames.HEADQUARTERS, true));
    load.start(
        workload,
        (write, verdict) -> {
          recordEvent(ApiMessages.toEvent(write, write.session()));
          recordEvent(new HistoryEvent.Acknowledgement(write.session(), write.sequence()));
          recordEvent(verdict);
        });
  }

  /** Returns when headquarters' last write, if it sends any, has its verdict. */
  public void stopHeadquartersWrites() {
    if (headquarters != null) {
      headquarters.stop();
    }
  }

  private void awaitCsn(List<SiteClient> awaited, long csn) {
    List<Fleet.Node> nodes =
        awaited.stream().flatMap(client -> client.getNodes().stream()).toList();
    long deadlineMicros = WallClock.getMicros() + PROGRESS_TIMEOUT_MICROS;
    while (observer.fetchStatuses(nodes).stream().anyMatch(status -> status.csn() < csn)) {
      if (WallClock.getMicros() > deadlineMicros) {
        throw new LoadException("a site node does not reach CSN " + csn);
      }
      sleepSeconds(0.2);
    }
  }

  private void createRecords(
      List<SiteClient> newClients, Function<SiteWorkload, Iterator<WorkloadWrite>> initialWrites) {
    for (SiteClient client : newClients) {
      client.setVerdictsFollowed(true);
      client.startInitialLoad(initialWrites);
    }
    if (!awaitAcknowledgements(newClients) || !awaitVerdicts(newClients)) {
      throw new LoadException("loading the initial data makes no progress");
    }
  }

  /** Attributes the following latency samples to the phase {@code name}. */
  public void beginPhase(String name) {
    long nowMicros = WallClock.getMicros();
    clients.forEach(client -> client.recordUnfinishedWrites(nowMicros));
    workers.forEach(worker -> worker.runTask(() -> worker.latency().beginPhase(name, nowMicros)));
  }

  /** Waits until the clients are idle. Returns false if their acknowledgements stop coming. */
  public boolean awaitAcknowledgements(List<SiteClient> awaited) {
    return awaitProgress(awaited, "acknowledgements", SiteClient.Progress::acknowledgedCount);
  }

  /** Waits until every write of the clients has its verdict. Returns false if they stop coming. */
  public boolean awaitVerdicts(List<SiteClient> awaited) {
    return awaitProgress(awaited, "verdicts", SiteClient.Progress::verdictCount);
  }

  public void sleepUntil(long timeMicros) {
    do {
      WallClock.sleepUntil(
          Math.min(timeMicros, WallClock.getMicros() + WallClock.MICROS_PER_SECOND));
      throwIfFailed();
    } while (WallClock.getMicros() < timeMicros);
  }

  public void sleepSeconds(double seconds) {
    sleepUntil(WallClock.getMicros() + WallClock.toMicros(seconds));
  }

  public synchronized void recordEvent(HistoryEvent event) {
    scriptRecorder.accept(event);
  }

  /** Lets a script add its own counts, recoveries or resource use. */
  public synchronized void updateMeasurements(Consumer<Measurements> update) {
    update.accept(scriptMeasurements);
  }

  /** Returns a copy of everything measured so far. The current phase is incomplete. */
  public Measurements collectMeasurements() {
    Measurements merged = Measurements.createEmpty();
    workers.forEach(
        worker -> worker.runTask(() -> merged.mergeMeasurements(worker.measurements())));
    updateMeasurements(merged::mergeMeasurements);
    return merged;
  }

  /** Stops all clients and completes the history file. */
  @Override
  public synchronized void close() throws IOException {
    if (headquarters != null) {
      headquarters.close();
    }
    transport.close();
    workers.forEach(worker -> worker.history().flushEvents());
    scriptRecorder.flushEvents();
    history.close();
  }

  LoadWorker getFirstWorker() {
    return workers.getFirst();
  }

  SiteContext createContext(String site, String principal, ClientKind kind, LoadWorker worker) {
    return createContext(site, principal, kind, worker, Fleet.Node::site);
  }

  /** {@code tokenSite} returns the audience of the token that is sent to a node. */
  synchronized SiteContext createContext(
      String site,
      String principal,
      ClientKind kind,
      LoadWorker worker,
      Function<Fleet.Node, String> tokenSite) {
    List<Fleet.Node> nodes =
        kind == ClientKind.ROAMING ? fleet.getSiteNodes() : fleet.getNodes(site);
    var endpoints =
        nodes.stream()
            .map(
                node ->
                    transport.createEndpoint(
                        worker.loop(), node.url(), getToken(principal, tokenSite.apply(node))))
            .toList();
    return new SiteContext(site, principal, kind, nodes, endpoints, worker);
  }

  private String getToken(String principal, String site) {
    return bearerTokens.computeIfAbsent(
        List.of(principal, site), _ -> fleet.scannerTokens().apply(principal, site));
  }

  private boolean awaitProgress(
      List<SiteClient> awaited, String description, ToLongFunction<SiteClient.Progress> counter) {
    long lastCount = -1;
    long changeMicros = 0;
    long logMicros = WallClock.getMicros();
    while (true) {
      List<SiteClient.Progress> progress = awaited.stream().map(SiteClient::getProgress).toList();
      long count = progress.stream().mapToLong(counter).sum();
      long issuedCount = progress.stream().mapToLong(SiteClient.Progress::issuedCount).sum();
      if (count >= issuedCount && progress.stream().noneMatch(SiteClient.Progress::isBusy)) {
        return true;
      }
      long nowMicros = WallClock.getMicros();
      if (count != lastCount) {
        lastCount = count;
        changeMicros = nowMicros;
      } else if (nowMicros - changeMicros > PROGRESS_TIMEOUT_MICROS) {
        awaited.forEach(SiteClient::recordStalls);
        return false;
      }
      if (nowMicros - logMicros > PROGRESS_LOG_MICROS) {
        logMicros = nowMicros;
        ProgressLog.printMessage(count + " " + description + " for " + issuedCount + " writes");
      }
      sleepUntil(nowMicros + POLL_MICROS);
    }
  }

  private void throwIfFailed() {
    Throwable failure = firstFailure.get();
    if (failure instanceof LoadException) {
      throw new LoadException(String.valueOf(failure.getMessage()), failure);
    } else if (failure != null) {
      throw new IllegalStateException("a client failed", failure);
    }
  }
}
