package io.oxbow.commit.requests;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.LogFilter;
import io.oxbow.commit.log.LoggedSection;
import io.oxbow.commit.log.WriteLog;
import io.oxbow.commit.log.WriteLogReader;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.LoggedWrite;
import io.oxbow.replication.Verdict;
import io.oxbow.service.CommittedReads;
import io.oxbow.service.LogPage;
import io.oxbow.service.LogRequest;
import io.oxbow.service.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects one page of the write log. It blocks on the disk, and one thread uses it. */
final class LogScan {
  /** Stands for the cost of a section, so that a page without writes is bounded too. */
  private static final int SECTION_OVERHEAD_BYTES = 64;

  private final LogRequest request;
  private final List<LoggedWrite> writes = new ArrayList<>();
  private long fromCsn;
  private long csn;
  private long examinedBytes;

  LogScan(LogRequest request) {
    this.request = request;
    fromCsn = request.afterCsn();
    csn = request.afterCsn();
  }

  /** Returns the CSN through which the log has been examined. */
  long getCsn() {
    return csn;
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  boolean isFull() {
    return writes.size() == request.limit()
        || csn >= request.throughCsn()
        || examinedBytes >= CommittedReads.MAX_PAGE_BYTES;
  }

  /** Returns to the position before the first matching write. */
  void discardWrites() {
    if (!writes.isEmpty()) {
      csn = Math.max(fromCsn, writes.getFirst().verdict().csn() - 1);
      examinedBytes = 0;
      writes.clear();
    }
  }

  LogPage createPage(long nodeCsn) {
    return new LogPage(fromCsn, csn, Math.max(csn, nodeCsn), writes);
  }

  /**
   * Reads until the page is full, or the log ends or has a gap. Returns a refusal for a gap at the
   * request's cursor.
   *
   * @param flushedCsn the store's CSN, through which the log already has all that it will get
   */
  @Nullable Refusal readWrites(WriteLog log, long flushedCsn, Restores restores) {
    WriteLogReader reader = new WriteLogReader(log);
    while (!isFull()) {
      RestoreRecord restore = restores.findFirstAfter(csn);
      if (restore != null && restore.forkCsn() == csn) {
        csn = restore.getStartCsn();
        continue;
      }
      LoggedSection section = reader.findSectionAfter(csn);
      long availableCsn = section == null ? flushedCsn : section.getFromCsn();
      if (csn == 0) {
        fromCsn = availableCsn;
        csn = availableCsn;
      } else if (csn < availableCsn) {
        return writes.isEmpty() ? createGapRefusal(log.getRange(), availableCsn) : null;
      }
      if (section == null) {
        break;
      }
      readSection(section);
    }
    return null;
  }

  private void readSection(LoggedSection section) {
    for (LoggedWrite logged : section.listWrites()) {
      Verdict verdict = logged.verdict();
      if (verdict.csn() <= csn) {
        continue;
      }
      if (isFull()) {
        return;
      }
      if (verdict.csn() > request.throughCsn()) {
        break;
      }
      csn = verdict.csn();
      examinedBytes += logged.write().getLength() + Verdict.estimateBytes(verdict.detail());
      if (matchesFilter(logged)) {
        writes.add(logged);
      }
    }
    examinedBytes += SECTION_OVERHEAD_BYTES;
    csn = Math.max(csn, Math.min(section.getToCsn(), request.throughCsn()));
  }

  private boolean matchesFilter(LoggedWrite logged) {
    LogFilter filter = request.filter();
    Write write = logged.write();
    List<String> partitions = logged.verdict().partitions();
    return (filter.partition() == null
            || partitions == null
            || partitions.contains(filter.partition()))
        && (filter.site() == null || filter.site().equals(write.getSite()))
        && (filter.principal() == null
            || filter.principal().equals(write.getSessionKey().getPrincipal()));
  }

  private Refusal createGapRefusal(WriteLog.Range range, long availableCsn) {
    if (range.equals(WriteLog.Range.EMPTY) || csn < range.startCsn()) {
      return new Refusal(
          ErrorCode.EXPIRED,
          "the write log starts after CSN %d, so it lacks writes after CSN %d"
              .formatted(availableCsn, csn),
          "after",
          0);
    }
    return new Refusal(
        ErrorCode.NOT_READY,
        "this member did not execute CSNs (%d, %d]; ask another member"
            .formatted(csn, availableCsn));
  }
}
