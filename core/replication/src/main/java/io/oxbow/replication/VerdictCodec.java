package io.oxbow.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.runtime.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Encodes and checks the single verdicts that site nodes resubmit. Thread-safe. */
public final class VerdictCodec {
  private VerdictCodec() {}

  /** Returns no bytes for null. */
  public static ByteString encodeVerdict(@Nullable Verdict verdict) {
    if (verdict == null) {
      return ByteString.EMPTY;
    }
    VerdictRun.Builder run = new VerdictRun.Builder(verdict.sequence(), 0);
    run.addVerdict(verdict);
    return UnsafeByteOperations.unsafeWrap(run.build());
  }

  public static @Nullable Verdict decodeVerdict(long sequence, ByteString encoded) {
    return encoded.isEmpty()
        ? null
        : VerdictRun.decode(sequence, encoded.toByteArray()).findVerdict(sequence);
  }

  static void checkCause(Write write, byte[] cause) {
    Values.validate(cause);
    if (!Execution.isReason(cause)) {
      throw new MalformedDataException("reported write " + write + " has an invalid cause");
    }
  }

  static void checkVerdict(Write write, ByteString encoded) {
    Verdict verdict = decodeVerdict(write.getSequence(), encoded);
    if (verdict == null) {
      return;
    }
    byte[] detail = verdict.detail();
    if (detail != null) {
      Values.validate(detail);
    }
    boolean lacksReason =
        verdict.outcome() == Outcome.CONFLICT && (detail == null || !Execution.isReason(detail));
    if (lacksReason || verdict.outcome() == Outcome.DEFERRED || verdict.csn() < 1) {
      throw new MalformedDataException("reported write " + write + " has an invalid verdict");
    }
  }
}
