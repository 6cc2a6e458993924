package io.oxbow.commit.feed;

import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.replication.ChunkColumns;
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
 * <p>A frame holds about a second of its link, or one flush unit. While a slow link falls behind,
 * it holds all that there is, merged. While a faster one does, it holds a bounded part, merged.
 * Both get their chunks compressed by columns. A site that lost its link in a long frame gets the
 * same range again, so that the link can skip the bytes that have arrived.
 */
final class FrameReader {
  /** A faster link would wait for a merge of all that there is. */
  private static final long MAX_SLOW_BYTES_PER_SECOND = 1 << 20;

  /** One reader thread merges and compresses about this much, so a faster link gains nothing. */
  private static final long MAX_LIMITING_BYTES_PER_SECOND = 8 << 20;

  /** Compression empties a link's queue, so it goes on for this long after the link had one. */
  private static final long LIMITED_MILLIS = 3000;

  /** The frames that a faster link gets as one. The result must fit the feed's window. */
  private static final int MERGED_FRAME_COUNT = 2;

  /** A smaller chunk gains nothing from columns. */
  private static final int MIN_COLUMN_CHUNK_BYTES = 2 << 10;

  private static final int MAX_MERGE_INPUT_BYTES = 8 << 20;

  /** The delay after a merge that would have saved too little. */
  private static final long MERGE_BACKOFF_MILLIS = 10_000;

  /** A shorter frame is not worth resuming. */
  static final int MIN_RESUMED_BYTES = 4 << 10;

  private static final int MAX_PLAN_COUNT = 8;

  /** The range of a frame that was sent. */
  record Plan(long afterCsn, long toCsn, boolean isMerged, boolean hasColumns) {}

  private record Result(ChangeRange range, boolean isMerged, boolean hasColumns) {
    Result(ChangeRange range, boolean isMerged) {
      this(range, isMerged, /* hasColumns= */ false);
    }
  }

  private final Subscription.Context context;
  private final MessageLink link;
  private final List<String> partitions;

  /** The site's last long frames, over any link. */
  private final Deque<Plan> plans;

  /** Whether a new link stands in for a slow one, whose rate it has yet to measure. */
  private boolean isResuming;

  private boolean isFirstFrame = true;
  private long nextMergeMillis = Long.MIN_VALUE;
  private long limitedUntilMillis = Long.MIN_VALUE;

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
    long bytesPerSecond = hasWaited ? link.getSaturatedBytesPerSecond() : Long.MAX_VALUE;
    long nowMillis = context.clock().getMonotonicMillis();
    if (bytesPerSecond < MAX_LIMITING_BYTES_PER_SECOND) {
      limitedUntilMillis = nowMillis + LIMITED_MILLIS;
    }
    boolean isSlow = isResuming || bytesPerSecond < MAX_SLOW_BYTES_PER_SECOND;
    boolean usesColumns =
        context.source().getState().catalog().hasFeatureVersion(FeatureVersion.RELEASE_0_7);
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
          range -> compressColumns(repeatPlan(plan, range), plan.hasColumns()),
          onResult);
    } else if (isSlow && nowMillis >= nextMergeMillis) {
      nextMergeMillis = nowMillis + MERGE_BACKOFF_MILLIS;
      source.transformChanges(
          partitions,
          afterCsn,
          Long.MAX_VALUE,
          MAX_MERGE_INPUT_BYTES,
          range -> compressColumns(mergeIfWorthwhile(range, afterCsn, maxBytes), usesColumns),
          onResult);
    } else if (isSlow || (nowMillis < limitedUntilMillis && context.compression().tryAcquire())) {
      source.transformChanges(
          partitions,
          afterCsn,
          Long.MAX_VALUE,
          isSlow ? maxBytes : MERGED_FRAME_COUNT * maxBytes,
          range ->
              compressColumns(
                  !isSlow && ChangeMerger.canMerge(range)
                      ? new Result(ChangeMerger.mergeChanges(range, afterCsn), true)
                      : new Result(range, false),
                  usesColumns),
          result -> {
            if (!isSlow) {
              context.compression().release();
            }
            onResult.accept(result);
          });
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
      plans.add(
          new Plan(afterCsn, result.range().getToCsn(), result.isMerged(), result.hasColumns()));
      if (plans.size() > MAX_PLAN_COUNT) {
        plans.remove();
      }
    }
  }

  /**
   * The planned CSN may have become the middle of a flush unit, which may be too large to merge.
   */
  private static Result repeatPlan(Plan plan, ChangeRange range) {
    return plan.isMerged()
        ? mergeIfWorthwhile(range, plan.afterCsn(), MIN_RESUMED_BYTES)
        : new Result(range, false);
  }

  /** Runs on a reader thread. */
  private Result compressColumns(Result plain, boolean usesColumns) {
    if (!usesColumns) {
      return plain;
    }
    ChangeRange compressed = new ChangeRange(plain.range().getFromCsn());
    for (byte[] chunk : plain.range().getChunks()) {
      boolean isLarge = chunk.length >= MIN_COLUMN_CHUNK_BYTES;
      compressed.addChunk(isLarge ? ChunkColumns.compressChunk(chunk) : chunk);
      context.columnChunks().add(isLarge ? 1 : 0);
    }
    compressed.extendTo(plain.range().getToCsn());
    return new Result(compressed, plain.isMerged(), /* hasColumns= */ true);
  }

  private static Result mergeIfWorthwhile(ChangeRange range, long afterCsn, int maxBytes) {
    long mergeCsn = ChangeMerger.findMergeCsn(range, afterCsn);
    return mergeCsn == afterCsn
        ? new Result(range.copyPrefix(Long.MAX_VALUE, maxBytes), false)
        : new Result(
            ChangeMerger.mergeChanges(range.copyPrefix(mergeCsn, Long.MAX_VALUE), afterCsn), true);
  }
}
