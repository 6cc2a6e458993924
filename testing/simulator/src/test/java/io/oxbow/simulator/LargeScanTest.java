package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A page that a site reads on its worker must equal the small pages that it reads on its loop. */
final class LargeScanTest extends FreightFleetTestBase {
  private final Random random = new Random(1);

  @ParameterizedTest
  @EnumSource(names = {"TENTATIVE", "COMMITTED"})
  void largePagesEqualSmallPagesUnderTentativeChanges(ReadView view) {
    submitCall(
        "hq-1", "register_index", "'name':'by_zone','prefix':'item/','fields':['value.zone']");
    putRecords("hq-1", 600);
    runFor(5000);
    cutSite();
    putRecords(NODE_A, 300);
    putRecords(NODE_A, 100);

    for (String index : new String[] {null, "by_zone"}) {
      List<String> expected = scanAllPages(view, index, 50);
      assertThat(expected).hasSizeGreaterThan(300);
      assertThat(scanAllPages(view, index, 150)).isEqualTo(expected);
      assertThat(scanAllPages(view, index, 10_000)).isEqualTo(expected);
    }
  }

  @Test
  void statusOfASessionWithLargeResultsEndsAtItsByteLimit() {
    submitCall(
        "hq-1",
        "register_procedure",
        "'definition':{'name':'echo','parameters':{'text':'string'},'update':[{'result':'text'}]}");
    cutSite();
    for (int sequence = 1; sequence <= 100; sequence++) {
      Map<String, ?> arguments = Map.of("text", "x".repeat(60_000));
      fleet.submitWrite(NODE_A, WriteRequest.createCall("labels", sequence, "echo", arguments), 0);
    }

    SessionStatus status =
        fleet.sendRequest(
            NODE_A,
            (service, responder) -> service.getSession(NodePair.CONTEXT, "labels", responder));

    assertThat(status.pendingCount()).isEqualTo(100);
    assertThat(status.pending().size()).isEqualTo(Math.ceilDiv(4 << 20, 60_000));
    assertThat(status.pending().getFirst().sequence()).isOne();
  }

  /** Deletes some records, and gives some a body. */
  private void putRecords(String node, int count) {
    Map<String, Object> records = new HashMap<>();
    for (int index = 0; index < count; index++) {
      String text = String.valueOf(random.nextInt(3)).repeat(random.nextInt(4) == 0 ? 3000 : 1);
      records.put(
          "item/" + random.nextInt(800),
          random.nextInt(8) == 0 ? null : Map.of("zone", random.nextInt(2), "text", text));
    }
    assertThat(
            submitCall(node, "put_records", Map.of("partition", "global", "records", records))
                .outcome())
        .isEqualTo(Outcome.APPLIED);
  }

  private List<String> scanAllPages(ReadView view, String index, int limit) {
    List<String> records = new ArrayList<>();
    String after = null;
    do {
      ScanRequest request =
          new ScanRequest("global", index == null ? "item/" : "[]", after, limit, view, index);
      RecordPage page =
          fleet.sendRequest(
              NODE_A,
              (service, responder) -> service.scanRecords(NodePair.CONTEXT, request, responder));
      after = page.next();
      assertThat(after == null || page.records().size() == limit).isTrue();
      for (RecordResult record : page.records()) {
        records.add(
            List.of(
                    record.key(),
                    record.version(),
                    record.tentative(),
                    Values.toJavaMap(record.value()))
                .toString());
      }
    } while (after != null);
    return records;
  }
}
