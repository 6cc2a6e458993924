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
 * @param requiredIds earlier writes of other sessions whose rejection rejects this write
 * @param rejectOnPredictedConflict whether a conflict at accept time is binding
 * @param acknowledgedSequence the sequence through which the client has its verdicts, or 0
 * @param link what precedes the write, or null for the session's previous sequence
 * @param acceptedCsn set by the accepting node; see {@link Write#getAcceptedCsn}
 * @param awaitedCsn set by the accepting node; see {@link Write#getAwaitedCsn}
 * @param program the compiled form, if {@link WriteValidator#compile} has attached it
 */
public record WriteRequest(
    String session,
    long sequence,
    @Nullable String procedure,
    int version,
    byte[] args,
    List<Long> requires,
    List<WriteId> requiredIds,
    boolean rejectOnPredictedConflict,
    long acknowledgedSequence,
    @Nullable WriteLink link,
    long acceptedCsn,
    long awaitedCsn,
    byte @Nullable [] program) {
  public static final int LATEST_VERSION = 0;

  public static WriteRequest createCall(
      String session, long sequence, String procedure, byte[] args) {
    return new WriteRequest(
        session,
        sequence,
        procedure,
        LATEST_VERSION,
        args,
        List.of(),
        List.of(),
        false,
        0,
        null,
        0,
        0,
        null);
  }

  public static WriteRequest createCall(
      String session, long sequence, String procedure, Map<String, ?> args) {
    return createCall(session, sequence, procedure, Values.fromJava(args));
  }

  public static WriteRequest createInline(String session, long sequence, byte[] body) {
    return new WriteRequest(
        session,
        sequence,
        null,
        LATEST_VERSION,
        body,
        List.of(),
        List.of(),
        false,
        0,
        null,
        0,
        0,
        null);
  }

  public WriteId getId() {
    return new WriteId(session, sequence);
  }

  /** Returns the write that must precede this one, or null if there is none. */
  public @Nullable WriteId getPredecessor() {
    if (link != null) {
      return link.previous();
    }
    return sequence > 1 ? new WriteId(session, sequence - 1) : null;
  }

  public WriteRequest withVersion(int newVersion) {
    return new WriteRequest(
        session,
        sequence,
        procedure,
        newVersion,
        args,
        requires,
        requiredIds,
        rejectOnPredictedConflict,
        acknowledgedSequence,
        link,
        acceptedCsn,
        awaitedCsn,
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
        requiredIds,
        rejectOnPredictedConflict,
        acknowledgedSequence,
        link,
        acceptedCsn,
        awaitedCsn,
        program);
  }

  public WriteRequest withRequiredIds(List<WriteId> newIds) {
    return new WriteRequest(
        session,
        sequence,
        procedure,
        version,
        args,
        requires,
        newIds,
        rejectOnPredictedConflict,
        acknowledgedSequence,
        link,
        acceptedCsn,
        awaitedCsn,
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
        requiredIds,
        isBinding,
        acknowledgedSequence,
        link,
        acceptedCsn,
        awaitedCsn,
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
        requiredIds,
        rejectOnPredictedConflict,
        newSequence,
        link,
        acceptedCsn,
        awaitedCsn,
        program);
  }

  public WriteRequest withLink(@Nullable WriteLink newLink) {
    return new WriteRequest(
        session,
        sequence,
        procedure,
        version,
        args,
        requires,
        requiredIds,
        rejectOnPredictedConflict,
        acknowledgedSequence,
        newLink,
        acceptedCsn,
        awaitedCsn,
        program);
  }

  public WriteRequest withCsns(long newAcceptedCsn, long newAwaitedCsn) {
    return new WriteRequest(
        session,
        sequence,
        procedure,
        version,
        args,
        requires,
        requiredIds,
        rejectOnPredictedConflict,
        acknowledgedSequence,
        link,
        newAcceptedCsn,
        newAwaitedCsn,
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
        requiredIds,
        rejectOnPredictedConflict,
        acknowledgedSequence,
        link,
        acceptedCsn,
        awaitedCsn,
        newProgram);
  }
}
