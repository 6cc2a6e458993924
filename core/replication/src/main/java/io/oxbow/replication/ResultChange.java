package io.oxbow.replication;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteFeature;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The prediction that a verdict contradicts, or {@link #NONE}. The verdict keeps it, because the
 * write's exception can be cleared or listed at another site before the client asks.
 *
 * @param predictedOutcome null only in {@link #NONE}
 */
public record ResultChange(@Nullable Outcome predictedOutcome, byte @Nullable [] predictedResult) {
  /** The verdict is as predicted, or the write had no prediction. */
  public static final ResultChange NONE = new ResultChange(null, null);

  /** Returns null if {@code write} lacks {@link WriteFeature#RESULT_CHANGES}. */
  public static @Nullable ResultChange compare(
      Write write, Outcome outcome, byte @Nullable [] detail) {
    return write.hasFeature(WriteFeature.RESULT_CHANGES)
        ? compareCopy(write, outcome, detail)
        : null;
  }

  /**
   * The same for a later copy of any version, since its verdict already claims a change or none.
   */
  public static ResultChange compareCopy(Write write, Outcome outcome, byte @Nullable [] detail) {
    if (!write.differsFromPrediction(outcome, detail)) {
      return NONE;
    }
    ResultChange change = new ResultChange(write.getPredictedOutcome(), write.getPredictedResult());
    // A duplicate or a resubmission can repeat a verdict that its site stores withheld.
    return Verdict.isWithheld(outcome, detail) ? change.withholdResult() : change;
  }

  /** Of the changes of two copies of one write, returns one that is changed, if there is one. */
  public static @Nullable ResultChange selectChanged(
      @Nullable ResultChange preferred, @Nullable ResultChange other) {
    return preferred == null || preferred.isChanged() || other == null ? preferred : other;
  }

  public static ResultChange readFrom(ByteReader input) {
    int code = input.readByte();
    if (code == 0) {
      return NONE;
    }
    byte[] result = input.readBytes();
    return new ResultChange(Outcome.fromCode(code - 1), result.length == 0 ? null : result);
  }

  public boolean isChanged() {
    return predictedOutcome != null;
  }

  public void writeTo(ByteWriter output) {
    output.writeByte(predictedOutcome == null ? 0 : predictedOutcome.getCode() + 1);
    if (predictedOutcome != null) {
      output.writeBytes(predictedResult == null ? new byte[0] : predictedResult);
    }
  }

  public ResultChange withholdResult() {
    return predictedResult == null
        ? this
        : new ResultChange(predictedOutcome, Verdict.encodeWithheld());
  }
}
