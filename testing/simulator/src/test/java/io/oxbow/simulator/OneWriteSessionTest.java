package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitNode;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.OneWriteSessions;
import io.oxbow.service.ReadView;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.SiteSettings;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The sessions 1 to 20 of a series have committed at a site, 21 was rejected, and all expired. */
final class OneWriteSessionTest {
  private static final String OTHER_NODE = OTHER_SITE + "-a";

  private final RecoveryCluster fleet =
      new RecoveryCluster(
          1,
          SiteSettings.DEFAULTS,
          SettingsRecords.replaceComponents(
              RecoveryCluster.COMMIT_SETTINGS,
              Map.of("retention", new RetentionSettings(3000, 3000, 3000, 3000, 100, 8))),
          SITE,
          OTHER_SITE);

  @BeforeEach
  void expireSessions() {
    fleet.startSite(SITE);
    fleet.startSite(OTHER_SITE);
    for (int number = 1; number <= 20; number++) {
      fleet.commitWrite(NODE_A, createReceipt(formatId(number), 1, 1));
    }
    WriteRequest rejected = RecoveryTestBase.createReservation(formatId(21), 1, 1000);
    assertThat(fleet.submitWrite(NODE_A, rejected, 20_000).isRejected()).isTrue();
    assertThat(countRecords()).isGreaterThanOrEqualTo(63);
    fleet.waitUntil(() -> countRecords() == 2);
    fleet.simulation.runFor(1000);
  }

  @Test
  void resendTakesNoEffect() {
    WriteRequest resend = createReceipt(formatId(7), 1, 1);

    for (String node : List.of(NODE_B, "hq-1")) {
      List<WriteResult> results =
          fleet.sendRequest(
              node,
              (service, responder) ->
                  service.submitWrites(
                      NodePair.CONTEXT, List.of(new WriteSubmission(resend)), 0, responder));
      assertThat(((Refusal) results.getFirst()).code()).isEqualTo(ErrorCode.EXPIRED);
    }
    fleet.submitWrite(OTHER_NODE, resend, 0);
    fleet.simulation.runFor(20_000);

    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(20);
    assertThat(fleet.readStock(OTHER_NODE, ReadView.TENTATIVE)).isEqualTo(20);
    assertThat(countRecords()).isEqualTo(3);
  }

  @Test
  void namedSessionLeavesTwoRecordsOnceItsVerdictsHaveExpired() {
    for (int number = 1; number <= 20; number++) {
      fleet.commitWrite(NODE_A, createReceipt("opening-" + number, 1, 1));
    }
    fleet.simulation.runFor(60_000);

    assertThat(countRecords("opening-")).isEqualTo(2 * 20);
  }

  @Test
  void earlierIdThatArrivesLateRuns() {
    fleet.commitWrite(NODE_A, createReceipt(formatId(0), 1, 5));

    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(25);
  }

  @Test
  void clientContinuesAnExpiredSessionWhoseOutcomeIsKept() {
    fleet.commitWrite(NODE_A, createReceipt(formatId(7), 2, 1).withRequires(List.of(1L)));
    WriteStatus dependent =
        fleet.submitWrite(
            "hq-1", createReceipt(formatId(21), 2, 1).withRequires(List.of(1L)), 20_000);

    assertThat(Values.toJavaMap(dependent.detail())).containsEntry("code", "dependency_rejected");
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(21);
  }

  private static String formatId(long number) {
    return OneWriteSessions.formatId(new byte[OneWriteSessions.SERIES_BYTES], number);
  }

  /** Counts the records whose keys name the series. */
  private long countRecords() {
    return countRecords("once-");
  }

  private long countRecords(String sessionPrefix) {
    return ((CommitNode) fleet.cluster.findService("hq-1"))
        .readState(
            view ->
                Stream.of(
                        "_sessions",
                        "global",
                        Catalog.getSetPartition(SITE),
                        Catalog.getSetPartition(OTHER_SITE))
                    .flatMap(
                        partition -> view.scan(RecordKey.of(partition, ""), null, 10_000).stream())
                    .map(
                        record ->
                            new String(record.key().getEncoded(), StandardCharsets.ISO_8859_1))
                    .filter(key -> key.contains(sessionPrefix))
                    .count());
  }
}
