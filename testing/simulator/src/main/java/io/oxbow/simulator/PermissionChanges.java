package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.service.NodeService;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RequestContext;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves replica sets to new partitions, closes procedure versions and revokes principals, while
 * probe writes go on using the old permissions. It checks that a node refuses what it knows to be
 * forbidden, that whatever it acknowledged runs, that exactly the writes which run after a change
 * are listed, and that every replica set ends sealed.
 */
final class PermissionChanges implements Participant {
  /** Each probe also writes a record here, whose version is the probe's CSN. */
  static final String PROBE_PARTITION = "probes";

  private static final long MEAN_CHANGE_INTERVAL_MILLIS = 3000;
  private static final long MEAN_PROBE_INTERVAL_MILLIS = 100;
  private static final RequestContext ADMIN_CONTEXT =
      new RequestContext(Administrator.CALLER, SessionToken.EMPTY);

  /** A zone, a version or a principal. Each is granted once and removed at most once. */
  private static final class Permission {
    final int number;
    long removalCsn = Long.MAX_VALUE;

    Permission(int number) {
      this.number = number;
    }
  }

  /**
   * An acknowledged write.
   *
   * @param appliedCsn the node's CSN when the request reached it
   */
  private record Probe(
      String id, String site, List<Permission> permissions, long appliedCsn, int copyCount) {
    long getCutoffCsn() {
      return permissions.stream().mapToLong(each -> each.removalCsn).min().orElseThrow();
    }
  }

  private final RunContext run;
  private final Administrator administrator;
  private final Map<String, List<Permission>> zonesBySet = new TreeMap<>();
  private final List<Permission> versions = new ArrayList<>();
  private final List<Permission> principals = new ArrayList<>(List.of(new Permission(1)));
  private final List<Probe> probes = new ArrayList<>();
  private int sentCount;
  private int unansweredCount;
  private boolean isStopped;

  PermissionChanges(RunContext run, Administrator administrator) {
    this.run = run;
    this.administrator = administrator;
    registerNextVersion();
    SimulatedCluster.SITES.stream()
        .map(run.cluster()::getReplicaSet)
        .distinct()
        .forEach(this::moveReplicaSet);
    scheduleRepeatedly(MEAN_CHANGE_INTERVAL_MILLIS, this::drawChange);
    scheduleRepeatedly(MEAN_PROBE_INTERVAL_MILLIS, this::sendProbe);
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public boolean isFinished() {
    return unansweredCount == 0 && listUnsealedSites().isEmpty();
  }

  @Override
  public void checkFinalState() {
    SimulatedCluster.SITES.forEach(this::checkSite);
  }

  @Override
  public String toString() {
    return "seals of " + listUnsealedSites();
  }

  private void scheduleRepeatedly(long meanIntervalMillis, Runnable action) {
    run.scheduleTask(
        run.getRandom().nextLong(2 * meanIntervalMillis),
        () -> {
          if (!isStopped) {
            action.run();
            scheduleRepeatedly(meanIntervalMillis, action);
          }
        });
  }

  private void drawChange() {
    switch (run.getRandom().nextInt(3)) {
      case 0 -> moveReplicaSet(run.cluster().getReplicaSet(run.drawSite()));
      case 1 -> registerNextVersion();
      default -> {
        String principal = getPrincipalName(principals.getLast());
        administrator.submitCall(
            "revoke",
            Map.of("principal", principal, "all_pending_writes", false),
            replaceLast(principals, "revocations"));
      }
    }
  }

  private void moveReplicaSet(String replicaSet) {
    List<Permission> zones = zonesBySet.computeIfAbsent(replicaSet, _ -> new ArrayList<>());
    LongConsumer onCommitted = replaceLast(zones, "topology_changes");
    List<String> partitions = List.of(PROBE_PARTITION, getZoneName(zones.getLast()));
    administrator.setExtraPartitions(replicaSet, partitions, onCommitted);
  }

  private void registerNextVersion() {
    LongConsumer onCommitted = replaceLast(versions, "version_closings");
    String definition =
        """
      {"name": "probe", "parameters": {"zone": "partition", "id": "name"},
       "update": [{"put": {"partition": "zone", "key": "id", "value": {}}},
                  {"put": {"partition": "'%s'", "key": "id", "value": {}}}, {"result": %d}]}
      """
            .formatted(PROBE_PARTITION, versions.size());
    administrator.submitCall(
        "register_procedure",
        Map.of("definition", Values.toJavaMap(Values.fromJson(definition))),
        onCommitted);
  }

  /** Adds the next permission, and returns the callback for the CSN that removes the last one. */
  private LongConsumer replaceLast(List<Permission> permissions, String counterName) {
    Permission previous = permissions.isEmpty() ? null : permissions.getLast();
    permissions.add(new Permission(permissions.size() + 1));
    return csn -> {
      if (previous != null) {
        previous.removalCsn = csn;
        run.recorder().incrementCount(counterName);
        run.trace().accept(counterName + ": number " + previous.number + " ends at CSN " + csn);
      }
    };
  }

  private void sendProbe() {
    String site = run.drawSite();
    String id = "permission-probe-" + sentCount++;
    Permission zone =
        drawRecent(zonesBySet.getOrDefault(run.cluster().getReplicaSet(site), List.of()));
    Permission version = drawRecent(versions);
    Permission principal = drawRecent(principals);
    WriteRequest request =
        WriteRequest.createCall(id, 1, "probe", Map.of("zone", getZoneName(zone), "id", id))
            .withVersion(version.number);
    RequestContext context =
        new RequestContext(
            RunContext.createCaller(getPrincipalName(principal)), SessionToken.EMPTY);
    long[] appliedCsn = {0};
    unansweredCount++;
    run.cluster()
        .<List<WriteResult>>sendRequest(
            run.drawSiteNode(site),
            WriteApi.TIMEOUT_MILLIS,
            (service, responder) -> {
              appliedCsn[0] = service.getStatus().csn();
              service.submitWrites(context, List.of(new WriteSubmission(request)), 0, responder);
            },
            answer -> {
              unansweredCount--;
              List<WriteResult> results = answer.value();
              if (results != null && results.getFirst() instanceof WriteStatus status) {
                int copyCount = status.singleDisk() ? 1 : 2;
                probes.add(
                    new Probe(
                        id, site, List.of(zone, version, principal), appliedCsn[0], copyCount));
              }
            });
  }

  private Permission drawRecent(List<Permission> permissions) {
    return run.drawElement(
        permissions.subList(Math.max(0, permissions.size() - 2), permissions.size()));
  }

  private void checkSite(String site) {
    String node = run.drawSiteNode(site);
    ScanRequest scan =
        new ScanRequest(PROBE_PARTITION, "", null, sentCount + 1, ReadView.COMMITTED);
    run.cluster()
        .<RecordPage>sendRequest(
            node,
            WriteApi.TIMEOUT_MILLIS,
            (service, responder) -> service.scanRecords(ADMIN_CONTEXT, scan, responder),
            page ->
                run.cluster()
                    .<List<ExceptionRecord>>sendRequest(
                        node,
                        WriteApi.TIMEOUT_MILLIS,
                        (service, responder) ->
                            service.listExceptions(ADMIN_CONTEXT, 0, Integer.MAX_VALUE, responder),
                        exceptions -> checkProbes(site, page.value(), exceptions.value())));
  }

  private void checkProbes(
      String site, @Nullable RecordPage page, @Nullable List<ExceptionRecord> exceptions) {
    if (page == null || exceptions == null) {
      run.scheduleTask(MEAN_PROBE_INTERVAL_MILLIS, () -> checkSite(site));
      return;
    }
    Map<String, Long> csnsById = new HashMap<>();
    page.records().forEach(record -> csnsById.put(record.key().getKey(), record.version()));
    Map<String, ExceptionRecord> exceptionsById = new HashMap<>();
    exceptions.forEach(each -> exceptionsById.put(each.write().getSessionKey().getSession(), each));
    for (Probe probe : probes) {
      if (probe.site().equals(site)) {
        checkProbe(probe, csnsById.get(probe.id()), exceptionsById.get(probe.id()));
      }
    }
  }

  private void checkProbe(Probe probe, @Nullable Long csn, @Nullable ExceptionRecord exception) {
    long lostDiskCount = run.recorder().getLostDiskCount(run.cluster().getReplicaSet(probe.site()));
    if (probe.appliedCsn() >= probe.getCutoffCsn()) {
      reportViolation(Check.SERIAL_EXECUTION, probe, "was not refused");
    } else if (exception != null && exception.verdict().outcome() == Outcome.CONFLICT) {
      // A node whose disk was rolled back can accept a write after its set was sealed.
      if (lostDiskCount == 0) {
        reportViolation(Check.ACKNOWLEDGED_WRITE_SURVIVES, probe, "was rejected");
      }
    } else if (csn == null) {
      if (lostDiskCount < probe.copyCount()) {
        reportViolation(Check.ACKNOWLEDGED_WRITE_SURVIVES, probe, "had no effect");
      }
    } else if ((csn > probe.getCutoffCsn()) != (exception != null)) {
      String listing = exception == null ? "is not listed" : "is listed";
      reportViolation(Check.EXACTLY_ONE_VERDICT, probe, "ran at CSN " + csn + " and " + listing);
    } else if (exception != null) {
      run.recorder().incrementCount("writes_run_after_cutoff");
    }
  }

  private void reportViolation(Check check, Probe probe, String problem) {
    run.recorder()
        .addViolation(
            check,
            "%s, which %s acknowledged at CSN %d with a permission that ends at CSN %d, %s"
                .formatted(
                    probe.id(), probe.site(), probe.appliedCsn(), probe.getCutoffCsn(), problem));
  }

  private List<?> listUnsealedSites() {
    NodeService member = run.cluster().findService(run.cluster().getMemberNames().getFirst());
    return member != null && member.getStatus().details().get("sites") instanceof List<?> sites
        ? sites.stream().filter(site -> ((Map<?, ?>) site).containsKey("pending_seal")).toList()
        : SimulatedCluster.SITES;
  }

  private static String getZoneName(Permission zone) {
    return "zone-" + zone.number;
  }

  private static String getPrincipalName(Permission principal) {
    return "device-" + principal.number;
  }
}
