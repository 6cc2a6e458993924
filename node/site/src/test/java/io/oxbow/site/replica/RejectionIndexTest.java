package io.oxbow.site.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictRun;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RejectionIndexTest {
  private static final SessionKey SESSION = SessionKey.of("scanner", "session");

  private final RejectionIndex index = new RejectionIndex();

  @Test
  void excludesOnlySequencesFromTheFirstRunOn() {
    assertThat(index.mayBeRejected(SESSION, 5)).isTrue();
    index.addRun(SESSION, createRun(3, Outcome.APPLIED), () -> 0);
    index.addRun(SESSION, createRun(4, Outcome.CONFLICT), () -> 0);
    index.addRun(SESSION, createRun(5, Outcome.MERGED), () -> 0);

    assertThat(listCandidates(7)).containsExactly(1L, 2L, 4L);
  }

  @Test
  void keepsEvictedRejectionsAsCandidates() {
    int lastSequence = 2 * (RejectionIndex.MAX_REJECTIONS_PER_SESSION + 2);
    for (int sequence = 1; sequence <= lastSequence; sequence++) {
      Outcome outcome = sequence % 2 == 0 ? Outcome.CONFLICT : Outcome.APPLIED;
      index.addRun(SESSION, createRun(sequence, outcome), () -> 0);
    }

    assertThat(listCandidates(lastSequence))
        .containsExactlyElementsOf(
            LongStream.rangeClosed(1, lastSequence)
                .filter(sequence -> sequence <= 4 || sequence % 2 == 0)
                .boxed()
                .toList());
  }

  @Test
  void ignoresExpiredRunsAndThoseBeforeTheLast() {
    index.addRun(SESSION, new VerdictRun(1, 1, 0, List.of()), () -> 0);
    index.addRun(SESSION, createRun(2, Outcome.APPLIED), () -> 3);

    assertThat(listCandidates(3)).containsExactly(1L, 2L, 3L);
  }

  @Test
  void keepsARejectionFromAnotherSiteAsACandidate() {
    index.addRun(SESSION, createRun(1, Outcome.APPLIED), () -> 0);
    index.addRun(SESSION, createRun(2, Outcome.CONFLICT), () -> 0);

    assertThat(listCandidates(2)).contains(2L);
  }

  @Test
  void keepsRejectionsOfEvictedSessionsAsCandidates() {
    index.addRun(SESSION, createRun(1, Outcome.APPLIED), () -> 0);
    index.addRun(SESSION, createRun(2, Outcome.CONFLICT), () -> 0);
    for (int other = 0; other < RejectionIndex.MAX_SESSION_COUNT; other++) {
      index.addRun(
          SessionKey.of("scanner", "other" + other), createRun(1, Outcome.APPLIED), () -> 0);
    }
    index.addRun(SESSION, createRun(3, Outcome.APPLIED), () -> 0);

    assertThat(listCandidates(4)).containsExactly(1L, 2L);
  }

  @Test
  void keepsALateRejectionAndThoseAfterItAsCandidates() {
    index.addRun(SESSION, createRun(1, Outcome.APPLIED), () -> 1);
    index.addRun(SESSION, createRun(3, Outcome.CONFLICT), () -> 3);
    index.addRun(SESSION, createRun(2, Outcome.CONFLICT), () -> 3);

    assertThat(listCandidates(3)).contains(2L, 3L);
  }

  private List<Long> listCandidates(long lastSequence) {
    return LongStream.rangeClosed(1, lastSequence)
        .filter(sequence -> index.mayBeRejected(SESSION, sequence))
        .boxed()
        .toList();
  }

  /** Returns a run of one verdict, whose CSN equals its sequence. */
  private static VerdictRun createRun(long sequence, Outcome outcome) {
    return new VerdictRun(
        sequence, sequence, 0, List.of(new Verdict(sequence, sequence, outcome, null, 0)));
  }
}
