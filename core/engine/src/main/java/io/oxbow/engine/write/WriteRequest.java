package io.oxbow.engine.write;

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
 * @param retry the exception that the write retries, or null
 * @param program the compiled form, if {@code WriteValidator.compile} has attached it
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
    @Nullable ExceptionRetry retry,
    byte @Nullable [] program) {
  public static final int LATEST_VERSION = 0;

  public static WriteRequest createCall(
      String session, long sequence, String procedure, byte[] args) {
    return createWithDefaults(session, sequence, procedure, args);
  }

  public static WriteRequest createCall(
      String session, long sequence, String procedure, Map<String, ?> args) {
    return createCall(session, sequence, procedure, Values.fromJava(args));
  }

  public static WriteRequest createInline(String session, long sequence, byte[] body) {
    return createWithDefaults(session, sequence, null, body);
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
    Copy copy = new Copy(this);
    copy.version = newVersion;
    return copy.createRequest();
  }

  public WriteRequest withRequires(List<Long> newRequires) {
    Copy copy = new Copy(this);
    copy.requires = newRequires;
    return copy.createRequest();
  }

  public WriteRequest withRequiredIds(List<WriteId> newIds) {
    Copy copy = new Copy(this);
    copy.requiredIds = newIds;
    return copy.createRequest();
  }

  public WriteRequest withRejectOnPredictedConflict(boolean isBinding) {
    Copy copy = new Copy(this);
    copy.rejectOnPredictedConflict = isBinding;
    return copy.createRequest();
  }

  public WriteRequest withAcknowledgedSequence(long newSequence) {
    Copy copy = new Copy(this);
    copy.acknowledgedSequence = newSequence;
    return copy.createRequest();
  }

  public WriteRequest withLink(@Nullable WriteLink newLink) {
    Copy copy = new Copy(this);
    copy.link = newLink;
    return copy.createRequest();
  }

  public WriteRequest withCsns(long newAcceptedCsn, long newAwaitedCsn) {
    Copy copy = new Copy(this);
    copy.acceptedCsn = newAcceptedCsn;
    copy.awaitedCsn = newAwaitedCsn;
    return copy.createRequest();
  }

  public WriteRequest withRetry(ExceptionRetry newRetry) {
    Copy copy = new Copy(this);
    copy.retry = newRetry;
    return copy.createRequest();
  }

  public WriteRequest withProgram(byte[] newProgram) {
    Copy copy = new Copy(this);
    copy.program = newProgram;
    return copy.createRequest();
  }

  private static WriteRequest createWithDefaults(
      String session, long sequence, @Nullable String procedure, byte[] args) {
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
        null,
        null);
  }

  /** The optional components of a request, for changing some of them. */
  private static final class Copy {
    private final WriteRequest original;
    private int version;
    private List<Long> requires;
    private List<WriteId> requiredIds;
    private boolean rejectOnPredictedConflict;
    private long acknowledgedSequence;
    private @Nullable WriteLink link;
    private long acceptedCsn;
    private long awaitedCsn;
    private @Nullable ExceptionRetry retry;
    private byte @Nullable [] program;

    Copy(WriteRequest original) {
      this.original = original;
      version = original.version;
      requires = original.requires;
      requiredIds = original.requiredIds;
      rejectOnPredictedConflict = original.rejectOnPredictedConflict;
      acknowledgedSequence = original.acknowledgedSequence;
      link = original.link;
      acceptedCsn = original.acceptedCsn;
      awaitedCsn = original.awaitedCsn;
      retry = original.retry;
      program = original.program;
    }

    WriteRequest createRequest() {
      return new WriteRequest(
          original.session,
          original.sequence,
          original.procedure,
          version,
          original.args,
          requires,
          requiredIds,
          rejectOnPredictedConflict,
          acknowledgedSequence,
          link,
          acceptedCsn,
          awaitedCsn,
          retry,
          program);
    }
  }
}
