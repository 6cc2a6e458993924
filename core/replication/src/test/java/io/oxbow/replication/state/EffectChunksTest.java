package io.oxbow.replication.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.runtime.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

final class EffectChunksTest {
  @Test
  void decodesWhatAReusedBuilderEncoded() {
    EffectChunks.Builder builder = new EffectChunks.Builder("région");
    for (int count : new int[] {0, 1, 5, 2000, 3}) {
      List<Effect> effects = createEffects(count);
      effects.forEach(builder::add);
      assertThat(EffectChunks.decode(builder.build())).isEqualTo(effects);
    }
  }

  @Test
  void compressesLargeChunks() {
    List<Effect> effects = createEffects(2000);
    assertThat(EffectChunks.encode(effects).length)
        .isLessThan(effects.stream().mapToInt(Effect::getSizeBytes).sum() / 2);
  }

  @Test
  void decodesAValueThatCompressesBeyondTheDecodersRatio() {
    List<Effect> effects = List.of(new Effect(RecordKey.of("p", "k"), 1, new byte[512 << 10]));
    assertThat(EffectChunks.decode(EffectChunks.encode(effects))).isEqualTo(effects);
  }

  @Test
  void detectsEveryBitFlipAndTruncation() {
    byte[] chunk = EffectChunks.encode(createEffects(30));
    for (int bit = 0; bit < chunk.length * 8; bit++) {
      byte[] flipped = chunk.clone();
      flipped[bit / 8] = (byte) (flipped[bit / 8] ^ (1 << (bit % 8)));
      assertMalformed(flipped);
      assertMalformed(Arrays.copyOf(chunk, bit / 8));
    }
  }

  @Test
  void refusesASizeThatItsInputCannotJustify() {
    assertMalformed(appendChecksum(new byte[] {1, 1, 'p', -1, -1, -1, 0x3f, 0, 0, 0}));
  }

  @Test
  void refusesAKeyOfAnotherPartition() {
    EffectChunks.Builder builder = new EffectChunks.Builder("p");
    assertThatThrownBy(() -> builder.add(new Effect(RecordKey.of("pp", "k"), 1, null)))
        .isInstanceOf(IllegalArgumentException.class);
  }

  /** The checksum is appended to the input, or no mutation would get past it. */
  @MethodSource("listSeedInputs")
  @FuzzTest(maxDuration = "30s")
  void fuzzDecoder(byte[] content) {
    List<Effect> effects;
    try {
      effects = EffectChunks.decode(appendChecksum(content == null ? new byte[0] : content));
    } catch (MalformedDataException expected) {
      return;
    }
    for (Effect effect : effects) {
      assertThat(effect.version()).isNotNegative();
      assertThat(effect.key().getPartitionLength()).isPositive();
    }
  }

  static Stream<byte[]> listSeedInputs() {
    return Stream.of(3, 100)
        .map(count -> EffectChunks.encode(createEffects(count)))
        .map(chunk -> Arrays.copyOf(chunk, chunk.length - Integer.BYTES));
  }

  private static void assertMalformed(byte[] chunk) {
    assertThatThrownBy(() -> EffectChunks.decode(chunk)).isInstanceOf(MalformedDataException.class);
  }

  private static byte[] appendChecksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return ByteBuffer.allocate(content.length + Integer.BYTES)
        .put(content)
        .putInt((int) checksum.getValue())
        .array();
  }

  private static List<Effect> createEffects(int count) {
    SplittableRandom random = new SplittableRandom(count);
    List<Effect> effects = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      effects.add(
          new Effect(
              RecordKey.of("région", "stock/" + random.nextInt(1000)),
              random.nextLong(1L << 40),
              random.nextInt(4) == 0 ? null : new byte[random.nextInt(60)]));
    }
    return effects;
  }
}
