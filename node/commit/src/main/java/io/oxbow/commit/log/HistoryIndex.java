package io.oxbow.commit.log;

import io.oxbow.commit.log.IndexedLog.Batch;
import io.oxbow.engine.RecordKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the writes that changed a record. Each batch of the write log ends with a {@link
 * HistoryRun}, so the index is checkpointed and truncated with the log. A look-up reads one page of
 * the newest run, and continues with the batch at which that run starts. To keep that chain short
 * at low rates, a batch's run also includes the small runs before it, as the digits of a counter
 * carry.
 *
 * <p>The thread of the {@link BatchWriter} owns an instance. Any thread may call the static
 * methods, which block on the disk.
 */
public final class HistoryIndex {
  private static final int MERGED_RUN_COUNT = 16;

  /** A run of this many postings is never merged, so a busy log stores each posting once. */
  private static final int FINAL_RUN_POSTINGS = 128 << 10;

  private record SmallRun(long fromCsn, int level, Postings postings) {}

  /** The latest runs, by descending level. A restart leaves them unmerged. */
  private final List<SmallRun> smallRuns = new ArrayList<>();

  HistoryIndex() {}

  /**
   * Returns up to {@code limit} CSNs below {@code beforeCsn} at which {@code key} changed,
   * descending.
   */
  public static List<Long> findCsns(WriteLog log, RecordKey key, long beforeCsn, int limit) {
    return findCsns(log, key, 0, beforeCsn, limit);
  }

  /** The same for the CSNs above {@code afterCsn}. */
  public static List<Long> findCsns(
      WriteLog log, RecordKey key, long afterCsn, long beforeCsn, int limit) {
    Search search = new Search(Postings.hashKey(key), afterCsn, beforeCsn, limit);
    // A record enters its batch before it leaves the recent ones, so this order misses none.
    log.listRecentPostings().forEach(search::addMatches);
    IndexedLog batches = log.getBatches();
    Batch newest = batches.findBatchAfter(beforeCsn - 1);
    for (long csn = newest == null ? Long.MAX_VALUE : newest.toCsn();
        csn > afterCsn && !search.isFull(); ) {
      long throughCsn = csn;
      // The lock is taken for each run, so that truncation never waits for a whole look-up.
      csn =
          batches.readBatches(
              0,
              _ -> {
                Batch batch = batches.findLastBatchThrough(throughCsn);
                if (batch == null) {
                  return 0L;
                }
                HistoryRun run = BatchDirectory.readHistoryRun(batches, batch);
                if (run.getFromCsn() + 1 < search.beforeCsn) {
                  search.addMatches(run.readPage(batches, search.hash));
                }
                return run.getFromCsn();
              });
    }
    return search.csns;
  }

  /** Adds the run of a batch that starts after {@code fromCsn}, and appends it to {@code log}. */
  HistoryRun appendRun(IndexedLog log, long fromCsn, Postings postings) {
    smallRuns.add(new SmallRun(fromCsn, 0, postings));
    while (smallRuns.getLast().postings().size() < FINAL_RUN_POSTINGS
        && smallRuns.size() >= MERGED_RUN_COUNT
        && smallRuns.get(smallRuns.size() - MERGED_RUN_COUNT).level()
            == smallRuns.getLast().level()) {
      List<SmallRun> inputs =
          smallRuns.subList(smallRuns.size() - MERGED_RUN_COUNT, smallRuns.size());
      SmallRun merged =
          new SmallRun(inputs.getFirst().fromCsn(), inputs.getFirst().level() + 1, new Postings());
      inputs.forEach(input -> merged.postings().addAll(input.postings()));
      inputs.clear();
      smallRuns.add(merged);
    }
    SmallRun last = smallRuns.getLast();
    if (last.postings().size() >= FINAL_RUN_POSTINGS) {
      smallRuns.clear();
    }
    return HistoryRun.append(log, last.fromCsn(), last.postings());
  }

  /**
   * Returns the postings of the CSNs ({@code fromCsn}, {@code toCsn}], which must be in committed
   * batches, for {@link BatchWriter#addPostings}.
   */
  public static byte[] exportPostings(WriteLog log, long fromCsn, long toCsn) {
    IndexedLog batches = log.getBatches();
    Postings found = new Postings();
    var _ =
        batches.<@Nullable Void>readBatches(
            fromCsn,
            _ -> {
              for (Batch batch = batches.findBatchAfter(toCsn - 1);
                  batch != null && batch.toCsn() > fromCsn; ) {
                HistoryRun run = BatchDirectory.readHistoryRun(batches, batch);
                found.addAll(run.readAllPages(batches));
                batch = batches.findLastBatchThrough(run.getFromCsn());
              }
              return null;
            });
    Postings sorted = new Postings();
    IntStream.range(0, found.size())
        .filter(index -> fromCsn < found.getCsn(index) && found.getCsn(index) <= toCsn)
        .boxed()
        .sorted(Comparator.comparingLong(found::getCsn))
        .forEach(index -> sorted.add(found.getHash(index), found.getCsn(index)));
    return sorted.encode(0);
  }

  /** Collects one hash's CSNs from lists of postings, newest list first. The lists may overlap. */
  private static final class Search {
    final List<Long> csns = new ArrayList<>();
    final long hash;
    final long afterCsn;
    final int limit;
    long beforeCsn;

    Search(long hash, long afterCsn, long beforeCsn, int limit) {
      this.hash = hash;
      this.afterCsn = afterCsn;
      this.beforeCsn = beforeCsn;
      this.limit = limit;
    }

    boolean isFull() {
      return csns.size() == limit;
    }

    void addMatches(Postings postings) {
      for (int index = postings.size() - 1; index >= 0 && !isFull(); index--) {
        if (postings.getHash(index) == hash
            && postings.getCsn(index) > afterCsn
            && postings.getCsn(index) < beforeCsn) {
          beforeCsn = postings.getCsn(index);
          csns.add(beforeCsn);
        }
      }
    }
  }
}
