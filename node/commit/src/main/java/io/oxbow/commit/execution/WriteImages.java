package io.oxbow.commit.execution;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordChange;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.state.StateView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A replayed write, and each whole record that its execution changed, internal ones included.
 *
 * @param records the whole records after the write; valid only during the call of the consumer
 */
public record WriteImages(
    Write write, Verdict verdict, List<RecordChange> changes, RecordReader records) {
  /** Passes on the images of a command's writes whose CSN is {@code selected}, in CSN order. */
  public static void collectImages(
      StateView beforeCommand,
      CommandOutcome outcome,
      LongPredicate selected,
      Consumer<WriteImages> consumer) {
    Map<RecordKey, byte @Nullable []> changedRows = new HashMap<>();
    RecordReader rows =
        key -> changedRows.containsKey(key) ? changedRows.get(key) : beforeCommand.readValue(key);
    for (DecodedSection section : outcome.decodedSections()) {
      for (List<PendingWrite> writes : section.listWriteGroups()) {
        for (PendingWrite write : writes) {
          Verdict verdict = write.verdict;
          if (verdict == null) {
            continue;
          }
          Execution execution = verdict.outcome() == Outcome.CONFLICT ? null : write.execution;
          boolean isSelected = selected.test(verdict.csn());
          List<RecordChange> changes = new ArrayList<>();
          for (int index = 0; execution != null && index < execution.getEffectCount(); index++) {
            RecordKey key = execution.getEffectKey(index);
            if (isSelected && (key.isInternal() || !SplitRecords.isHiddenKey(key))) {
              changes.add(new RecordChange(key, SplitRecords.readRecord(rows, key), null));
            }
          }
          for (int index = 0; execution != null && index < execution.getEffectCount(); index++) {
            changedRows.put(execution.getEffectKey(index), execution.getEffectValue(index));
          }
          changes.replaceAll(
              change ->
                  new RecordChange(
                      change.key(), change.before(), SplitRecords.readRecord(rows, change.key())));
          if (isSelected) {
            consumer.accept(
                new WriteImages(
                    write.write, verdict, changes, key -> SplitRecords.readRecord(rows, key)));
          }
        }
      }
    }
  }
}
