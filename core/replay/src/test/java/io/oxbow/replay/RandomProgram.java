package io.oxbow.replay;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SplittableRandom;

/**
 * A runner whose keys, effects and outcome are a hash of the write's sequence and of the values
 * read so far. There are few distinct values, so a replay often restores an earlier state.
 *
 * @param keyCount how many keys there are; low-numbered ones are hot
 * @param valueCount how many distinct values there are
 */
record RandomProgram(long seed, int keyCount, int valueCount) implements WriteRunner {
  private static final Caller CALLER = new Caller("tester", "id", Role.ADMIN, Caller.ANY_SITE);

  static Write createWrite(long sequence) {
    return createWrite(sequence, Map.of("padding", "p".repeat(sequence % 53 == 0 ? 20_000 : 1)));
  }

  static Write createWrite(long sequence, Map<String, ?> args) {
    return Write.create(WriteRequest.createCall("s", sequence, "test", args), CALLER, "site", 0);
  }

  RecordKey chooseKey(SplittableRandom random) {
    int index = random.nextInt(1 + random.nextInt(keyCount));
    return RecordKey.of(
        "p" + index % 3, "k" + index + "-".repeat(index % 7 == 6 ? 500 : index % 9));
  }

  /** Returns a value, or null for a deletion. */
  byte[] chooseValue(SplittableRandom random) {
    int index = random.nextInt(valueCount + 1);
    // Odd seeds have large values that resemble one another, and so are stored as deltas.
    String padding = "0123456789".repeat(seed % 2 == 0 || index == 1 ? 0 : 15);
    return index == 0
        ? null
        : Values.fromJava(padding + "v".repeat(index == 5 ? 17_000 : index) + padding);
  }

  @Override
  public Execution run(Write write, RecordReader reader) {
    SplittableRandom fixed = new SplittableRandom(seed * 1_000_003 + write.getSequence());
    long state = fixed.nextLong();
    SequencedMap<RecordKey, byte[]> effects = new LinkedHashMap<>();
    int operationCount = fixed.nextInt(40) == 0 ? 40 : fixed.nextInt(5);
    for (int index = 0; index < operationCount; index++) {
      SplittableRandom dependent = new SplittableRandom(state + index);
      SplittableRandom independent = fixed.split();
      RecordKey key = chooseKey(fixed.nextInt(4) == 0 ? dependent : independent);
      // Range reads multiply the replays, so only histories with few keys have them.
      if (keyCount <= 64 && seed % 4 != 0 && fixed.nextInt(operationCount + 2) == 0) {
        String prefix = key.getKey().substring(0, fixed.nextInt(3));
        List<RecordKey> found =
            reader.listKeys(
                RecordKey.of(key.getPartition(), prefix),
                RecordKey.of(key.getPartition(), prefix + "~"),
                1 + fixed.nextInt(3));
        state = state * 31 + found.hashCode();
        key = found.isEmpty() ? key : found.getFirst();
      }
      int kind = fixed.nextInt(4);
      if (kind != 0) {
        state = state * 31 + Arrays.hashCode(reader.read(key));
      }
      if (kind <= 1) {
        effects.put(
            key, chooseValue(fixed.nextBoolean() ? new SplittableRandom(state) : fixed.split()));
      }
    }
    SplittableRandom dependent = new SplittableRandom(state);
    return switch (dependent.nextInt(12)) {
      case 0 -> Execution.DEFERRED;
      case 1, 2 -> Execution.createConflict(Values.fromJava((long) dependent.nextInt(2)));
      case 3, 4 -> Execution.createSuccess(Outcome.MERGED, chooseValue(dependent), effects);
      default -> Execution.createSuccess(Outcome.APPLIED, null, effects);
    };
  }
}
