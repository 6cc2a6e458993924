package io.oxbow.commit.feed;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Subscribe;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses and reads the CSN range of each frame of one subscription. Owned by the feed loop.
 *
 * <p>A frame holds about a second of its link, or one generation. While a slow link falls behind,
 * it holds all that there is, merged. A site that lost its link in a long frame gets the same range
 * again, so that the link can skip the bytes that have arrived.
 */
final class FrameReader {
  /** A faster link costs its member more CPU time to merge for than it is worth. */
  private static final long MAX_MERGED_BYTES_PER_SECOND = 1 << 20;

  private static final int MAX_MERGE_INPUT_BYTES = 8 << 20;

  /** The delay after a merge that would have saved too little. */
  private static final long MERGE_BACKOFF_MILLIS = 10_000;

  /** A shorter frame is not worth resuming. */
  static final int MIN_RESUMED_BYTES = 4 << 10;

  private static final int MAX_PLAN_COUNT = 8;

  /** The range of a frame that was sent. */
  record Plan(long afterCsn, long toCsn, boolean isMerged) {}

  private record Result(ChangeRange range, boolean isMerged) {}

  private final Subscription.Context context;
  private final MessageLink link;
  private final List<String> partitions;

  /** The site's last long frames, over any link. */
  private final Deque<Plan> plans;

  /** Whether a new link stands in for a slow one, whose rate it has yet to measure. */
  private boolean isResuming;

  private boolean isFirstFrame = true;
  private long nextMergeMillis = Long.MIN_VALUE;

  FrameReader(Subscription.Context context, MessageLink link, Subscribe request) {
    this.context = context;
    this.link = link;
    partitions = request.getPosition().getPartitionsList();
    isResuming = request.getResumesTransfer();
    plans = context.plansBySite().computeIfAbsent(link.getPeerSite(), _ -> new ArrayDeque<>());
  }

  /**
   * Calls {@code onRead} on the feed loop, possibly before returning, with the frame that follows
   * {@code afterCsn}, or with null if the log has been truncated.
   *
   * @param hasWaited whether the frame has waited for the link
   */
  void readFrame(long afterCsn, boolean hasWaited, Consumer<@Nullable ChangeRange> onRead) {
    int maxBytes = link.getMessageBytes(context.settings().frameBytes());
    Plan plan = isFirstFrame ? findPlan(afterCsn) : null;
    boolean isSlow =
        isResuming
            || (hasWaited && link.getSaturatedBytesPerSecond() < MAX_MERGED_BYTES_PER_SECOND);
    isFirstFrame = false;
    isResuming = false;
    Consumer<@Nullable Result> onResult =
        result -> {
          if (result != null) {
            recordPlan(afterCsn, result);
          }
          onRead.accept(result == null ? null : result.range());
        };
    ChangeSource source = context.source();
    if (plan != null) {
      source.transformChanges(
          partitions,
          afterCsn,
          plan.toCsn(),
          MAX_MERGE_INPUT_BYTES,
          range -> repeatPlan(plan, range),
          onResult);
    } else if (isSlow && context.clock().getMonotonicMillis() >= nextMergeMillis) {
      nextMergeMillis = context.clock().getMonotonicMillis() + MERGE_BACKOFF_MILLIS;
      source.transformChanges(
          partitions,
          afterCsn,
          Long.MAX_VALUE,
          MAX_MERGE_INPUT_BYTES,
          range -> mergeIfWorthwhile(range, afterCsn, maxBytes),
          onResult);
    } else {
      source.readChanges(
          partitions,
          afterCsn,
          maxBytes,
          range -> onResult.accept(range == null ? null : new Result(range, false)));
    }
  }

  private @Nullable Plan findPlan(long afterCsn) {
    return plans.reversed().stream()
        .filter(plan -> plan.afterCsn() == afterCsn)
        .findFirst()
        .orElse(null);
  }

  private void recordPlan(long afterCsn, Result result) {
    if (result.isMerged()) {
      nextMergeMillis = Long.MIN_VALUE;
      context.mergedFrames().increment();
    }
    if (result.range().getSizeBytes() >= MIN_RESUMED_BYTES) {
      plans.add(new Plan(afterCsn, result.range().getToCsn(), result.isMerged()));
      if (plans.size() > MAX_PLAN_COUNT) {
        plans.remove();
      }
    }
  }

  /**
   * The planned CSN may have become the middle of a generation, which may be too large to merge.
   */
  private static Result repeatPlan(Plan plan, ChangeRange range) {
    return plan.isMerged()
        ? mergeIfWorthwhile(range, plan.afterCsn(), MIN_RESUMED_BYTES)
        : new Result(range, false);
  }

  private static Result mergeIfWorthwhile(ChangeRange range, long afterCsn, int maxBytes) {
    long mergeCsn = ChangeMerger.findMergeCsn(range, afterCsn);
    return mergeCsn == afterCsn
        ? new Result(range.copyPrefix(Long.MAX_VALUE, maxBytes), false)
        : new Result(
            ChangeMerger.mergeChanges(range.copyPrefix(mergeCsn, Long.MAX_VALUE), afterCsn), true);
  }
}
