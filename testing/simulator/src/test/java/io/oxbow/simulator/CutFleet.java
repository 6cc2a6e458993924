package io.oxbow.simulator;

import static io.oxbow.simulator.NodePair.COMMIT_NODE;
import static io.oxbow.simulator.NodePair.CONTEXT;
import static io.oxbow.simulator.NodePair.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitNode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.revert.RevertCommands;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.freight.FreightPack;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.ExceptionScan;
import io.oxbow.service.CallerVerifier;
import io.oxbow.service.ConflictPolicy;
import io.oxbow.service.NodeService;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Responder;
import io.oxbow.service.Responders;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.node.SiteNode;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One commit node and three sites of one node each, with default settings. A site holds its own
 * partition and the transit partition. Each method returns once the connected sites have drained
 * and caught up, so callbacks run in commit order.
 */
final class CutFleet implements AutoCloseable {
  static final String TRANSIT = "transit";

  /** Its partition has no owner. The other sites own theirs. */
  static final String SHARED_SITE = "c";

  static final List<String> SITES = List.of("a", "b", SHARED_SITE);

  private static final long HEAL_DELAY_MILLIS = 1000;
  private static final String SESSION = "scanner";
  private static final List<String> MEMBERS = List.of(COMMIT_NODE);

  /** They are left out, since the plan of each revert replays the registrations. */
  private static final Pattern DOCK_PROCEDURE = Pattern.compile("dock|book");

  private static final WriteRequest INDEX_REQUEST = compileIndexRequest();

  /** A site's write with its verdict, and with its entries in all sites' exception lists. */
  record Commit(WriteStatus verdict, List<ExceptionRecord> exceptions) {
    boolean isSuccess() {
      return !verdict.isRejected();
    }

    List<Map<String, Object>> listCauses() {
      return exceptions.stream()
          .flatMap(exception -> exception.causes().stream())
          .map(Values::toJavaMap)
          .toList();
    }

    /** Returns the outcome or the rejection's code, and the codes of all causes. */
    @Override
    public String toString() {
      return (isSuccess() ? verdict.outcome() : Values.toJavaMap(verdict.detail()).get("code"))
          + " "
          + listCauses().stream().map(cause -> cause.get("code")).toList();
    }
  }

  private record Pending(WriteRequest request, boolean wasGranted, Consumer<Commit> onVerdict) {}

  private final Simulation simulation;
  private final CommitNode commitNode;
  private final Map<String, SiteNode> nodesBySite = new LinkedHashMap<>();
  private final Map<String, List<Pending>> pendingBySite = new HashMap<>();
  private final Map<String, Long> sequencesBySite = new HashMap<>();
  private final Set<String> cutSites = new HashSet<>();
  private boolean hasStartedCalls;

  CutFleet(long seed) {
    simulation = new Simulation(seed);
    SimulatedNode member = simulation.addNode(COMMIT_NODE, Catalog.HEADQUARTERS);
    CommitNode.createGroup(member.getDisk(), MEMBERS, 1);
    commitNode =
        new CommitNode(
            member.start(),
            member.getDisk(),
            COMMIT_NODE,
            () -> MEMBERS,
            SimulatedCluster.limitCache(CommitSettings.DEFAULTS),
            CallerVerifier.TRUSTING);
    simulation.runUntil(
        () -> commitNode.getStatus().ready() && commitNode.getStatus().leader(), TIMEOUT_MILLIS);
    List<WriteRequest> setup = new ArrayList<>();
    for (int index = 0; index < FreightPack.PROCEDURE_NAMES.size(); index++) {
      if (!DOCK_PROCEDURE.matcher(FreightPack.PROCEDURE_NAMES.get(index)).find()) {
        WriteRequest request = FreightPack.getRegistrationRequests().get(index);
        setup.add(
            createCall(Catalog.HEADQUARTERS, "register_procedure", Values.toJavaMap(request.args()))
                .withProgram(request.program()));
      }
    }
    setup.add(INDEX_REQUEST);
    SITES.forEach(site -> setup.add(createSiteRequest(site)));
    assertThat(submitRequests(commitNode, setup)).noneMatch(WriteStatus::isRejected);
    SITES.forEach(this::startSite);
    waitUntilSettled();
  }

  void cutSite(String site) {
    cutSites.add(site);
    simulation.getNetwork().cut(site, COMMIT_NODE);
  }

  void healSite(String site) {
    cutSites.remove(site);
    simulation.getNetwork().heal(site, COMMIT_NODE);
    waitUntilSettled();
  }

  boolean isCut(String site) {
    return cutSites.contains(site);
  }

  /**
   * Returns the worker's answer. If that is yes, {@code onVerdict} gets the verdict later, and a
   * rejection must be listed. Otherwise the worker does something else, so the write must be
   * rejected.
   */
  boolean submitCall(
      String site, String procedure, Map<String, ?> arguments, Consumer<Commit> onVerdict) {
    WriteRequest request = createCall(site, procedure, arguments);
    WriteStatus answer = submitRequests(nodesBySite.get(site), List.of(request)).getFirst();
    assertThat(answer.outcome()).as("the answer to %s", procedure).isNotEqualTo(Outcome.DEFERRED);
    boolean isGranted = answer.outcome() != Outcome.CONFLICT;
    pendingBySite.get(site).add(new Pending(request, isGranted, onVerdict));
    waitUntilSettled();
    return isGranted;
  }

  WriteStatus commitAtHeadquarters(String procedure, Map<String, ?> arguments) {
    WriteRequest request = createCall(Catalog.HEADQUARTERS, procedure, arguments);
    WriteStatus verdict = submitRequests(commitNode, List.of(request)).getFirst();
    waitUntilSettled();
    return verdict;
  }

  /** Returns at once, so that the calls are concurrent with the next request. */
  void startAtHeadquarters(
      String procedure, List<Map<String, ?>> arguments, Consumer<List<WriteResult>> onVerdicts) {
    List<WriteSubmission> submissions =
        arguments.stream()
            .map(each -> new WriteSubmission(createCall(Catalog.HEADQUARTERS, procedure, each)))
            .toList();
    hasStartedCalls = true;
    commitNode.submitWrites(
        CONTEXT,
        submissions,
        0,
        Responders.create(
            (results, _) -> {
              hasStartedCalls = false;
              onVerdicts.accept(results);
            },
            refusal -> {
              throw new AssertionError(refusal);
            }));
  }

  /**
   * Plans the revert of {@code selection}, runs {@code meanwhile}, and applies the plan. A site
   * whose seal the revert awaits is healed. Returns whether this run has reverted a write.
   */
  boolean revertWrites(Map<String, ?> selection, Runnable meanwhile) {
    Map<String, Object> plan =
        sendRequest(
            responder ->
                commitNode.runAdminCommand(
                    RevertCommands.PLAN_COMMAND, addOrigin(selection), responder));
    meanwhile.run();
    List<String> awaitedSites =
        listWrites(plan)
            .filter(write -> write.containsKey("awaited_seals"))
            .flatMap(write -> ((List<?>) write.get("awaited_seals")).stream())
            .map(String.class::cast)
            .filter(this::isCut)
            .toList();
    for (String site : awaitedSites) {
      cutSites.remove(site);
      simulation.schedule(HEAL_DELAY_MILLIS, () -> simulation.getNetwork().heal(site, COMMIT_NODE));
    }
    Map<String, ?> arguments = Map.of("plan_id", plan.get("plan_id"), "wait_ms", TIMEOUT_MILLIS);
    Map<String, Object> report =
        sendRequest(
            responder ->
                commitNode.runAdminCommand(
                    RevertCommands.APPLY_COMMAND, addOrigin(arguments), responder));
    // The revert may have ended before the heal.
    simulation.runFor(awaitedSites.isEmpty() ? 0 : HEAL_DELAY_MILLIS);
    waitUntilSettled();
    return listWrites(report).anyMatch(write -> write.get("status").equals("reverted"));
  }

  /** Returns the committed record, or an empty map. */
  Map<String, Object> readCommitted(String partition, String key) {
    return readRecord(commitNode, RecordKey.of(partition, key), ReadView.COMMITTED);
  }

  /** Returns the record of its own partition that {@code site} sees, or an empty map. */
  Map<String, Object> readAtSite(String site, String key) {
    return readRecord(nodesBySite.get(site), RecordKey.of(site, key), ReadView.TENTATIVE);
  }

  @Override
  public void close() {
    nodesBySite.values().forEach(SiteNode::close);
    commitNode.close();
  }

  private void startSite(String site) {
    SimulatedNode node = simulation.addNode(site, site);
    SiteIdentity identity = new SiteIdentity(site, site, List.of(), () -> MEMBERS);
    SiteNode service = new SiteNode(node.start(), node.getDisk(), identity, SiteSettings.DEFAULTS);
    nodesBySite.put(site, service);
    pendingBySite.put(site, new ArrayList<>());
    simulation.runUntil(() -> service.getStatus().ready(), TIMEOUT_MILLIS);
  }

  private void waitUntilSettled() {
    simulation.runUntil(() -> !hasStartedCalls, TIMEOUT_MILLIS);
    List<String> connectedSites = SITES.stream().filter(site -> !isCut(site)).toList();
    for (long startMillis = simulation.getNowMillis();
        !connectedSites.stream().allMatch(this::isCurrent); ) {
      assertThat(simulation.getNowMillis() - startMillis).isLessThan(TIMEOUT_MILLIS);
      simulation.runFor(50);
    }
    for (String site : connectedSites) {
      pendingBySite.put(site, new ArrayList<>()).forEach(pending -> deliverVerdict(site, pending));
    }
  }

  private boolean isCurrent(String site) {
    var status = nodesBySite.get(site).getStatus();
    return status.tentativeCount() == 0 && status.csn() >= commitNode.getStatus().csn();
  }

  private void deliverVerdict(String site, Pending pending) {
    WriteRequest request = pending.request();
    WriteStatus verdict =
        sendRequest(
            responder ->
                nodesBySite
                    .get(site)
                    .getWrite(CONTEXT, request.session(), request.sequence(), 0, responder));
    assertThat(verdict.isTentative()).isFalse();
    Commit commit = new Commit(verdict, listExceptions(verdict.csn()));
    if (!pending.wasGranted()) {
      assertThat(commit.isSuccess())
          .as("%s took effect, although its worker was told no", request.procedure())
          .isFalse();
      return;
    }
    if (!commit.isSuccess()) {
      assertThat(commit.exceptions())
          .as("exceptions of the rejected %s", request.procedure())
          .isNotEmpty();
    }
    pending.onVerdict().accept(commit);
  }

  private List<ExceptionRecord> listExceptions(long csn) {
    List<ExceptionRecord> exceptions = new ArrayList<>();
    ExceptionScan scan =
        new ExceptionScan(
            SITES,
            csn - 1,
            listed ->
                listed.decodeRecord().verdict().csn() == csn
                    && exceptions.add(listed.decodeRecord()));
    this.<ExceptionScan>sendRequest(
        responder -> commitNode.scanExceptions(CONTEXT.token(), scan, responder));
    return exceptions;
  }

  /** Submits as an HTTP client does that sends each write once, and names no conflict policy. */
  private List<WriteStatus> submitRequests(NodeService node, List<WriteRequest> requests) {
    List<WriteSubmission> submissions =
        requests.stream()
            .map(request -> new WriteSubmission(request).withAttempt(WriteSubmission.Attempt.FIRST))
            .map(submission -> submission.withConflictPolicy(ConflictPolicy.parse(null)))
            .toList();
    List<WriteResult> results =
        sendRequest(responder -> node.submitWrites(CONTEXT, submissions, 0, responder));
    assertThat(results).hasOnlyElementsOfType(WriteStatus.class);
    return results.stream().map(WriteStatus.class::cast).toList();
  }

  private WriteRequest createCall(String site, String procedure, Map<String, ?> arguments) {
    return WriteRequest.createCall(
        SESSION + "-" + site, sequencesBySite.merge(site, 1L, Long::sum), procedure, arguments);
  }

  private WriteRequest createSiteRequest(String site) {
    List<String> partitions = List.of(site, TRANSIT);
    return createCall(
        Catalog.HEADQUARTERS,
        "put_site",
        Map.of(
            "site", site,
            "nodes", List.of(site),
            "subscriptions", partitions,
            "writable_partitions", partitions,
            "owned_partitions", site.equals(SHARED_SITE) ? List.of() : List.of(site)));
  }

  private Map<String, Object> readRecord(NodeService node, RecordKey key, ReadView view) {
    RecordResult record = sendRequest(responder -> node.getRecord(CONTEXT, key, view, responder));
    return record.value() == null ? Map.of() : Values.toJavaMap(record.value());
  }

  private <T> T sendRequest(Consumer<Responder<T>> request) {
    return NodePair.sendRequest(simulation, request);
  }

  private static Stream<Map<?, ?>> listWrites(Map<String, Object> report) {
    return ((List<?>) report.get("writes")).stream().map(write -> (Map<?, ?>) write);
  }

  private static Map<String, Object> addOrigin(Map<String, ?> arguments) {
    Map<String, Object> complete = new HashMap<>(arguments);
    complete.put(
        RevertCommands.ORIGIN_ARGUMENT, new RevertCommands.Origin(Administrator.CALLER, null));
    return complete;
  }

  private static WriteRequest compileIndexRequest() {
    Map<String, ?> index =
        Map.of("name", "lots", "prefix", "pallet/", "fields", List.of("value.attributes.lot"));
    try {
      return WriteValidator.compile(WriteRequest.createCall("setup", 1, "register_index", index));
    } catch (WriteRefusedException e) {
      throw new AssertionError(e);
    }
  }
}
