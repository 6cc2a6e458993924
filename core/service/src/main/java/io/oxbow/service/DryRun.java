package io.oxbow.service;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.state.Effect;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a write would do on one view.
 *
 * @param detail the result, or for a conflict the reason
 * @param changes the whole records that it would leave; one without a value is a deletion
 * @param csn the view's committed prefix
 */
public record DryRun(Outcome outcome, byte @Nullable [] detail, List<Effect> changes, long csn) {
  /** The state on which a node runs the write. */
  public record Inputs(
      String site, Catalog catalog, long csn, RecordReader rows, long wallClockMillis) {}

  /** A dry run, or the refusal that the write would get. */
  public interface Answer {
    void deliver(Responder<DryRun> responder, SessionToken token);
  }

  /** Validates {@code request}, and runs it with {@code executor}, which must change nothing. */
  public static Answer execute(
      Inputs inputs, Caller caller, WriteRequest request, Function<Write, Execution> executor) {
    if (!request.requires().isEmpty() || !request.requiredIds().isEmpty()) {
      return createRefusal(
          new Refusal(ErrorCode.INVALID, "a dry run cannot have requires", "requires", 0));
    }
    Write write;
    try {
      write =
          new WriteValidator()
              .validate(
                  inputs.catalog(),
                  request.withLink(null).withCsns(inputs.csn(), 0),
                  caller,
                  inputs.site(),
                  inputs.wallClockMillis());
    } catch (WriteRefusedException e) {
      return createRefusal(Refusal.fromException(e));
    }
    WriteRefusedException closed = WriteValidator.findClosedVersion(inputs.catalog(), write);
    if (closed != null) {
      return createRefusal(Refusal.fromException(closed));
    }
    Execution execution = executor.apply(write);
    DryRun run =
        new DryRun(
            execution.getOutcome(),
            execution.getDetail(),
            listChanges(execution, inputs.rows()),
            inputs.csn());
    return (responder, token) -> responder.respond(run, token);
  }

  private static Answer createRefusal(Refusal refusal) {
    return (responder, _) -> responder.refuse(refusal);
  }

  private static List<Effect> listChanges(Execution execution, RecordReader rows) {
    Map<RecordKey, byte @Nullable []> effects = new TreeMap<>();
    for (int index = 0; index < execution.getEffectCount(); index++) {
      effects.put(execution.getEffectKey(index), execution.getEffectValue(index));
    }
    RecordReader newRows = key -> effects.containsKey(key) ? effects.get(key) : rows.read(key);
    return effects.keySet().stream()
        .filter(key -> !key.isInternal() && !SplitRecords.isHiddenKey(key))
        .map(key -> new Effect(key, 0, SplitRecords.readRecord(newRows, key)))
        .toList();
  }
}
