package io.oxbow.replication.compression;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class ZstdCodecTest {
  @Test
  void anyCodecReadsWhatTheCodecForSmallInputsWrote() {
    ZstdCodec codec = new ZstdCodec(3);
    byte[] input = "pallet/1 pallet/2 ".repeat(30).getBytes(StandardCharsets.UTF_8);
    byte[] compressed = new byte[input.length];

    int byteCount =
        codec
            .selectCodec(input.length)
            .compressBytes(input, input.length, compressed, 0, compressed.length);

    assertThat(byteCount).isLessThan(input.length / 2);
    assertThat(codec.countIdleContexts()).isZero();
    assertThat(codec.decompressExactly(compressed, 0, byteCount, input.length)).isEqualTo(input);
    assertThat(codec.selectCodec(1 << 16)).isSameAs(codec);
  }

  @Test
  void successiveThreadsShareOnePairOfContexts() throws InterruptedException {
    ZstdCodec codec = new ZstdCodec(1);
    byte[] input = {1, 2, 3};
    byte[] compressed = new byte[100];
    for (int index = 0; index < 20; index++) {
      byte[] output = new byte[input.length];
      Runnable roundTrip =
          () -> {
            int byteCount = codec.compressBytes(input, input.length, compressed, 0, 100);
            codec.decompressBytes(compressed, 0, byteCount, output);
          };
      Thread.ofPlatform().start(roundTrip).join();
      assertThat(output).isEqualTo(input);
    }
    assertThat(codec.countIdleContexts()).isEqualTo(2);
  }
}
