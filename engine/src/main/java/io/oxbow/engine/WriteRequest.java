package io.oxbow.engine;

import io.oxbow.engine.value.Values;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A write as a client sent it, not yet validated.
 *
 * @param procedure the procedure's name, or null for an inline write
 * @param version the procedure version that the client pinned, or {@link #LATEST_VERSION}
 * @param args the canonical map of arguments; for an inline write, the canonical map of {@code
 *     check}, {@code update} and {@code merge}
 * @param requires earlier sequences of the session whose rejection rejects this write
 * @param rejectOnPredictedConflict whether a conflict at accept time is binding
 * @param acknowledgedSequence the sequence through which the client has its verdicts, or 0
 * @param program the compiled form, if {@link WriteValidator#compile} has attached it
 */
public record WriteRequest(
    String session,
    long sequence,
    @Nullable String procedure,
    int version,
    byte[] args,
    List<Long> requires,
    boolean rejectOnPredictedConflict,
    long acknowledgedSequence,
    byte @Nullable [] program) {
  public static final int LATEST_VERSION = 0;

  public static WriteRequest createCall(
      String session, long sequence, String procedure, byte[] args) {
    return new WriteRequest(
        session, sequence, procedure, LATEST_VERSION, args, List.of(), false, 0, null);
  }

  public static WriteRequest createCall(
      String session, long sequence, String procedure, Map<String, ?> args) {
    return createCall(session, sequence, procedure, Values.fromJava(args));
  }

  public static WriteRequest createInline(String session, long sequence, byte[] body) {
    return new WriteRequest(
        session, sequence, null, LATEST_VERSION, body, List.of(), false, 0, null);
  }

  public WriteRequest withVersion(int newVersion) {
    return new WriteRequest(
        session,
        sequence,
        procedure,
        newVersion,
        args,
        requires,
        rejectOnPredictedConflict,
        acknowledgedSequence,
        program);
  }

  public WriteRequest withRequires(List<Long> newRequires) {
    return new WriteRequest(
        session,
        sequence,
        procedure,
        version,
        args,
        newRequires,
        rejectOnPredictedConflict,
        acknowledgedSequence,
        program);
  }

  public WriteRequest withRejectOnPredictedConflict(boolean isBinding) {
    return new WriteRequest(
        session,
        sequence,
        procedure,
        version,
        args,
        requires,
        isBinding,
        acknowledgedSequence,
        program);
  }

  public WriteRequest withAcknowledgedSequence(long newSequence) {
    return new WriteRequest(
        session,
        sequence,
        procedure,
        version,
        args,
        requires,
        rejectOnPredictedConflict,
        newSequence,
        program);
  }

  WriteRequest withProgram(byte[] newProgram) {
    return new WriteRequest(
        session,
        sequence,
        procedure,
        version,
        args,
        requires,
        rejectOnPredictedConflict,
        acknowledgedSequence,
        newProgram);
  }
}
