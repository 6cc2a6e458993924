package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.ScanRequest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class UnknownPartitionTest extends SessionTestBase {
  private static final String NAME = "archive";

  @Test
  void partitionOfNoSiteIsAnErrorUntilAnImportCreatesIt() {
    startCluster(CommitSettings.DEFAULTS);
    Map<String, ?> receipt = Map.of("partition", NAME, "sku", "A", "quantity", 1);
    assertThat(
            Recorder.getDetail(
                scanner.decideWrite(
                    COMMIT_NODE, WriteRequest.createCall("s", 1, "receive_stock", receipt))))
        .containsEntry("details", Map.of("field", "partition"));
    for (String node : List.of(COMMIT_NODE, NODE_A)) {
      assertThat(listReadRefusals(node)).extracting(Refusal::field).containsOnly("partition");
    }

    commitAtHeadquarters(
        "put_records",
        Map.of(
            "partition", NAME, "records", Map.of("k", Map.of()), "allow_unknown_partition", true));

    assertThat(
            scanner
                .decideWrite(COMMIT_NODE, WriteRequest.createCall("s", 2, "receive_stock", receipt))
                .isRejected())
        .isFalse();
    assertThat(listReadRefusals(COMMIT_NODE)).containsOnlyNulls();
  }

  private List<Refusal> listReadRefusals(String node) {
    RecordKey key = RecordKey.of(NAME, "absent");
    ScanRequest scan = new ScanRequest(NAME, "absent", null, 1, ReadView.LATEST);
    return Arrays.asList(
        scanner
            .<RecordResult>sendRequest(
                node,
                (service, responder) ->
                    service.getRecord(scanner.getContext(), key, ReadView.LATEST, responder))
            .refusal(),
        scanner
            .<RecordPage>sendRequest(
                node,
                (service, responder) -> service.scanRecords(scanner.getContext(), scan, responder))
            .refusal());
  }
}
