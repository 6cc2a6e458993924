package io.oxbow.commit.requests;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Protocol;
import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.commit.cache.EntrySorter;
import io.oxbow.commit.cache.FlushUnit;
import io.oxbow.commit.cache.PartitionChanges;
import io.oxbow.commit.feed.FeedLog;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.value.RecordHead;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.Invariants;
import io.oxbow.service.ChangePage;
import io.oxbow.service.CommittedReads;
import io.oxbow.service.FleetChangePage;
import io.oxbow.service.FleetChangeRequest;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of the fleet's change feed, on a pool thread.
 *
 * <p>A flush unit keeps only the last version of each key, so all partitions are at one CSN only at
 * its end. A reader that lags gets whole flush units from the feed log, or parts of one if it has
 * asked for that. A reader that keeps up gets the unflushed changes, through the latest state.
 */
final class FleetChangeScan {
  /** About what a change adds to a page, beyond its key and value. */
  private static final int BYTES_PER_CHANGE = 96;

  /** Bounds the disk reads of one page for partitions that rarely change. */
  private static final int MAX_FLUSH_UNITS_PER_PAGE = 256;

  /**
   * Unflushed changes cannot be divided. Beyond this share of a page's limit they await a flush.
   */
  private static final int UNFLUSHED_BYTES_DIVISOR = 4;

  /**
   * What every scan of a member reads.
   *
   * @param processId tells the parts of this process from those of others, whose flush units differ
   */
  record Source(CommitState state, FeedLog feedLog, long processId, int maxPageBytes) {}

  sealed interface Result {}

  record Changes(FleetChangePage changes) implements Result {}

  record Refused(Refusal refusal) implements Result {}

  /** The scan must be repeated once the store is past {@code csn}. */
  record AwaitsFlush(long csn) implements Result {}

  /** The row of a flush unit at which a part starts. */
  private record Part(long processId, long toCsn, long chunkPosition, long rowIndex) {
    static @Nullable Part decode(String text) {
      try {
        long[] fields =
            Arrays.stream(text.split("_", -1))
                .mapToLong(field -> Long.parseUnsignedLong(field, 16))
                .toArray();
        return fields.length == 4 ? new Part(fields[0], fields[1], fields[2], fields[3]) : null;
      } catch (NumberFormatException e) {
        return null;
      }
    }

    String encode() {
      return "%x_%x_%x_%x".formatted(processId, toCsn, chunkPosition, rowIndex);
    }
  }

  private final Source source;
  private final FleetChangeRequest request;
  private final Predicate<String> isReadable;
  private final List<RecordResult> changes = new ArrayList<>();
  private long byteCount;
  private int flushUnitCount;

  /** The commit boundary through which {@link #changes} are complete. */
  private long csn;

  /** The store of the view has reached this CSN. */
  private long storedCsn;

  private @Nullable Part startPart;
  private @Nullable Part nextPart;

  /** Set if the scan ends without a page. */
  private @Nullable Result failure;

  /** The request has no change to read through {@code startCsn}. */
  FleetChangeScan(
      Source source, FleetChangeRequest request, long startCsn, Predicate<String> isReadable) {
    this.source = source;
    this.request = request;
    this.isReadable = isReadable;
    csn = startCsn;
  }

  Result readChanges() {
    String part = request.part();
    if (part != null && !part.equals(Protocol.FIRST_PART)) {
      startPart = Part.decode(part);
      if (startPart == null) {
        return new Refused(
            new Refusal(
                ErrorCode.INVALID, "part must be first, or the next_part of a page", "part", 0));
      }
      if (startPart.processId() != source.processId()) {
        return createPartLost();
      }
    }
    storedCsn = source.state().getStore().getPosition().getCsn();
    return source.state().readView(this::readPage);
  }

  private Result readPage(StateView view) {
    long currentStoredCsn = source.state().getStore().getPosition().getCsn();
    // In this order, the feed log has every flush unit that the store has, or the state or the
    // window lacks.
    AppliedState applied = source.state().getApplied();
    CacheWindow window = source.state().getCache().getWindow();
    long loggedCsn = source.feedLog().getEndCsn();
    if (!applied.catalog().getRestores().containsCsn(csn)) {
      return new Refused(
          new Refusal(
              ErrorCode.COMMIT_UNREACHABLE,
              "a restore has lost CSN %d, which the node that was asked has yet to learn"
                  .formatted(csn)));
    }
    if (currentStoredCsn > loggedCsn) {
      // A checkpoint has replaced the store, and the feed log has yet to start again at its CSN.
      return new AwaitsFlush(loggedCsn);
    }
    if (csn >= loggedCsn && startPart == null) {
      readUnflushedChanges(view, applied, window);
    } else if (!source
        .feedLog()
        .readFlushUnits(
            startPart == null ? csn : Math.max(csn, startPart.toCsn() - 1),
            isReadable,
            flushUnit -> readFlushUnit(view, flushUnit))) {
      return createExpired();
    }
    if (failure != null) {
      return failure;
    }
    if (startPart != null) {
      return createPartLost();
    }
    changes.sort(Comparator.comparingLong(RecordResult::version));
    ChangePage page =
        new ChangePage(request.afterCsn(), nextPart == null ? csn : request.afterCsn(), changes);
    return new Changes(
        new FleetChangePage(page, nextPart == null ? null : nextPart.encode(), applied.csn()));
  }

  private void readUnflushedChanges(StateView view, AppliedState applied, CacheWindow window) {
    long viewCsn = view.getPosition().getCsn();
    Map<String, LongStream.Builder> addressesByPartition = new TreeMap<>();
    for (FlushUnit flushUnit : applied.flushUnits()) {
      for (String partition : flushUnit.getPartitionNames()) {
        PartitionChanges changed =
            isReadable.test(partition) ? flushUnit.findPartition(partition) : null;
        if (changed == null) {
          continue;
        }
        for (long address : changed.copyAddresses(window.getStartAddress(), applied.endAddress())) {
          long version = window.getVersion(address);
          if (version > csn && version <= viewCsn) {
            addressesByPartition.computeIfAbsent(partition, _ -> LongStream.builder()).add(address);
          }
        }
      }
    }
    for (LongStream.Builder addresses : addressesByPartition.values()) {
      for (long address : EntrySorter.sortLatest(window, addresses.build().toArray())) {
        Effect row = window.copyEffect(address);
        Invariants.check(
            addChange(view, row), "the view at CSN %s lacks the body of %s", viewCsn, row.key());
        if (byteCount > source.maxPageBytes() / UNFLUSHED_BYTES_DIVISOR) {
          failure = new AwaitsFlush(csn);
          return;
        }
      }
    }
    csn = Math.max(csn, viewCsn);
  }

  /** Returns whether the page may take another flush unit. */
  private boolean readFlushUnit(StateView view, FeedLog.LoggedFlushUnit flushUnit) {
    Part start = startPart;
    if (start != null && start.toCsn() != flushUnit.toCsn()) {
      return false;
    }
    startPart = null;
    int earlierCount = changes.size();
    // A view finds the bodies of a flush unit only if its store has that flush unit.
    if (storedCsn < flushUnit.toCsn()) {
      return endBeforeFlushUnit(earlierCount, new AwaitsFlush(csn));
    }
    for (long position : flushUnit.chunkPositions()) {
      if (start != null && position < start.chunkPosition()) {
        continue;
      }
      List<Effect> rows = EffectChunks.decode(flushUnit.readChunk().apply(position));
      int firstIndex =
          start != null && position == start.chunkPosition()
              ? Math.clamp(start.rowIndex(), 0, rows.size())
              : 0;
      for (int index = firstIndex; index < rows.size(); index++) {
        Effect row = rows.get(index);
        if (row.version() <= csn || SplitRecords.isHiddenKey(row.key())) {
          continue;
        }
        if (earlierCount == 0 && request.part() != null && isFull()) {
          nextPart = new Part(source.processId(), flushUnit.toCsn(), position, index);
          return false;
        }
        if (earlierCount > 0 ? isFull() : byteCount >= source.maxPageBytes()) {
          return endBeforeFlushUnit(earlierCount, createTooLarge(flushUnit.toCsn()));
        }
        if (!addChange(view, row)) {
          return endBeforeFlushUnit(earlierCount, createExpired());
        }
      }
    }
    csn = flushUnit.toCsn();
    return start == null && !isFull() && ++flushUnitCount < MAX_FLUSH_UNITS_PER_PAGE;
  }

  /**
   * Drops the changes from {@code earlierCount} on, and fails with {@code cause} if none remain.
   */
  private boolean endBeforeFlushUnit(int earlierCount, Result cause) {
    changes.subList(earlierCount, changes.size()).clear();
    failure = earlierCount == 0 && flushUnitCount == 0 ? cause : null;
    return false;
  }

  /** Returns false if {@code row} is a head whose body {@code view} does not have. */
  private boolean addChange(StateView view, Effect row) {
    if (SplitRecords.isHiddenKey(row.key())) {
      return true;
    }
    byte[] value = row.value();
    if (SplitRecords.isHead(row.key(), value)) {
      byte[] head = row.getLiveValue();
      byte[] body =
          view.findBody(SplitRecords.getBodyKey(row.key()), new RecordHead(head, 0).getBodyHash());
      if (body == null) {
        return false;
      }
      value = RecordHead.joinRecord(head, body);
    }
    changes.add(new RecordResult(row.key(), value, row.version(), false, row.version()));
    byteCount +=
        BYTES_PER_CHANGE + row.key().getEncoded().length + (value == null ? 0 : value.length);
    return true;
  }

  private boolean isFull() {
    return changes.size() >= request.limit()
        || byteCount >= Math.min(CommittedReads.MAX_PAGE_BYTES, source.maxPageBytes());
  }

  private Result createExpired() {
    return new Refused(
        new Refusal(
            ErrorCode.EXPIRED,
            "the changes after CSN %d are no longer retained; scan all partitions"
                .formatted(request.afterCsn()),
            "after",
            0));
  }

  private static Result createPartLost() {
    return new Refused(
        new Refusal(
            ErrorCode.EXPIRED,
            "this member did not send the earlier parts; discard them, and continue with part=first",
            "part",
            0));
  }

  private Result createTooLarge(long toCsn) {
    return new Refused(
        new Refusal(
            ErrorCode.TOO_LARGE,
            "the changes through the next commit boundary, CSN %d, exceed requests.max_fleet_change_bytes=%d; read them in parts, with part=first"
                .formatted(toCsn, source.maxPageBytes()),
            "part",
            0));
  }
}
