package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replay.TentativeView;
import io.oxbow.service.Responders;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.node.SiteNode;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A view runs its whole tail with the catalog of its own committed prefix. */
final class CatalogReplayTest extends SessionTestBase {
  private static final String LEND =
      """
      {"name": "lend", "parameters": {"p": "partition"},
       "update": [{"put": {"partition": "p", "key": "'loan/1'", "value": {"version": "%d"}}}]}
      """;
  private static final String RULE =
      """
      {"name": "loan_rule", "rule": {"prefix": "loan/", "procedures": ["lend"]},
       "parameters": {}, "check": "false"}
      """;
  private static final Map<String, ?> REVOCATION =
      Map.of("principal", "ana", "all_pending_writes", true);

  @BeforeEach
  void startWithSmallReplaySteps() {
    SiteSettings settings =
        SettingsRecords.replaceComponents(SiteSettings.DEFAULTS, Map.of("siteReplaySteps", 1));
    cluster = ScriptedScanner.startCluster(settings, CommitSettings.DEFAULTS);
    scanner = new ScriptedScanner(cluster);
    scanner.caller = RunContext.createCaller("ana");
  }

  @Test
  void newVersionSubjectsAPendingCallToTheRecordRules() {
    registerProcedure(RULE);
    registerProcedure(LEND.formatted(1));
    blockUploads();
    scanner.logWrite(NODE_A, WriteRequest.createCall("s", 1, "lend", Map.of("p", PARTITION)));
    assertThat(scanner.readRecord(NODE_A, PARTITION, "loan/1")).isNotNull();

    registerProcedure(LEND.formatted(2));

    for (String node : SITE_NODES) {
      assertThat(scanner.readRecord(node, PARTITION, "loan/1")).isNull();
    }
  }

  @Test
  void revocationRollsBackThePendingWritesThatItRejects() {
    blockUploads();
    scanner.logWrite(NODE_A, createReceipt("s", 1, 5));

    commitAtHeadquarters("revoke", REVOCATION);

    for (String node : SITE_NODES) {
      assertThat(scanner.readRecord(node, PARTITION, "stock/A")).isNull();
    }
  }

  @Test
  void revocationOfAnotherPrincipalReplaysNoWrite() {
    blockUploads();
    for (int sequence = 1; sequence <= 20; sequence++) {
      scanner.logWrite(NODE_A, createReceipt("s", sequence, 1));
    }
    SiteNode node = (SiteNode) cluster.findService(NODE_A);
    long initialCount = node.readPublishedView().view().getCounters().replayCount();

    commitAtHeadquarters("revoke", Map.of("principal", "ben", "all_pending_writes", true));

    assertThat(readStock(NODE_A)).isEqualTo(20L);
    long replayCount = node.readPublishedView().view().getCounters().replayCount() - initialCount;
    assertThat(replayCount).isZero();
  }

  @Test
  void writeDuringTheRebaseIsPredictedWithThePublishedCatalog() {
    blockUploads();
    scanner.submitWrites(
        NODE_A,
        0,
        LongStream.rangeClosed(1, 20)
            .mapToObj(sequence -> createReceipt("s", sequence, 1))
            .toArray(WriteRequest[]::new));
    SiteNode node = (SiteNode) cluster.findService(NODE_A);
    TentativeView view = node.readPublishedView().view();
    WriteSubmission revocation =
        new WriteSubmission(WriteRequest.createCall("admin", 1, "revoke", REVOCATION));
    cluster
        .findService(findLeader())
        .submitWrites(
            NodePair.CONTEXT, List.of(revocation), 0, Responders.create((_, _) -> {}, _ -> {}));
    cluster.getSimulation().runUntil(view::isRebasing, 10_000);

    Outcome outcome =
        view.predict(node.readPublishedView().entries().getFirst().decodeFirstWrite()).getOutcome();

    assertThat(outcome).isEqualTo(Outcome.APPLIED);
  }

  private void registerProcedure(String definition) {
    commitAtHeadquarters(
        "register_procedure", Map.of("definition", Values.toJavaMap(Values.fromJson(definition))));
  }
}
