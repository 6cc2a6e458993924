package io.oxbow.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.RecordLayout;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.value.FieldNames;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.service.DetachedScan;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.ScanRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class DetachedScanTest {
  private static final byte[] VALUE = Values.fromJava(Map.of("text", "x".repeat(500_000)));

  private int copiedRowCount;

  @Test
  void copiesAboutOnePageOfLargeTentativeRecords() {
    StateView state = new FixedStateView(List.of());
    ScanRequest request = new ScanRequest("global", "document/", null, 10_000, ReadView.TENTATIVE);

    DetachedScan scan =
        DetachedScan.create(
            state,
            request,
            _ -> IntStream.range(0, 9_000).mapToObj(this::copyRow).iterator(),
            _ -> null);

    assertThat(copiedRowCount).isLessThan(20);
    RecordPage page = scan.readPage(state);
    assertThat(page.records()).hasSize(9);
    assertThat(page.next()).isEqualTo("document/0008");
  }

  /** The heads repeat the fields' names, and the bodies keep a removed field. */
  @Test
  void pageOfRowsThatExceedTwiceTheirRecordsHasACursor() {
    String prefix = "cold_room_temperature_was_in_range_at_sensor_";
    FieldNames usedNames = new FieldNames(Stream.of(prefix + "0"));
    Map<String, Object> fields = new HashMap<>();
    for (char letter = 'a'; letter <= 'z'; letter++) {
      fields.put(prefix + letter, true);
    }
    byte[] record = Values.fromJava(fields);
    fields.put("note", "n".repeat(290));
    byte[] body = Values.fromJava(fields);
    byte[] head = new RecordLayout(record, usedNames).createHeadForBody(body);
    assertThat(head.length + body.length).isGreaterThan(2 * record.length);
    StateView state = new FixedStateView(List.of());
    ScanRequest request = new ScanRequest("global", "document/", null, 10_000, ReadView.TENTATIVE);

    RecordPage page =
        DetachedScan.create(
                state,
                request,
                _ -> IntStream.range(0, 9_000).mapToObj(index -> createRow(index, head)).iterator(),
                key -> SplitRecords.isBodyKey(key) ? new Effect(key, 0, body) : null)
            .readPage(state);

    assertThat(page.records()).hasSizeBetween(3_000, 4_000);
    assertThat(page.next()).isEqualTo(page.records().getLast().key().getKey());
  }

  private Effect copyRow(int index) {
    copiedRowCount++;
    return createRow(index, VALUE);
  }

  private static Effect createRow(int index, byte[] value) {
    return new Effect(RecordKey.of("global", "document/%04d".formatted(index)), 0, value);
  }
}
