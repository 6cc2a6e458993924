package io.oxbow.commit.requests;

import io.oxbow.commit.log.Command;
import io.oxbow.commit.log.HistoryIndex;
import io.oxbow.commit.log.LoggedSection;
import io.oxbow.commit.log.WriteLog;
import io.oxbow.commit.log.WriteLogReader;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.LoggedWrite;
import io.oxbow.runtime.Clock;
import io.oxbow.service.ChangeWindow;
import io.oxbow.service.SiteChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the sites that changed records, for one request of {@link
 * io.oxbow.service.NodeService#listSiteChanges}. It reads one write of each logged section that has
 * only one site's writes. A record's windows share one read of its history, unless that is so long
 * that it takes {@link ChangeSegments}. It blocks on the disk.
 */
final class SiteChangeSearch {
  private static final long TIMEOUT_MILLIS = 1_000;

  /** One read of a history ends at this many changes or sections. */
  private static final int MAX_CHANGE_COUNT = 500_000;

  private static final int MAX_SECTION_COUNT = 2_000;

  /** The changes of a record after {@code afterCsn}, newest first. */
  private record History(long afterCsn, List<SiteChange> changes) {}

  private final ChangeSegments segments;
  private final WriteLog log;
  private final WriteLogReader reader;
  private final Catalog catalog;
  private final Clock clock;

  SiteChangeSearch(WriteLog log, Catalog catalog, Clock clock, ChangeSegments segments) {
    this.segments = segments;
    this.catalog = catalog;
    this.log = log;
    this.reader = new WriteLogReader(log);
    this.clock = clock;
  }

  List<List<SiteChange>> searchWindows(List<ChangeWindow> windows) {
    long deadlineMillis = clock.getMonotonicMillis() + TIMEOUT_MILLIS;
    Map<RecordKey, ChangeWindow> unions = new HashMap<>();
    for (ChangeWindow window : windows) {
      if (isCovered(window)) {
        unions.merge(window.key(), window, SiteChangeSearch::createUnion);
      }
    }
    Map<RecordKey, History> histories = new HashMap<>();
    List<List<SiteChange>> results = new ArrayList<>();
    for (ChangeWindow window : windows) {
      if (clock.getMonotonicMillis() >= deadlineMillis) {
        break;
      }
      ChangeWindow union = unions.get(window.key());
      History history =
          union == null || !isCovered(window)
              ? null
              : histories.computeIfAbsent(window.key(), _ -> readHistory(union));
      List<SiteChange> changes;
      if (history == null) {
        changes = List.of();
      } else if (history.afterCsn() <= window.afterCsn()) {
        changes = selectLastChanges(history.changes(), window);
      } else {
        changes =
            segments.searchWindow(
                window, this::readSegment, () -> clock.getMonotonicMillis() >= deadlineMillis);
      }
      if (changes == null) {
        break;
      }
      // The log may have been truncated meanwhile.
      results.add(isCovered(window) ? changes : List.of());
    }
    return results;
  }

  private boolean isCovered(ChangeWindow window) {
    return log.getRange().startCsn() <= window.afterCsn() && window.afterCsn() < window.beforeCsn();
  }

  private ChangeSegments.@Nullable Segment readSegment(ChangeWindow window) {
    History history = readHistory(window);
    return history == null
        ? null
        : new ChangeSegments.Segment(
            new ChangeWindow(window.key(), history.afterCsn(), window.beforeCsn()),
            selectLastChanges(history.changes(), window));
  }

  /** Reads the newest changes of {@code window}. Returns null if the log lacks one of them. */
  private @Nullable History readHistory(ChangeWindow window) {
    List<Long> csns =
        HistoryIndex.findCsns(
            log, window.key(), window.afterCsn(), window.beforeCsn(), MAX_CHANGE_COUNT);
    List<SiteChange> history = new ArrayList<>();
    long sectionFromCsn = Long.MAX_VALUE;
    int sectionCount = 0;
    boolean hasOneSite = false;
    for (long csn : csns) {
      if (csn > sectionFromCsn && hasOneSite) {
        continue;
      }
      LoggedSection section = reader.findSectionAfter(csn - 1);
      LoggedWrite logged = reader.findWrite(csn);
      if (section == null || logged == null) {
        return null;
      }
      if (csn <= sectionFromCsn) {
        if (++sectionCount > MAX_SECTION_COUNT) {
          return new History(csn, history);
        }
        sectionFromCsn = section.getFromCsn();
        hasOneSite = hasOneSite(section.getCommand().sections().getFirst());
      }
      Write write = logged.write();
      history.add(
          new SiteChange(write.getSite(), write.isInline() ? "" : write.getProcedure(), csn));
    }
    return new History(
        csns.size() == MAX_CHANGE_COUNT ? csns.getLast() - 1 : window.afterCsn(), history);
  }

  private boolean hasOneSite(Command.Section section) {
    return section.kind() == Command.Kind.DIRECT
        || (section.kind() == Command.Kind.UPLOAD
            && catalog.hasAlwaysHadOneSite(section.replicaSet()));
  }

  private static List<SiteChange> selectLastChanges(List<SiteChange> history, ChangeWindow window) {
    Set<String> sites = new HashSet<>();
    List<SiteChange> selected = new ArrayList<>();
    for (SiteChange change : history) {
      if (window.afterCsn() < change.csn()
          && change.csn() < window.beforeCsn()
          && sites.add(change.site())) {
        selected.add(change);
      }
    }
    return selected;
  }

  private static ChangeWindow createUnion(ChangeWindow left, ChangeWindow right) {
    return new ChangeWindow(
        left.key(),
        Math.min(left.afterCsn(), right.afterCsn()),
        Math.max(left.beforeCsn(), right.beforeCsn()));
  }
}
