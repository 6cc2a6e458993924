package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.builtin.GapConfirmation;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.freight.FreightPack;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.service.CallerVerifier;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A simulated commit group with the freight pack, and the sites that a test adds. */
final class TestGroup {
  static final long HISTORY_ID = 0x51;
  static final long TIMEOUT_MILLIS = 120_000;
  static final List<String> MEMBERS = List.of("hq-1", "hq-2", "hq-3", "hq-4", "hq-5");
  static final Caller ADMIN = new Caller("admin", "admin-key", Role.ADMIN, Caller.ANY_SITE);
  static final Caller SCANNER = new Caller("ana", "ana-key", Role.SCANNER, Caller.ANY_SITE);

  final Simulation simulation;
  private final TestSettings settings;
  private final Map<String, CommitNode> nodes = new LinkedHashMap<>();
  private String adminSession = "setup";
  private long adminSequence;

  /** A response or a refusal. */
  record Reply<T>(T value, SessionToken token, Refusal refusal) {}

  TestGroup(long seed, TestSettings settings) {
    simulation = new Simulation(seed);
    this.settings = settings;
    for (String name : MEMBERS) {
      CommitNode.createGroup(simulation.addNode(name, "hq").getDisk(), MEMBERS, HISTORY_ID);
      startMember(name);
    }
    waitUntilReady();
    List<WriteResult> results;
    do {
      results = submit("hq-1", ADMIN, FreightPack.getRegistrationRequests()).value();
    } while (results.getLast() instanceof Refusal refusal && refusal.code().isRetrySafe());
    for (WriteResult result : results) {
      assertThat(((WriteStatus) result).outcome()).isEqualTo(Outcome.APPLIED);
    }
    // A member refuses a call to a procedure whose registration it has not executed yet.
    waitUntilReady();
  }

  void startMember(String name) {
    SimulatedNode node = simulation.getNode(name);
    CommitSettings drawn = settings.drawSettings(simulation.getRandom());
    nodes.put(
        name,
        new CommitNode(
            node.start(), node.getDisk(), name, () -> MEMBERS, drawn, CallerVerifier.TRUSTING));
  }

  CommitNode getMember(String name) {
    return nodes.get(name);
  }

  List<String> listRunningMembers() {
    return MEMBERS.stream().filter(name -> simulation.getNode(name).isRunning()).toList();
  }

  String getLeader() {
    return listRunningMembers().stream()
        .filter(name -> nodes.get(name).getStatus().leader())
        .findFirst()
        .orElse(null);
  }

  /** Waits until the running members are ready, have a leader, and stand at one CSN. */
  void waitUntilReady() {
    waitUntil(
        () ->
            getLeader() != null
                && listRunningMembers().stream()
                    .allMatch(name -> nodes.get(name).getStatus().ready())
                && listRunningMembers().stream()
                        .map(name -> nodes.get(name).getStatus().csn())
                        .distinct()
                        .count()
                    == 1);
  }

  void waitUntil(BooleanSupplier condition) {
    long deadlineMillis = simulation.getNowMillis() + TIMEOUT_MILLIS;
    while (!condition.getAsBoolean()) {
      assertThat(simulation.getNowMillis())
          .as("time of seed %d", simulation.getSeed())
          .isLessThan(deadlineMillis);
      simulation.runFor(10);
    }
  }

  /** Registers a site that holds its own partition and {@code global}, and starts its node. */
  ScriptedSite addSite(String name) {
    putSite(name, List.of(name, "global"));
    waitUntilReady();
    return new ScriptedSite(this, name);
  }

  void putSite(String name, List<String> partitions) {
    runAdminWrite(
        "put_site",
        Map.of("site", name, "subscriptions", partitions, "writable_partitions", partitions));
  }

  /** Starts a new session, since a restore may have lost the end of the previous one. */
  void confirmGap() {
    adminSession = "setup-" + simulation.getNowMillis();
    adminSequence = 0;
    runAdminWrite(GapConfirmation.PROCEDURE, Map.of("wait_seconds", 0));
    waitUntil(
        () ->
            MEMBERS.stream()
                .noneMatch(
                    name -> getMember(name).getCatalog().getRestores().awaitsAuthorization()));
  }

  WriteStatus runAdminWrite(String procedure, Map<String, ?> args) {
    WriteRequest request = WriteRequest.createCall(adminSession, ++adminSequence, procedure, args);
    WriteStatus status = (WriteStatus) submit("hq-2", ADMIN, List.of(request)).value().getFirst();
    assertThat(status.outcome()).isEqualTo(Outcome.APPLIED);
    return status;
  }

  Reply<List<WriteResult>> submit(String member, Caller caller, List<WriteRequest> requests) {
    List<WriteSubmission> submissions = requests.stream().map(WriteSubmission::new).toList();
    RequestContext context = new RequestContext(caller, SessionToken.EMPTY);
    return call(responder -> nodes.get(member).submitWrites(context, submissions, 0, responder));
  }

  /** Makes a request, and runs the simulation until it is answered. */
  <T> Reply<T> call(Consumer<Responder<T>> request) {
    List<Reply<T>> replies = new ArrayList<>();
    request.accept(
        new Responder<>() {
          @Override
          public void respond(T value, SessionToken token) {
            replies.add(new Reply<>(value, token, null));
          }

          @Override
          public void refuse(Refusal refusal) {
            replies.add(new Reply<>(null, null, refusal));
          }
        });
    simulation.runUntil(() -> !replies.isEmpty(), TIMEOUT_MILLIS);
    return replies.getFirst();
  }

  /** Returns the live records of {@code partition} at {@code member}. */
  List<Effect> listRecords(String member, String partition) {
    return nodes
        .get(member)
        .readState(
            view -> {
              List<Effect> records = new ArrayList<>();
              try (StateCursor cursor =
                  view.openCursor(
                      KeyRange.ofPartition(partition), StateCursor.Direction.ASCENDING)) {
                for (Effect record; (record = cursor.readNextLive()) != null; ) {
                  records.add(record);
                }
              }
              return records;
            });
  }
}
