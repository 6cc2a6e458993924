package io.oxbow.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.checker.history.EventCodec;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.HistoryEvent.Acknowledgement;
import io.oxbow.checker.history.HistoryEvent.Link;
import io.oxbow.checker.history.HistoryEvent.Requirement;
import io.oxbow.checker.history.HistoryEvent.Skip;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.HistoryEvent.Write;
import io.oxbow.checker.history.Operation;
import io.oxbow.checker.history.RecordedOutcome;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LinkCheckTest {
  private final List<HistoryEvent> events = new ArrayList<>();

  @Test
  void linkedSessionMustCommitAfterItsPredecessor() {
    addCommittedWrite("a", 1, 20);
    addCommittedWrite("b", 2, 10);
    assertThatThrownBy(this::findViolations).hasMessageContaining("incomplete");

    events.add(Link.createFirst("b", 2));
    assertThat(findViolations()).isEmpty();

    events.add(new Link("b", 2, "a", 1));
    assertThat(findViolations()).containsExactly(Check.SESSION_GUARANTEES);
  }

  @Test
  void onlySkippedWriteMayRunLateOrNever() {
    addWrite("a", 1);
    addCommittedWrite("a", 2, 30);
    addCommittedWrite("a", 3, 20);
    events.add(new Acknowledgement("a", 3));
    assertThat(findViolations())
        .containsExactly(Check.EXACTLY_ONE_VERDICT, Check.SESSION_GUARANTEES);

    events.addAll(List.of(new Skip("a", 1), new Skip("a", 2)));
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void rejectionInAnotherSessionRejectsTheDependentWrite() {
    addWrite("a", 1);
    events.add(new Skip("a", 1));
    addWrite("a", 2, 1L);
    addRejection("a", 2, 10, "dependency_unknown");
    addWrite("b", 3);
    events.add(new Link("b", 3, "a", 2));
    addRejection("b", 3, 11, "dependency_rejected");
    assertThat(findViolations()).containsExactly(Check.SERIAL_EXECUTION);

    events.add(new Requirement("b", 3, "a", 2));
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void writeMustNotCommitBeforeItsDependencyHasRun() {
    addCommittedWrite("a", 1, 20);
    addCommittedWrite("b", 2, 10);
    events.addAll(List.of(Link.createFirst("b", 2), new Requirement("b", 2, "a", 1)));

    assertThat(findViolations()).containsExactly(Check.SERIAL_EXECUTION);
  }

  private void addWrite(String session, long sequence, Long... requires) {
    events.add(
        new Write(session, sequence, new Operation("noop", Map.of()), List.of(requires), false));
  }

  private void addCommittedWrite(String session, long sequence, long csn) {
    addWrite(session, sequence);
    events.add(new Verdict(session, sequence, csn, true, RecordedOutcome.APPLIED, Map.of(), false));
  }

  private void addRejection(String session, long sequence, long csn, String code) {
    events.add(
        new Verdict(
            session, sequence, csn, false, RecordedOutcome.CONFLICT, Map.of("code", code), false));
  }

  private Set<Check> findViolations() {
    try (HistoryChecker checker = new HistoryChecker()) {
      for (HistoryEvent event : events) {
        ByteWriter encoded = new ByteWriter(64);
        EventCodec.writeEvent(encoded, event);
        checker.accept(EventCodec.readEvent(new ByteReader(encoded.toByteArray())));
      }
      return checker.finishCheck().getViolationCounts().keySet();
    }
  }
}
