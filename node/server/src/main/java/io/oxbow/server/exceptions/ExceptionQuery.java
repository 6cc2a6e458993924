package io.oxbow.server.exceptions;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.write.Caller;
import io.oxbow.replication.ExceptionScan;
import java.util.List;
import java.util.function.Predicate;

/** A caller's filter on the lists of some replica sets. */
public record ExceptionQuery(
    List<String> replicaSets, ExceptionCriteria filter, Caller caller, Catalog catalog) {
  /** Receives an entry with its group, and returns false to skip the rest of its replica set. */
  interface GroupedVisitor {
    boolean visitEntry(ExceptionEntry entry, long groupId);
  }

  /** Creates a scan of the matches after {@code afterCsn}, until {@code visitor} returns false. */
  public ExceptionScan createScan(long afterCsn, Predicate<ExceptionEntry> visitor) {
    if (filter.groupId() != null) {
      return createGroupedScan(
          (entry, _) ->
              entry.listed().getCsn() <= afterCsn
                  || !filter.state().includes(entry.listed())
                  || visitor.test(entry));
    }
    return new ExceptionScan(
        replicaSets,
        afterCsn,
        listed -> {
          if (listed.getCsn() > filter.throughCsn()) {
            return false;
          }
          if (!filter.state().includes(listed)) {
            return true;
          }
          ExceptionEntry entry = ExceptionEntry.create(listed, caller, catalog);
          return !filter.matchesContent(entry) || visitor.test(entry);
        });
  }

  /** Creates a scan of all entries that match the filter, whatever their state. */
  ExceptionScan createGroupedScan(GroupedVisitor visitor) {
    RootCauses rootCauses = new RootCauses();
    return new ExceptionScan(
        replicaSets,
        0,
        listed -> {
          if (listed.getCsn() > filter.throughCsn()) {
            return false;
          }
          ExceptionEntry entry = ExceptionEntry.create(listed, caller, catalog);
          long groupId = rootCauses.assignGroup(entry);
          boolean isMatch =
              (filter.groupId() == null || filter.groupId() == groupId)
                  && filter.matchesContent(entry);
          return !isMatch || visitor.visitEntry(entry, groupId);
        });
  }
}
