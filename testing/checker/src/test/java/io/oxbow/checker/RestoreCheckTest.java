package io.oxbow.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.Operation;
import io.oxbow.checker.history.RecordedOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ann and Bob counted 1 and 3 units after the fork point, in that order. */
final class RestoreCheckTest {
  private static final long START_CSN = 1L << 45;

  private final List<HistoryEvent> events =
      new ArrayList<>(
          List.of(
              createWrite("ann", 1),
              createWrite("bob", 3),
              createVerdict("ann", 11, 1),
              createVerdict("bob", 12, 2),
              new HistoryEvent.Restore(10, START_CSN)));

  @Test
  void acceptsUnchangedVerdictsAtNewCsns() {
    assertThat(
            checkEvents(
                createVerdict("ann", START_CSN + 1, 1), createVerdict("bob", START_CSN + 2, 2)))
        .isEmpty();
  }

  @Test
  void detectsAWriteThatWasNotRecovered() {
    assertThat(checkEvents(createVerdict("ann", START_CSN + 1, 1)))
        .singleElement()
        .asString()
        .contains("AcknowledgedWriteSurvives", "bob");
  }

  @Test
  void detectsAChangedVerdictUnlessItIsListed() {
    assertThat(
            checkEvents(
                createVerdict("bob", START_CSN + 1, 3),
                createVerdict("ann", START_CSN + 2, -2),
                new HistoryEvent.ListedWrite("ann", 1)))
        .singleElement()
        .asString()
        .contains("CommitIsDurable", "bob");
    assertThat(checkEvents(new HistoryEvent.ListedWrite("bob", 1))).isEmpty();
  }

  @Test
  void detectsLostDetailsUnlessTheyAreMarkedAsUnreadable() {
    Map<String, Object> reason = Map.of("code", "empty", "details", Map.of("key", "a"));
    Map<String, Object> lostReason =
        Map.of(
            "code",
            "empty",
            "message",
            "a restore lost the details",
            "details",
            Map.of("withheld", true));
    HistoryEvent.Verdict lost = createRejection(11, reason);
    HistoryEvent.Verdict surviving = createRejection(START_CSN + 1, lostReason);

    assertThat(surviving.mayHideDetail(reason)).isFalse();
    assertThat(RestoreCheck.repeatsRejection(lost, surviving)).isFalse();
    assertThat(RestoreCheck.repeatsRejection(lost, surviving.markUnreadable())).isTrue();
    assertThat(
            RestoreCheck.repeatsRejection(
                createRejection(11, Map.of("code", "other")), surviving.markUnreadable()))
        .isFalse();
  }

  private static HistoryEvent.Verdict createRejection(long csn, Map<String, Object> reason) {
    return new HistoryEvent.Verdict("ann", 1, csn, false, RecordedOutcome.CONFLICT, reason, false);
  }

  @Test
  void detectsAWriteThatRanTwice() {
    assertThat(
            checkEvents(
                createVerdict("ann", START_CSN + 1, 1),
                createVerdict("bob", START_CSN + 2, 2),
                createVerdict("bob", START_CSN + 3, 0)))
        .singleElement()
        .asString()
        .contains("one write has both");
  }

  @ParameterizedTest
  @CsvSource({"ann, 0", "bob, 1"})
  void onlyAListedWriteMayRunAfterItsSuccessor(String lateSession, int violationCount) {
    Operation noop = new Operation("noop", Map.of());
    assertThat(
            checkEvents(
                new HistoryEvent.LateWrite(lateSession, 1),
                new HistoryEvent.Write("ann", 2, noop, List.of(), false),
                new Verdict(
                    "ann", 2, START_CSN + 1, true, RecordedOutcome.APPLIED, Map.of(), false),
                createVerdict("ann", START_CSN + 2, 1),
                createVerdict("bob", START_CSN + 3, 2)))
        .hasSize(violationCount)
        .allMatch(message -> message.contains("precedes its predecessor"));
  }

  private List<String> checkEvents(HistoryEvent... addedEvents) {
    events.addAll(List.of(addedEvents));
    try (HistoryChecker checker = new HistoryChecker()) {
      events.forEach(checker);
      return checker.finishCheck().getMessages();
    }
  }

  private static HistoryEvent.Write createWrite(String session, long counted) {
    Operation count =
        new Operation("count_stock", Map.of("partition", "p", "sku", "A", "counted", counted));
    return new HistoryEvent.Write(session, 1, count, List.of(), false);
  }

  private static Verdict createVerdict(String session, long csn, long difference) {
    return new Verdict(
        session,
        1,
        csn,
        true,
        RecordedOutcome.APPLIED,
        Map.of("counted", session.equals("ann") ? 1L : 3L, "difference", difference),
        false);
  }
}
