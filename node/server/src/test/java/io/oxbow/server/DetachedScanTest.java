package io.oxbow.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.service.DetachedScan;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.ScanRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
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

  private Effect copyRow(int index) {
    copiedRowCount++;
    return new Effect(RecordKey.of("global", "document/%04d".formatted(index)), 0, VALUE);
  }
}
