package io.oxbow.commit.admission;

import io.oxbow.commit.admission.SubmissionQueue.Submission;
import io.oxbow.commit.state.StoredVerdicts;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteId;
import io.oxbow.engine.WriteLink;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delays one upload's blocks at the leader while a missing report may hold the predecessor of one
 * of their writes. A site accepts a write whose predecessor has a verdict, although a restore may
 * have lost that. Blocks pass unread unless a recovery awaits reports. Owned by the main loop.
 */
final class PredecessorGate {
  private static final long RETRY_MILLIS = 500;
  private static final int MAX_SESSION_COUNT = 10_000;

  private final EventLoop loop;
  private final Admission.Components components;
  private final BooleanSupplier awaitsReports;
  private final Consumer<Submission> onPassed;
  private final Queue<Submission> waitingBlocks = new ArrayDeque<>();

  /**
   * The last sequences in the checked blocks, which may be in flight. One check uses it at once.
   */
  private Map<SessionKey, Long> passedSequences = new HashMap<>();

  /** The added blocks without a result, and how many of the first of them have had to wait. */
  private int pendingBlockCount;

  private int delayedBlockCount;

  private boolean awaitsPredecessor;
  private boolean isClosed;

  PredecessorGate(
      EventLoop loop,
      Admission.Components components,
      BooleanSupplier awaitsReports,
      Consumer<Submission> onPassed) {
    this.loop = loop;
    this.components = components;
    this.awaitsReports = awaitsReports;
    this.onPassed = onPassed;
  }

  /** Returns whether a block has waited for a predecessor, and has not run yet. */
  boolean isHeld() {
    return delayedBlockCount > 0;
  }

  /** Records that the oldest passed block has run. */
  void recordExecution() {
    pendingBlockCount--;
    delayedBlockCount = Math.max(0, delayedBlockCount - 1);
  }

  void addBlock(Submission block) {
    waitingBlocks.add(block);
    pendingBlockCount++;
    if (awaitsPredecessor) {
      delayedBlockCount = pendingBlockCount;
    }
    if (waitingBlocks.size() == 1) {
      advanceQueue();
    }
  }

  void close() {
    isClosed = true;
    waitingBlocks.clear();
  }

  private void advanceQueue() {
    while (!waitingBlocks.isEmpty() && !awaitsReports.getAsBoolean()) {
      passFirstBlock();
    }
    Submission first = waitingBlocks.peek();
    if (first == null) {
      return;
    }
    if (passedSequences.size() > MAX_SESSION_COUNT) {
      // A forgotten predecessor only delays its successor until it has run.
      passedSequences = new HashMap<>();
    }
    Map<SessionKey, Long> earlierSequences = passedSequences;
    components
        .readers()
        .execute(
            () -> {
              Map<SessionKey, Long> sequences =
                  components.state().readView(view -> checkBlock(view, first, earlierSequences));
              loop.execute(() -> finishCheck(sequences));
            });
  }

  private void finishCheck(@Nullable Map<SessionKey, Long> blockSequences) {
    if (isClosed) {
      return;
    }
    if (blockSequences == null) {
      awaitsPredecessor = true;
      delayedBlockCount = pendingBlockCount;
      loop.schedule(RETRY_MILLIS, this::advanceQueue);
    } else {
      blockSequences.forEach((session, last) -> passedSequences.merge(session, last, Math::max));
      passFirstBlock();
      advanceQueue();
    }
  }

  private void passFirstBlock() {
    awaitsPredecessor = false;
    onPassed.accept(waitingBlocks.remove());
  }

  /** Returns each session's last sequence in {@code block}, or null if a write must wait. */
  private static @Nullable Map<SessionKey, Long> checkBlock(
      StateView view, Submission block, Map<SessionKey, Long> earlierSequences) {
    Map<SessionKey, Long> sequences = new HashMap<>();
    for (Write write : decodeWrites(block)) {
      SessionKey session = write.getSessionKey();
      WriteLink link = write.getLink();
      WriteId linked = link == null ? null : link.previous();
      SessionKey previousSession = linked == null ? session : session.withSession(linked.session());
      long previousSequence =
          link == null ? write.getSequence() - 1 : linked == null ? 0 : linked.sequence();
      if (previousSequence > sequences.getOrDefault(previousSession, 0L)
          && previousSequence > earlierSequences.getOrDefault(previousSession, 0L)
          && !StoredVerdicts.readSession(view, previousSession).isDecided(previousSequence)
          && !StoredVerdicts.readSession(view, session).isDecided(write.getSequence())) {
        return null;
      }
      sequences.merge(session, write.getSequence(), Math::max);
    }
    return sequences;
  }

  private static List<Write> decodeWrites(Submission block) {
    try {
      return block.section().decodeWrites();
    } catch (MalformedDataException e) {
      // Its execution skips the block, and logs the reason.
      return List.of();
    }
  }
}
