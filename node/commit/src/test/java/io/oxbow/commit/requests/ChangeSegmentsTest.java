package io.oxbow.commit.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.service.ChangeWindow;
import io.oxbow.service.SiteChange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The record changes at each CSN, and one read covers ten changes. */
final class ChangeSegmentsTest {
  private static final RecordKey KEY = RecordKey.of("global", "stock/A");

  private final ChangeSegments segments = new ChangeSegments();
  private int readCount;

  @Test
  void searchesThatTimeOutAfterEachReadEndWithEverySite() {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 300; index++) {
      long afterCsn = random.nextInt(500);
      ChangeWindow window = new ChangeWindow(KEY, afterCsn, afterCsn + 1 + random.nextInt(500));
      List<SiteChange> changes = null;
      for (int attempt = 0; changes == null && attempt < 500; attempt++) {
        changes = segments.searchWindow(window, this::readSegment, () -> true);
      }
      assertThat(changes).as("%s", window).isEqualTo(listLastChanges(window));
    }
  }

  @Test
  void overlappingWindowReadsOnlyItsEnds() {
    segments.searchWindow(new ChangeWindow(KEY, 0, 1001), this::readSegment, () -> false);
    readCount = 0;
    ChangeWindow window = new ChangeWindow(KEY, 15, 995);

    assertThat(segments.searchWindow(window, this::readSegment, () -> false))
        .isEqualTo(listLastChanges(window));
    assertThat(readCount).isEqualTo(2);
  }

  private ChangeSegments.Segment readSegment(ChangeWindow window) {
    readCount++;
    ChangeWindow covered =
        new ChangeWindow(
            KEY, Math.max(window.afterCsn(), window.beforeCsn() - 11), window.beforeCsn());
    return new ChangeSegments.Segment(covered, listLastChanges(covered));
  }

  private static List<SiteChange> listLastChanges(ChangeWindow window) {
    Map<String, SiteChange> changesBySite = new LinkedHashMap<>();
    for (long csn = window.beforeCsn() - 1; csn > window.afterCsn(); csn--) {
      String site = "site-" + csn * csn % 397;
      changesBySite.putIfAbsent(site, new SiteChange(site, "receive_stock", csn));
    }
    return List.copyOf(changesBySite.values());
  }
}
