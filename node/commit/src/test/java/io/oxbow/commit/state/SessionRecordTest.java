package io.oxbow.commit.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.Write;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class SessionRecordTest {
  @Test
  void agreesWithAMapOfOutcomesUnderSkipsAndLateWrites() {
    Random random = new Random(1);
    Map<Long, Boolean> rejectedBySequence = new HashMap<>();
    SessionRecord record = SessionRecord.decode(null);
    for (int step = 0; step < 3000; step++) {
      long mark = record.getHighWaterMark();
      long sequence = random.nextInt(3) == 0 ? random.nextLong(1, mark + 2) : mark + 1;
      if (step % 50 == 0) {
        record.skipThrough(mark + random.nextInt(1, 9));
      } else if (rejectedBySequence.putIfAbsent(sequence, random.nextBoolean()) == null) {
        record.recordVerdict(sequence, 0, rejectedBySequence.get(sequence));
      }
      record = SessionRecord.decode(record.encode());
    }

    long mark = record.getHighWaterMark();
    for (long sequence = 1; sequence <= mark + 1; sequence++) {
      Boolean rejected = rejectedBySequence.get(sequence);
      assertThat(record.isDecided(sequence)).isEqualTo(rejected != null);
      assertThat(record.hasOutcome(sequence) ? Boolean.valueOf(record.isRejected(sequence)) : null)
          .isEqualTo(mark - sequence < Write.MAX_REQUIRES_DISTANCE ? rejected : null);
    }
  }

  @Test
  void closesTheLowestRangeBeyondTheLimit() {
    SessionRecord record = SessionRecord.decode(null);
    for (long range = 1; range <= OpenSequences.MAX_RANGE_COUNT + 1; range++) {
      record.recordVerdict(2 * range, 0, false);
    }

    assertThat(record.isDecided(1)).isTrue();
    assertThat(record.hasOutcome(1)).isFalse();
    assertThat(record.isDecided(3)).isFalse();
  }

  @Test
  void recordOfVersion1KeepsItsBytes() {
    byte[] stored = HexFormat.of().parseHex("0103020100000000000000040161");

    SessionRecord record = SessionRecord.decode(stored);

    assertThat(record.isRejected(2)).isTrue();
    assertThat(record.encode()).isEqualTo(stored);
  }
}
