package io.oxbow.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class DeltasTest {
  @Test
  void oneSpliceAndAFewChangedBytesGiveASmallDelta() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      byte[] base = createRandomBytes(random, random.nextInt(256, 3000));
      int prefixLength = random.nextInt(base.length + 1);
      int suffixLength = random.nextInt(base.length - prefixLength + 1);
      byte[] value =
          createRandomBytes(random, prefixLength + 1 + random.nextInt(40) + suffixLength);
      System.arraycopy(base, 0, value, 0, prefixLength);
      System.arraycopy(
          base, base.length - suffixLength, value, value.length - suffixLength, suffixLength);
      random.ints(3, 0, value.length).forEach(index -> value[index]++);

      assertThat(Deltas.applyDelta(base, Deltas.computeDelta(base, value, 128))).isEqualTo(value);
      assertThat(Deltas.computeDelta(base, createRandomBytes(random, 256), 128)).isNull();
    }
  }

  private static byte[] createRandomBytes(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
