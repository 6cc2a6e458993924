package io.oxbow.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ReadAheadTest {
  @Test
  void producerFailureFollowsAllEarlierItems() {
    List<Integer> expected = IntStream.range(0, 10_000).boxed().toList();
    List<Integer> consumed = new ArrayList<>();
    ReadAhead.Producer<Integer> producer =
        sink -> {
          expected.forEach(sink);
          throw new IOException("read failed");
        };
    assertThatThrownBy(() -> ReadAhead.transferItems(producer, _ -> 1000, consumed::add))
        .isInstanceOf(IOException.class)
        .hasMessage("read failed");
    assertThat(consumed).isEqualTo(expected);
  }

  @Test
  void consumerFailureEndsProducer() throws InterruptedException {
    CountDownLatch ended = new CountDownLatch(1);
    ReadAhead.Producer<Integer> producer =
        sink -> {
          try {
            IntStream.generate(() -> 1).boxed().forEach(sink);
          } finally {
            ended.countDown();
          }
        };
    ReadAhead.ItemHandler<Integer> consumer =
        _ -> {
          throw new IOException("write failed");
        };
    assertThatThrownBy(() -> ReadAhead.transferItems(producer, _ -> 1000, consumer))
        .hasMessage("write failed");
    ended.await();
  }
}
