package io.oxbow.site.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.catalog.Histories;
import io.oxbow.replication.wire.Position;
import io.oxbow.site.log.HistoryRelease;
import org.junit.jupiter.api.Test;

final class HistoryRuleTest {
  @Test
  void releasedNodeTakesNoStateFromBeforeTheReplayOfItsReport() {
    long historyId = 7L << Integer.SIZE;
    long restoredId = Histories.deriveHistoryId(historyId, 5);
    long replayedCsn = Histories.getStartCsn(1) + 100;
    Position own = createPosition(historyId, 738);
    HistoryRule rule = new HistoryRule(0, new HistoryRelease(restoredId, 738, replayedCsn));

    assertThat(rule.mayFollow(own, createPosition(restoredId, replayedCsn - 1))).isFalse();
    assertThat(rule.mayFollow(own, createPosition(restoredId, replayedCsn))).isTrue();
  }

  private static Position createPosition(long historyId, long csn) {
    return Position.newBuilder().setHistoryId(historyId).setCsn(csn).build();
  }
}
