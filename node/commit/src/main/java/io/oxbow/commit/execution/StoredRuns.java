package io.oxbow.commit.execution;

import io.oxbow.commit.log.RunReference;
import io.oxbow.commit.log.WriteLogReader;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds verdict runs in the applied state, which does not change during a pass. Duplicates come in
 * sequence and ask each replica set of their session, so it keeps each set's last answer, also when
 * that was an absence. It has the owner of its pass.
 */
final class StoredRuns {
  private record Key(String replicaSet, SessionKey session) {}

  /** The sequences {@code first} to {@code last} are all in {@code run}, or all in no run. */
  private record Answer(long first, long last, @Nullable VerdictRun run) {}

  private final CommitState state;

  /** The runs of a block's sessions refer to the same record of the write log. */
  private final WriteLogReader log;

  private final Map<Key, Answer> answers = new HashMap<>();

  StoredRuns(CommitState state) {
    this.state = state;
    log = new WriteLogReader(state.getWriteLog());
  }

  /** Returns the run of {@code replicaSet} that holds {@code sequence}, or null. */
  @Nullable VerdictRun findRun(String replicaSet, SessionKey session, long sequence) {
    Key key = new Key(replicaSet, session);
    Answer answer = answers.get(key);
    if (answer == null || sequence < answer.first() || sequence > answer.last()) {
      answer = state.readHeldView(view -> readAnswer(view, key, sequence));
      answers.put(key, answer);
    }
    return answer.run();
  }

  private Answer readAnswer(StateView unresolved, Key key, long sequence) {
    SetRecords set = new SetRecords(key.replicaSet());
    Effect record =
        unresolved.findCeiling(
            set.createSessionPrefix(key.session()),
            set.createVerdictRunKey(key.session(), sequence));
    if (record == null) {
      return new Answer(sequence, Long.MAX_VALUE, null);
    }
    RunReference reference = RunReference.find(record);
    if (reference != null && reference.firstSequence() > sequence) {
      return new Answer(sequence, reference.firstSequence() - 1, null);
    }
    VerdictRun run =
        VerdictRun.decode(
            SetRecords.getKeyNumber(record.key()), log.resolveRecord(record).getLiveValue());
    return run.firstSequence() > sequence
        ? new Answer(sequence, run.firstSequence() - 1, null)
        : new Answer(sequence, run.lastSequence(), run);
  }
}
