package io.oxbow.commit.execution;

import io.oxbow.engine.Execution;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.Write;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A replayed write, and each record that its execution changed, internal ones included. */
public record WriteImages(Write write, Verdict verdict, List<Change> changes) {
  /** A record's stored value before and after the write; null if it was absent. */
  public record Change(RecordKey key, byte @Nullable [] before, byte @Nullable [] after) {}

  /** Passes on the images of a command's writes whose CSN is {@code selected}, in CSN order. */
  static void collectImages(
      StateView beforeCommand,
      CommandOutcome outcome,
      LongPredicate selected,
      Consumer<WriteImages> consumer) {
    Map<RecordKey, Change> lastChanges = new HashMap<>();
    for (DecodedSection section : outcome.decodedSections()) {
      for (List<? extends CommandWrite> writes : CommandLogger.listWriteGroups(section)) {
        for (CommandWrite write : writes) {
          Verdict verdict = write.verdict;
          if (verdict == null) {
            continue;
          }
          Execution execution =
              verdict.outcome() == Outcome.CONFLICT ? null : write.toPending().execution;
          List<Change> changes = new ArrayList<>();
          for (int index = 0; execution != null && index < execution.getEffectCount(); index++) {
            RecordKey key = execution.getEffectKey(index);
            Change last = lastChanges.get(key);
            byte[] before = last != null ? last.after() : readValue(beforeCommand, key);
            changes.add(new Change(key, before, execution.getEffectValue(index)));
            lastChanges.put(key, changes.getLast());
          }
          if (selected.test(verdict.csn())) {
            consumer.accept(new WriteImages(write.getWrite(), verdict, changes));
          }
        }
      }
    }
  }

  private static byte @Nullable [] readValue(StateView view, RecordKey key) {
    Effect record = view.get(key);
    return record == null ? null : record.value();
  }
}
