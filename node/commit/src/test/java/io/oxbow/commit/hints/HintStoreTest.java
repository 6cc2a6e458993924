package io.oxbow.commit.hints;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.oxbow.commit.hints.HintStore.HeldHint;
import io.oxbow.replication.wire.Hint;
import io.oxbow.runtime.Metrics;
import io.oxbow.testkit.SimulatedDisk;
import java.util.Random;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class HintStoreTest {
  /**
   * As for a full block. The entries of much smaller hints would fill the memory before the file.
   */
  private static final int HINT_BYTES = 50_000;

  private static final int CAPACITY = 20;
  private static final long MAX_BYTES = (CAPACITY + 1L) * HINT_BYTES;

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private long lastLogIndex;

  @Test
  void aMemberThatLagsByMoreThanItsMemoryHoldsGetsEveryHint() {
    HintStore store = createStore(Runnable::run);

    assertThat(countHintsTakenWithLag(store, 5 * CAPACITY, 400)).isEqualTo(400);
    assertThat(store.getSizeBytes()).isZero();
  }

  @Test
  void theFileStartsEmptyOnceTheMemberHasCaughtUp() {
    HintStore store = createStore(Runnable::run);

    // Together they exceed the limit of the file.
    for (int round = 0; round < 3; round++) {
      assertThat(countHintsTakenWithLag(store, 5 * CAPACITY, 400)).isEqualTo(400);
    }
  }

  @Test
  void aFileAtItsLimitTakesNoMoreHints() {
    assertThat(countHintsTakenWithLag(createStore(Runnable::run), 1_000, 1_000))
        .isBetween(32 * CAPACITY, 35 * CAPACITY);
  }

  @Test
  void aLaggingMemberWithAStalledDiskKeepsTheHintsThatItNeedsNext() {
    assertThat(countHintsTakenWithLag(createStore(_ -> {}), 2 * CAPACITY, 400))
        .isGreaterThanOrEqualTo(9 * CAPACITY);
  }

  @Test
  void hintsOfBlocksThatWereNeverOrderedMakeRoom() {
    HintStore store = createStore(_ -> {});
    while (lastLogIndex < CAPACITY) {
      addNextHint(store);
    }
    lastLogIndex += HintStore.MAX_ORDERING_ENTRY_COUNT;
    assertThat(takeHint(store, lastLogIndex)).isNull();
    addNextHint(store);

    assertThat(takeHint(store, lastLogIndex)).isNotNull();
    assertThat(takeHint(store, 1)).isNull();
  }

  @Test
  void aHintThatArrivesLongBeforeItsPartOfTheLogIsKept() {
    HintStore store = createStore(Runnable::run);
    long firstIndex = 10 * HintStore.MAX_ORDERING_ENTRY_COUNT;
    for (long index = firstIndex; index < firstIndex + 2 * CAPACITY; index++) {
      Hint hint = createHint(index).hint().toBuilder().setLogIndex(index - 1).build();
      store.addHint(new HeldHint(hint, "hq-1", /* isAudited= */ false));
    }
    assertThat(takeHint(store, firstIndex - 1)).isNull();

    assertThat(takeHint(store, firstIndex)).isNotNull();
  }

  private HintStore createStore(Executor writer) {
    return new HintStore(MAX_BYTES, () -> lastLogIndex, disk, writer, Metrics.DISCARDING);
  }

  /** Adds {@code hintCount} hints, and takes each once {@code lagCount} later ones have arrived. */
  private int countHintsTakenWithLag(HintStore store, int lagCount, int hintCount) {
    long firstIndex = lastLogIndex + 1;
    int takenCount = 0;
    for (int step = 0; step < hintCount + lagCount; step++) {
      if (step < hintCount) {
        addNextHint(store);
      }
      assertThat(store.getSizeBytes()).isLessThanOrEqualTo(MAX_BYTES);
      long index = firstIndex + step - lagCount;
      HeldHint held = step < lagCount ? null : takeHint(store, index);
      if (held != null) {
        assertThat(held).isEqualTo(createHint(index));
        takenCount++;
      }
    }
    return takenCount;
  }

  private void addNextHint(HintStore store) {
    store.addHint(createHint(lastLogIndex + 1));
    lastLogIndex++;
  }

  private static @Nullable HeldHint takeHint(HintStore store, long index) {
    return store.takeHint(createHint(index).hint().getBlockDigest(), index);
  }

  /** Returns the hint of the block that becomes the log's entry {@code index}. */
  private static HeldHint createHint(long index) {
    byte[] payload = new byte[HINT_BYTES];
    new Random(index).nextBytes(payload);
    Hint hint =
        Hint.newBuilder()
            .setBlockDigest(ByteString.copyFromUtf8(Long.toString(index)))
            .setPayload(ByteString.copyFrom(payload))
            .build();
    return new HeldHint(hint, "hq-1", /* isAudited= */ false);
  }
}
