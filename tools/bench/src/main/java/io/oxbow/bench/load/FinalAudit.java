package io.oxbow.bench.load;

import io.oxbow.api.VerdictsReply;
import io.oxbow.api.WriteReply;
import io.oxbow.bench.http.HttpReply;
import io.oxbow.bench.http.JsonObject;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.workload.LoadedRecords;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.checker.history.HistoryEvent.Extent;
import io.oxbow.checker.history.HistoryEvent.FailedRequest;
import io.oxbow.checker.history.HistoryEvent.MissingVerdict;
import io.oxbow.checker.history.HistoryEvent.Read;
import io.oxbow.checker.history.HistoryEvent.ReadRecord;
import io.oxbow.checker.history.HistoryEvent.SessionContext;
import io.oxbow.checker.history.RecordDigest;
import io.oxbow.client.http.HttpCodec;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Completes a history after the faults have ended: the remaining verdicts, every node's status once
 * it had time to converge, verdicts again from another node, and a digest of every replica.
 */
public final class FinalAudit {
  private static final long CONVERGENCE_TIMEOUT_MICROS = 120_000_000;
  private static final long REQUEST_TIMEOUT_MILLIS = 60_000;
  private static final int MAX_SCAN_ATTEMPTS = 10;
  private static final int MAX_PAGE_ATTEMPTS = 100;
  private static final int MAX_CONCURRENT_SCANS = 16;
  private static final int PAGE_LIMIT = 10_000;

  private final LoadDriver driver;
  private final FleetObserver observer;
  private final Semaphore scanPermits = new Semaphore(MAX_CONCURRENT_SCANS);

  private final Function<String, @Nullable LoadedRecords> loadedRecords;

  public FinalAudit(LoadDriver driver) {
    this(driver, _ -> null);
  }

  /** {@code loadedRecords} returns those that a partition started with, or null. */
  public FinalAudit(LoadDriver driver, Function<String, @Nullable LoadedRecords> loadedRecords) {
    this.loadedRecords = loadedRecords;
    this.driver = driver;
    this.observer = driver.getObserver();
  }

  /**
   * Stops the load and audits the sites {@code siteIndexes} and the commit group.
   *
   * @param refetchedCount how many of each session's last verdicts to fetch a second time
   */
  public void completeHistory(List<Integer> siteIndexes, long refetchedCount) {
    List<SiteClient> clients = driver.getClients();
    clients.forEach(SiteClient::stopForeground);
    driver.stopHeadquartersWrites();
    driver.beginPhase("audit");
    ProgressLog.printMessage("collecting verdicts");
    clients.forEach(client -> client.setVerdictsFollowed(true));
    boolean isComplete = driver.awaitAcknowledgements(clients) && driver.awaitVerdicts(clients);
    clients.forEach(client -> client.setVerdictsFollowed(false));

    ProgressLog.printMessage("comparing replicas");
    Map<Fleet.Node, Set<String>> partitionsByNode = listPartitions(siteIndexes);
    List<FleetObserver.Status> statuses = awaitConvergence(List.copyOf(partitionsByNode.keySet()));
    statuses.forEach(status -> driver.recordEvent(status.toEvent()));
    if (isComplete) {
      ParallelTasks.runAll(clients, client -> refetchVerdicts(client, refetchedCount));
    }
    ParallelTasks.runAll(
        statuses.stream()
            .filter(FleetObserver.Status::isReady)
            .map(FleetObserver.Status::node)
            .toList(),
        node ->
            ParallelTasks.runAll(
                partitionsByNode.getOrDefault(node, Set.of()),
                partition -> recordDigest(node, partition)));
  }

  /** Waits until no site node has a tentative write, or the tails stop shrinking. */
  public void awaitEmptyTails() {
    pollStatuses(observer.getFleet().getSiteNodes(), status -> status.tentativeCount() == 0);
  }

  private Map<Fleet.Node, Set<String>> listPartitions(List<Integer> siteIndexes) {
    Map<Fleet.Node, Set<String>> partitionsByNode = new LinkedHashMap<>();
    for (int siteIndex : siteIndexes) {
      String site = WorkloadShape.getSiteName(siteIndex);
      List<Fleet.Node> holders = new ArrayList<>(observer.getFleet().getNodes(site));
      holders.addAll(observer.getFleet().getCommitNodes());
      for (Fleet.Node node : holders) {
        Set<String> partitions = partitionsByNode.computeIfAbsent(node, _ -> new LinkedHashSet<>());
        partitions.addAll(
            List.of(WorkloadShape.getRegionName(siteIndex), WorkloadShape.GLOBAL_PARTITION));
        if (!observer.getFleet().getCommitNodes().contains(node)
            || loadedRecords.apply(site) == null
            || node.equals(chooseReferenceMember(site))) {
          partitions.add(site);
        }
      }
    }
    return partitionsByNode;
  }

  /**
   * Returns the member whose scan gives the partition's goods. Only that member's copy of a loaded
   * partition is scanned, since a scan of the whole store at each would outlast the run.
   */
  private Fleet.Node chooseReferenceMember(String partition) {
    List<Fleet.Node> members = observer.getFleet().getCommitNodes();
    return loadedRecords.apply(partition) == null
        ? members.getFirst()
        : members.get(Math.floorMod(partition.hashCode(), members.size()));
  }

  /**
   * The last CSN is known only when the whole fleet has drained, other processes' sites included.
   */
  private List<FleetObserver.Status> awaitConvergence(List<Fleet.Node> nodes) {
    awaitEmptyTails();
    long commitCsn = observer.fetchCommitCsn();
    return pollStatuses(
        nodes,
        status -> status.isReady() && status.tentativeCount() == 0 && status.csn() >= commitCsn);
  }

  /**
   * Polls until all nodes satisfy {@code condition}, or their tails have long stopped shrinking.
   */
  private List<FleetObserver.Status> pollStatuses(
      List<Fleet.Node> nodes, Predicate<FleetObserver.Status> condition) {
    long lowestTentativeCount = Long.MAX_VALUE;
    long deadlineMicros = 0;
    while (true) {
      List<FleetObserver.Status> statuses = observer.fetchStatuses(nodes);
      long tentativeCount = statuses.stream().mapToLong(FleetObserver.Status::tentativeCount).sum();
      if (tentativeCount < lowestTentativeCount) {
        lowestTentativeCount = tentativeCount;
        deadlineMicros = WallClock.getMicros() + CONVERGENCE_TIMEOUT_MICROS;
      }
      if (statuses.stream().allMatch(condition) || WallClock.getMicros() > deadlineMicros) {
        return statuses;
      }
      driver.sleepSeconds(0.5);
    }
  }

  private void refetchVerdicts(SiteClient client, long refetchedCount) {
    int nodeIndex = 0;
    for (Map.Entry<String, Long> session : client.getAcknowledgedSequences().entrySet()) {
      nodeIndex = (nodeIndex + 1) % client.getNodes().size();
      long sequence = Math.max(0, session.getValue() - refetchedCount);
      while (sequence < session.getValue()) {
        HttpReply reply = fetchVerdictPage(client, nodeIndex, session.getKey(), sequence);
        VerdictsReply decoded = reply.toResponse(VerdictsReply.class).value();
        List<WriteReply> page = decoded == null ? List.of() : decoded.verdicts();
        if (page.isEmpty() || page.getLast().sequence() != sequence + page.size()) {
          String node = client.getNodes().get(nodeIndex).name();
          driver.recordEvent(
              new MissingVerdict(node, session.getKey(), sequence + 1, reply.describeOutcome()));
          break;
        }
        page.forEach(verdict -> driver.recordEvent(ApiMessages.toVerdict(verdict, false)));
        sequence += page.size();
      }
    }
  }

  /**
   * Records a request that gets no response, and repeats it on a new connection. Each idle
   * connection to a machine that was replaced fails on its next use, which says nothing about the
   * node's verdicts.
   */
  private HttpReply fetchVerdictPage(
      SiteClient client, int nodeIndex, String session, long afterSequence) {
    String node = client.getNodes().get(nodeIndex).name();
    String path = HttpCodec.createVerdictsCall(session, afterSequence).target();
    long deadlineMicros = WallClock.getMicros() + REQUEST_TIMEOUT_MILLIS * 1_000;
    for (int attempt = 1; ; attempt++) {
      HttpReply reply = client.fetchPath(nodeIndex, path, REQUEST_TIMEOUT_MILLIS);
      if (reply.hasResponse()) {
        return reply;
      }
      ProgressLog.printMessage("GET " + path + " at " + node + " failed: " + reply.failure());
      driver.recordEvent(new FailedRequest(node, path, reply.failure()));
      if (attempt == MAX_PAGE_ATTEMPTS || WallClock.getMicros() >= deadlineMicros) {
        return reply;
      }
      client.closeIdleConnections(nodeIndex);
    }
  }

  private void recordDigest(Fleet.Node node, String partition) {
    scanPermits.acquireUninterruptibly();
    try {
      for (int attempt = 0; attempt < MAX_SCAN_ATTEMPTS; attempt++) {
        if (tryRecordDigest(node, partition)) {
          return;
        }
        driver.sleepSeconds(0.5);
      }
      throw new LoadException(node.name() + " gives no consistent scan of " + partition);
    } finally {
      scanPermits.release();
    }
  }

  /**
   * Returns false if a page fails, or if a record changed during the scan. One node's pages of a
   * partition that started empty are recorded in full, so that a difference from the model is
   * reported with its key.
   */
  private boolean tryRecordDigest(Fleet.Node node, String partition) {
    LoadedRecords loaded = loadedRecords.apply(partition);
    boolean isReference = node.equals(chooseReferenceMember(partition));
    ReplicaSummary summary = new ReplicaSummary(loaded, isReference);
    long firstCsn = -1;
    String after = "";
    do {
      String path = "/v1/records/" + partition + "?view=committed&limit=" + PAGE_LIMIT;
      String cursor = URLEncoder.encode(after, StandardCharsets.UTF_8);
      HttpReply reply =
          observer.fetchPath(
              node, after.isEmpty() ? path : path + "&after=" + cursor, REQUEST_TIMEOUT_MILLIS);
      JsonObject page = reply.parseBody();
      long csn = page.getInteger("csn");
      List<ReadRecord> records =
          page.getObjects("records").stream().map(ApiMessages::toRecord).toList();
      firstCsn = firstCsn < 0 ? csn : firstCsn;
      if (!reply.isSuccess()
          || records.stream().mapToLong(ReadRecord::version).max().orElse(0) > firstCsn) {
        return false;
      }
      records.forEach(record -> summary.addRecord(record.key(), record.value()));
      if (isReference && loaded == null) {
        List<ReadRecord> modelled =
            records.stream().filter(record -> !RecordDigest.isOpaqueRecord(record.key())).toList();
        driver.recordEvent(
            new Read(
                node.name(),
                false,
                partition,
                "",
                Extent.PAGE,
                csn,
                modelled,
                SessionContext.NONE));
      }
      after = page.getText("next");
    } while (!after.isEmpty());
    summary.createEvents(node.name(), partition, firstCsn).forEach(driver::recordEvent);
    return true;
  }
}
