package io.oxbow.service;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link HistoryPage} that has only one record's part of each write, as one role may see it. */
public record RecordHistory(List<LogEntry> writes, boolean hasMore, long logStartCsn) {
  static RecordHistory create(HistoryPage page, Role role, RecordKey key) {
    return new RecordHistory(
        page.writes().stream().map(logged -> LogEntry.createForRecord(logged, role, key)).toList(),
        page.hasMore(),
        page.logStartCsn());
  }

  /** Returns why {@code caller} may read no history, or null. The rule is the same at all nodes. */
  public static @Nullable Refusal checkCaller(Caller caller) {
    if (caller.role() == Role.SCANNER) {
      return new Refusal(
          ErrorCode.FORBIDDEN,
          "a history shows other principals' writes, which the scanner role may not read");
    }
    return caller.isValidAt(Catalog.HEADQUARTERS)
        ? null
        : new Refusal(
            ErrorCode.FORBIDDEN,
            "a history shows other sites' writes, so the token must also be valid at site hq");
  }
}
