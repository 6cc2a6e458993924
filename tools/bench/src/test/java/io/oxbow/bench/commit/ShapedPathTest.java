package io.oxbow.bench.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ShapedPathTest {
  @Test
  void addsDelayAndTransmitTimeAndSharesBandwidthBetweenFlows() {
    ShapedPath path = new ShapedPath();
    path.setUplink(new UplinkShape(Duration.ofMillis(50), 20_000_000));
    List<String> arrivals = new ArrayList<>();
    ShapedPath.Flow feed = path.new Flow();
    feed.sendMessage(2_500_000, 0, () -> arrivals.add("frame"));
    feed.sendMessage(10, 0, () -> arrivals.add("heartbeat"));
    path.new Flow().sendMessage(10, 0, () -> arrivals.add("credit"));

    path.deliverMessages(24_000_000);
    assertThat(arrivals).isEmpty();
    path.deliverMessages(33_000_000);
    assertThat(arrivals).containsExactly("credit");
    assertThat(feed.getPartialBytes()).isBetween(80_000L, 100_000L);
    path.deliverMessages(1_025_000_000);
    assertThat(arrivals).containsExactly("credit");
    path.deliverMessages(1_028_000_000);
    assertThat(arrivals).containsExactly("credit", "frame", "heartbeat");
    assertThat(feed.getQueuedBytes()).isZero();
  }
}
