package io.oxbow.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ChunkColumnsTest {
  private final Random random = new Random(1);

  @Test
  void recordsKeepTheirBytesAndTheChunkItsSizeClass() {
    for (int effectCount : new int[] {500, 8000}) {
      List<Effect> effects = IntStream.range(0, effectCount).mapToObj(_ -> createRecord()).toList();
      byte[] plain = EffectChunks.encode(effects);
      byte[] chunk = ChunkColumns.compressChunk(plain);
      assertThat(EffectChunks.decode(chunk)).isEqualTo(effects);
      assertThat(chunk.length).isLessThan(plain.length);
      assertThat(EffectChunks.isFull(chunk)).isEqualTo(effectCount == 8000);
      assertThat(EffectChunks.readPartition(ByteString.copyFrom(chunk))).isEqualTo("p");
    }
  }

  @Test
  void verdictRunsKeepTheirBytes() {
    SetRecords set = new SetRecords("site");
    List<Effect> effects = new ArrayList<>();
    for (int session = 0; session < 30; session++) {
      VerdictRun.Builder run = new VerdictRun.Builder(1, 1000);
      // A run without verdicts has expired.
      for (long sequence = 1; sequence <= 5L * session; sequence++) {
        run.addVerdict(createVerdict(sequence));
      }
      RecordKey key = set.createVerdictRunKey(SessionKey.of("ana", "s" + session), 5L * session);
      effects.add(new Effect(key, session, session == 1 ? null : run.build()));
      effects.add(new Effect(set.createOriginKey(session), session, SetRecords.encodeTimestamp(9)));
    }
    byte[] plain = EffectChunks.encode(effects);
    byte[] chunk = ChunkColumns.compressChunk(plain);
    assertThat(EffectChunks.decode(chunk)).isEqualTo(effects);
    assertThat(chunk.length).isLessThan(plain.length);
  }

  @Test
  void chunkThatWouldGrowIsUnchanged() {
    byte[] plain = EffectChunks.encode(List.of(createRecord()));
    assertThat(ChunkColumns.compressChunk(plain)).isEqualTo(plain);
  }

  /** Most are maps. The others are deletions, bodies, empty keys and bytes that are no value. */
  private Effect createRecord() {
    RecordKey key = RecordKey.of("p", "pallet/" + random.nextLong(1L << 50));
    byte[] noise = new byte[random.nextInt(20)];
    random.nextBytes(noise);
    long version = random.nextInt(10_000);
    return switch (random.nextInt(50)) {
      case 0 -> new Effect(key, version, null);
      case 1 -> new Effect(key, version, noise);
      case 2 -> new Effect(SplitRecords.getBodyKey(key), version, noise);
      case 3 -> new Effect(RecordKey.of("p", random.nextBoolean() ? "" : "a/"), version, noise);
      default -> new Effect(key, version, createValue());
    };
  }

  private Verdict createVerdict(long sequence) {
    return new Verdict(
        sequence,
        30 * sequence + random.nextInt(30),
        Outcome.APPLIED,
        random.nextInt(20) == 0 ? null : createValue(),
        random.nextLong(),
        List.of("p"),
        random.nextInt(20) == 0
            ? new ResultChange(Outcome.MERGED, createValue())
            : ResultChange.NONE);
  }

  private byte[] createValue() {
    return Values.fromJava(
        Map.of("location", "L" + random.nextInt(1000, 9999), "quantity", random.nextInt(100)));
  }
}
