package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.engine.builtin.ExceptionProcedures;
import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionScan;
import io.oxbow.runtime.Channel;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Resolutions are replicated state: tentative at a cut site, ordered at headquarters, expired. */
final class ResolvedExceptionsTest extends SessionTestBase {
  private static final String SITE = "site-001";
  private static final long RETENTION_MILLIS = 20_000;

  private List<Long> csns = List.of();

  @Test
  void cutSiteShowsItsResolutionsAndTheFirstToCommitStays() {
    createExceptions(CommitSettings.DEFAULTS);
    isolateNodes(SITE_NODES);
    scanner.logWrite(NODE_A, createResolution("local", "site", csns.get(0), csns.get(1)));
    scanner.decideWrite(COMMIT_NODE, createResolution("remote", "hq", csns.get(0)));
    cluster.getSimulation().runFor(1000);

    assertThat(listStates(NODE_B)).containsExactly("site tentative", "site tentative", "open");
    assertThat(listStates(COMMIT_NODE)).containsExactly("hq", "open", "open");

    healNetwork();
    assertThat(listStates(NODE_B)).containsExactly("hq", "site", "open");
    assertThat(listStates(COMMIT_NODE)).containsExactly("hq", "site", "open");
  }

  @Test
  void checkThatGuardsARetryLosesToAnEarlierResolution() {
    createExceptions(CommitSettings.DEFAULTS);
    isolateNodes(SITE_NODES);
    WriteRequest check =
        WriteRequest.createCall(
            "retry", 1, ExceptionProcedures.CHECK_OPEN, Map.of("csn", csns.get(0)));
    assertThat(scanner.logWrite(NODE_A, check).outcome()).isEqualTo(Outcome.APPLIED);
    scanner.decideWrite(COMMIT_NODE, createResolution("remote", "hq", csns.get(0)));
    healNetwork();

    assertThat(getCode(scanner.awaitVerdict(NODE_A, check).detail()))
        .isEqualTo("exception_not_open");
  }

  @Test
  void retryLocksItsExceptionUntilItEnds() {
    createExceptions(CommitSettings.DEFAULTS);

    assertThat(decideRetryStep("first", 1, ExceptionProcedures.CHECK_OPEN).isRejected()).isFalse();
    decideRetryStep("second", 1, ExceptionProcedures.END_RETRY);
    assertThat(getCode(decideRetryStep("second", 2, ExceptionProcedures.CHECK_OPEN).detail()))
        .isEqualTo("retry_running");
    assertThat(listStates(NODE_A)).containsExactly("open", "open", "open");
    decideRetryStep("first", 2, ExceptionProcedures.END_RETRY);
    assertThat(decideRetryStep("second", 3, ExceptionProcedures.CHECK_OPEN).isRejected()).isFalse();
  }

  @Test
  void predictionFollowsTheReleaseOfALock() {
    createExceptions(CommitSettings.DEFAULTS);
    decideRetryStep("first", 1, ExceptionProcedures.CHECK_OPEN);
    cluster.getSimulation().getNetwork().interceptMessages(Channel.UPLOAD, (_, _) -> {});
    WriteRequest check = createRetryStep("second", 1, ExceptionProcedures.CHECK_OPEN);
    assertThat(scanner.logWrite(NODE_A, check).outcome()).isEqualTo(Outcome.CONFLICT);

    scanner.decideWrite(
        cluster.getMemberNames().stream()
            .filter(name -> cluster.findService(name).getStatus().leader())
            .findFirst()
            .orElseThrow(),
        WriteRequest.createCall(
            "admin",
            1,
            ExceptionProcedures.END_RETRY,
            Map.of("replica_set", SITE, "csn", csns.get(0), "retry_session", "first")));
    cluster.getSimulation().runFor(1000);

    WriteStatus status = (WriteStatus) scanner.lookUpWrite(NODE_A, check, 0);
    assertThat(status.isTentative()).isTrue();
    assertThat(status.outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void onlyExceptionsThatStayResolvedExpire() {
    RetentionSettings retention =
        new RetentionSettings(600_000, 600_000, RETENTION_MILLIS, 600_000, 200, 2);
    createExceptions(
        SettingsRecords.replaceComponents(CommitSettings.DEFAULTS, Map.of("retention", retention)));
    scanner.decideWrite(NODE_A, createResolution("local", "site", csns.get(0), csns.get(2)));
    cluster.getSimulation().runFor(RETENTION_MILLIS / 2);
    assertThat(listStates(NODE_A)).containsExactly("site", "open", "site");
    scanner.decideWrite(
        NODE_A,
        WriteRequest.createCall(
            "undo", 1, ExceptionProcedures.REOPEN, Map.of("csns", List.of(csns.get(0)))));

    cluster.getSimulation().runFor(4 * RETENTION_MILLIS);

    assertThat(listStates(NODE_A)).containsExactly("open", "open");
    assertThat(listStates(COMMIT_NODE)).containsExactly("open", "open");
  }

  @Test
  void entryThatAppearsBeforeTheListedOnesIsListed() {
    startCluster(CommitSettings.DEFAULTS);
    scanner.decideWrite(NODE_A, createPallet("setup", 1, PARTITION));
    cluster.getSimulation().runFor(1000);
    isolateNodes(List.of(NODE_C));
    scanner.decideWrite(NODE_A, createMove("setup", 2, "L1", "L2"));
    WriteRequest repeated = createMove("repeated", 1, "L1", "L3");
    assertThat(scanner.decideWrite(NODE_A, repeated).isRejected()).isTrue();
    cluster.<List<WriteResult>>sendRequest(
        NODE_C,
        NodePair.TIMEOUT_MILLIS,
        (service, responder) ->
            service.submitWrites(
                NodePair.CONTEXT, List.of(new WriteSubmission(repeated)), 0, responder),
        _ -> {});
    isolateNodes(SITE_NODES);
    scanner.logWrite(NODE_A, createMove("mover", 1, "L2", "L2"));
    scanner.decideWrite(COMMIT_NODE, createMove("setup", 3, "L2", "L4"));
    cluster.getSimulation().getNetwork().healAll();
    cluster.getSimulation().getNetwork().isolate(List.of(NODE_C));
    cluster.getSimulation().runFor(10_000);
    assertThat(listStates(NODE_A)).hasSize(1);

    healNetwork();

    assertThat(listStates(COMMIT_NODE)).hasSize(2);
    assertThat(listStates(NODE_A)).hasSize(2);
  }

  private void createExceptions(CommitSettings settings) {
    startCluster(settings);
    scanner.decideWrite(NODE_A, createPallet("setup", 1, PARTITION));
    isolateNodes(SITE_NODES);
    for (int sequence = 1; sequence <= 3; sequence++) {
      scanner.logWrite(NODE_A, createMove("mover", sequence, "L1", "L1"));
    }
    scanner.decideWrite(COMMIT_NODE, createMove("setup", 2, "L1", "L2"));
    healNetwork();
    csns = scanner.listExceptions(NODE_A).stream().map(each -> each.verdict().csn()).toList();
    assertThat(csns).hasSize(3);
  }

  private WriteStatus decideRetryStep(String session, long sequence, String procedure) {
    return scanner.decideWrite(NODE_A, createRetryStep(session, sequence, procedure));
  }

  private WriteRequest createRetryStep(String session, long sequence, String procedure) {
    Map<String, ?> args = Map.of("csn", csns.get(0), "retry_session", session);
    return WriteRequest.createCall(session, sequence, procedure, args);
  }

  private static WriteRequest createResolution(String session, String note, Long... resolvedCsns) {
    return WriteRequest.createCall(
        session,
        1,
        ExceptionProcedures.RESOLVE,
        Map.of("replica_set", SITE, "note", note, "csns", List.of(resolvedCsns)));
  }

  /** Returns each entry's note, or "open". */
  private List<String> listStates(String node) {
    List<String> states = new ArrayList<>();
    ExceptionScan scan =
        new ExceptionScan(
            List.of(SITE),
            0,
            listed -> {
              ExceptionResolution resolution = listed.resolution();
              return states.add(
                  (resolution == null ? "open" : resolution.note())
                      + (listed.isTentative() ? " tentative" : ""));
            });
    scanner.<ExceptionScan>requestValue(
        node, (service, responder) -> service.scanExceptions(SessionToken.EMPTY, scan, responder));
    return states;
  }
}
