package io.oxbow.engine.write;

import io.oxbow.engine.record.ByteHashing;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.ValueValidator;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Invariants;
import io.oxbow.runtime.MalformedDataException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An accepted write: an immutable view of its encoding, safe to share between threads. {@link
 * WriteLayout} describes the encoding.
 */
public final class Write extends WriteLayout {

  /** The most writes of other sessions that a write requires, and the most that it skips. */
  public static final int MAX_REFERENCE_COUNT = 1024;

  /** The built-in procedure that puts and deletes records. */
  public static final String PUT_RECORDS = "put_records";

  private static final byte[] PUT_RECORDS_BYTES = PUT_RECORDS.getBytes(StandardCharsets.UTF_8);

  private final boolean isFallback;
  private final Promotion promotion;

  /**
   * Whether {@link #validateArguments} has passed. Threads may race, since the result is the same.
   */
  private boolean hasValidArguments;

  private Write(byte[] buffer, int offset, int length, boolean isFallback, Promotion promotion) {
    super(buffer, offset, length);
    this.isFallback = isFallback;
    this.promotion = promotion;
  }

  private Write(Write source, byte[] encoded, int newObservedBytes) {
    super(source, encoded, newObservedBytes);
    isFallback = source.isFallback;
    promotion = source.promotion;
  }

  /** Returns a view of {@code encoded}, or throws {@link MalformedDataException}. */
  public static Write wrap(byte[] encoded) {
    return wrap(encoded, 0, encoded.length);
  }

  /** Returns a view of a slice, which must not change while the view is in use. */
  public static Write wrap(byte[] buffer, int offset, int length) {
    return new Write(buffer, offset, length, /* isFallback= */ false, Promotion.NONE);
  }

  /** Returns this copy as a {@linkplain #isFallback fallback}. The mark is not encoded. */
  public Write asFallback() {
    return new Write(buffer, start, end - start, /* isFallback= */ true, promotion);
  }

  /** Returns this copy with {@code newPromotion}, which is not encoded. */
  public Write withPromotion(Promotion newPromotion) {
    return newPromotion == promotion
        ? this
        : new Write(buffer, start, end - start, isFallback, newPromotion);
  }

  public Promotion getPromotion() {
    return promotion;
  }

  /** Returns whether a tentative view runs this copy only if it can run no earlier one. */
  public boolean isFallback() {
    return isFallback;
  }

  /** Encodes {@code request} in the format version that every member reads. */
  public static Write create(
      WriteRequest request, Caller caller, String site, long acceptTimeMillis) {
    return create(request, caller, site, acceptTimeMillis, MEMBER_FORMAT_VERSION);
  }

  /**
   * Encodes {@code request} as given, with no prediction. Nodes call {@code WriteValidator}, which
   * first checks the request and resolves its procedure version.
   *
   * @param formatVersion from {@code Catalog.getWriteFormatVersion}; a lower one counts as the
   *     lowest of those
   */
  public static Write create(
      WriteRequest request, Caller caller, String site, long acceptTimeMillis, int formatVersion) {
    ByteWriter writer =
        WriteEncoder.encodeWrite(request, caller, site, acceptTimeMillis, formatVersion);
    return wrap(writer.getBuffer(), 0, writer.getLength());
  }

  /** Returns the {@link #getContentHash} that {@code request} has once it is accepted. */
  public static long computeContentHash(WriteRequest request) {
    ByteWriter writer = new ByteWriter(64 + request.args().length);
    WriteEncoder.writeContent(writer, request);
    return ByteHashing.computeHash(writer.getBuffer(), 0, writer.getLength());
  }

  /** Returns a copy that has what {@code execution} observed and chose, and what it predicts. */
  public Write withPrediction(Execution execution) {
    byte[] payload =
        switch (execution.getOutcome()) {
          case APPLIED, MERGED -> execution.getResult();
          case CONFLICT -> isRejectOnPredictedConflict() ? execution.getReason() : null;
          case DEFERRED -> null;
        };
    Write predicted =
        copyWith(execution.getObserved(), execution.getOutcome().getCode() + 1, payload);
    byte[] guardedKeys = execution.getGuardedKeys();
    if (guardedKeys != null && !isPredictionWithheld()) {
      predicted = predicted.withExtension(WriteExtension.GUARDED_KEYS, guardedKeys);
    }
    byte[] choice = execution.getChoice();
    return choice == null ? predicted : predicted.withExtension(WriteExtension.CHOICE, choice);
  }

  /** Returns a copy whose prediction no reply may report, and which thus waives no restriction. */
  public Write withWithheldPrediction() {
    return withExtension(WriteExtension.GUARDED_KEYS, new byte[0]);
  }

  public boolean isPredictionWithheld() {
    byte[] hashes = findExtension(WriteExtension.GUARDED_KEYS);
    return hashes != null && hashes.length == 0;
  }

  /** Returns whether {@link #withBindingConflict} is possible. */
  public boolean canBindConflict() {
    return isRejectOnPredictedConflict() || hasFeature(WriteFeature.DEFAULT_BINDING_CONFLICTS);
  }

  /** Returns a copy that every execution rejects as {@code conflict} does. */
  public Write withBindingConflict(Execution conflict) {
    Invariants.check(canBindConflict(), "%s cannot take a binding conflict", this);
    return copyWith(conflict.getObserved(), Outcome.CONFLICT.getCode() + 1, conflict.getReason());
  }

  /** Returns a copy with {@code observed}, a canonical value. This write must have none yet. */
  public Write withObserved(byte[] observed) {
    return copyWith(observed, buffer[predictionStart], readPredictionPayload());
  }

  /** Returns a copy with the facts of a {@code FirstAcceptance}. This write is newly created. */
  public Write withFirstCopy(String firstSite, boolean wasDeferred) {
    Invariants.check(firstSiteStart == predictionStart, "%s cannot take a first site", this);
    boolean isOtherSite = !firstSite.equals(getSite());
    ByteWriter writer = new ByteWriter(getLength() + firstSite.length() + 1);
    writer.writeRaw(buffer, start, predictionStart - start);
    writer.getBuffer()[contextStart - start] =
        (byte)
            (contextFlags
                | (isOtherSite ? HAS_FIRST_SITE : 0)
                | (wasDeferred ? WAS_FIRST_COPY_DEFERRED : 0));
    if (isOtherSite) {
      writer.writeString(firstSite);
    }
    writer.writeRaw(buffer, predictionStart, end - predictionStart);
    return wrap(writer.getBuffer(), 0, writer.getLength());
  }

  /** Returns a copy that no view runs before it has reached the accepted CSN. */
  public Write withFollowedReads() {
    byte[] encoded = Arrays.copyOfRange(buffer, start, end);
    encoded[contextStart - start] = (byte) (contextFlags | FOLLOWS_ACCEPTED_CSN);
    return wrap(encoded, 0, encoded.length);
  }

  /** Returns a copy with {@code content} for {@code extension}, which this write lacks so far. */
  public Write withExtension(WriteExtension extension, byte[] content) {
    Invariants.check(
        hasFeature(WriteFeature.EXTENSIONS) && findExtension(extension) == null,
        "%s cannot take the extension %s",
        this,
        extension);
    int position = findExtensionStart(extension.tag);
    ByteWriter writer =
        new ByteWriter(getLength() + 1 + ByteWriter.computeBytesLength(content.length));
    writer.writeRaw(buffer, start, position - start);
    writer.writeByte(extension.tag);
    writer.writeBytes(content);
    writer.writeRaw(buffer, position, end - position);
    return new Write(this, writer.getBuffer(), 0);
  }

  /** Returns a copy of the content of {@code extension}, or null if it is absent. */
  public byte @Nullable [] findExtension(WriteExtension extension) {
    int position = findExtensionStart(extension.tag);
    return position < end && buffer[position] == extension.tag
        ? createReader(position + 1).readBytes()
        : null;
  }

  /** Returns whether the write has a {@link WriteExtension#REFUSAL}, and so can have no effect. */
  public boolean isRefusedCall() {
    return findExtension(WriteExtension.REFUSAL) != null;
  }

  /** Returns the site that first acknowledged the write, as far as its client has said. */
  public String getFirstSite() {
    return hasField(HAS_FIRST_SITE) ? createReader(firstSiteStart).readString() : getSite();
  }

  public boolean wasFirstCopyDeferred() {
    return hasField(WAS_FIRST_COPY_DEFERRED);
  }

  /** Returns a copy with another prediction, and with {@code observed} unless that is null. */
  private Write copyWith(
      byte @Nullable [] observed, int predictionCode, byte @Nullable [] payload) {
    byte[] payloadBytes = payload == null ? NO_BYTES : payload;
    int extensionsStart = findExtensionStart(0);
    ByteWriter writer =
        new ByteWriter(
            predictionStart
                - start
                + (observed == null ? 0 : ByteWriter.computeBytesLength(observed.length))
                + 1
                + ByteWriter.computeBytesLength(payloadBytes.length)
                + end
                - extensionsStart);
    writer.writeRaw(buffer, start, predictionStart - start);
    if (observed != null) {
      Invariants.check(
          hasFeature(WriteFeature.CONTEXT) && !hasField(HAS_OBSERVED),
          "%s cannot take observed values",
          this);
      writer.getBuffer()[contextStart - start] = (byte) (contextFlags | HAS_OBSERVED);
      writer.writeBytes(observed);
    }
    writer.writeByte(predictionCode);
    writer.writeBytes(payloadBytes);
    writer.writeRaw(buffer, extensionsStart, end - extensionsStart);
    return new Write(this, writer.getBuffer(), observed == null ? 0 : observed.length);
  }

  /** Returns a copy of the observed values, or null. Like the arguments, they may be malformed. */
  public byte @Nullable [] getObserved() {
    return observedStart == predictionStart
        ? null
        : Arrays.copyOfRange(buffer, observedStart, predictionStart);
  }

  public int getFormatVersion() {
    return buffer[start];
  }

  public boolean hasFeature(WriteFeature feature) {
    return feature.isEnabledIn(getFormatVersion());
  }

  /** Returns the CSN of the accepting node's published view, or 0 in format version 1. */
  public long getAcceptedCsn() {
    return acceptedCsn;
  }

  /**
   * Returns a CSN that covers the write's predecessors, if the accepting node's view lacked them,
   * and otherwise 0. A view before that CSN defers the write.
   */
  public long getAwaitedCsn() {
    return hasField(HAS_AWAITED_CSN) ? createContextReader(HAS_AWAITED_CSN).readVarint() : 0;
  }

  /** Returns the CSN that a view needs for the write's predecessors and followed reads, or 0. */
  public long getRequiredCsn() {
    return Math.max(getAwaitedCsn(), hasField(FOLLOWS_ACCEPTED_CSN) ? acceptedCsn : 0);
  }

  /** Returns what precedes the write, or null if that is the session's previous sequence. */
  public @Nullable WriteLink getLink() {
    return hasField(HAS_LINK) ? WriteLink.readFrom(createContextReader(HAS_LINK), sequence) : null;
  }

  /** Returns the write that precedes this one, or null. */
  public @Nullable WriteId getPredecessor() {
    WriteLink link = getLink();
    if (link != null) {
      return link.previous();
    }
    return sequence == 1 ? null : new WriteId(getSessionKey().getSession(), sequence - 1);
  }

  /** Returns the exception that the write retries, or null. */
  public @Nullable ExceptionRetry getRetry() {
    if (!hasField(HAS_RETRY)) {
      return null;
    }
    ByteReader reader = createContextReader(HAS_LINK);
    if (hasField(HAS_LINK)) {
      var _ = WriteLink.readFrom(reader, sequence);
    }
    return ExceptionRetry.readFrom(reader, getFormatVersion());
  }

  /** Returns the array that holds the encoding, at {@link #getOffset}. */
  public byte[] getBuffer() {
    return buffer;
  }

  public int getOffset() {
    return start;
  }

  public int getLength() {
    return end - start;
  }

  /** Returns the encoding, which is the wrapped array itself unless that has other content. */
  public byte[] getEncoded() {
    return getLength() == buffer.length ? buffer : Arrays.copyOfRange(buffer, start, end);
  }

  /** Returns a new key on each call. */
  public SessionKey getSessionKey() {
    return SessionKey.copyOf(buffer, principalStart, principalEnd, sessionEnd);
  }

  public long getSequence() {
    return sequence;
  }

  /** Returns the sequence through which the client has its verdicts. It is below this one. */
  public long getAcknowledgedSequence() {
    return acknowledgedSequence;
  }

  /** Returns the site that accepted the write, whose rights apply to it. */
  public String getSite() {
    return decodeString(siteStart, siteEnd);
  }

  public String getCredentialId() {
    return decodeString(credentialStart, credentialEnd);
  }

  public Role getRole() {
    return ROLES_BY_RANK[buffer[start + 1]];
  }

  public boolean isAdmin() {
    return getRole() == Role.ADMIN;
  }

  public long getAcceptTimeMillis() {
    return acceptTimeMillis;
  }

  public boolean isRejectOnPredictedConflict() {
    return (buffer[contentStart] & REJECT_ON_PREDICTED_CONFLICT) != 0;
  }

  /** Returns the required sequences in descending order. Allocates nothing if there are none. */
  public long[] getRequires() {
    if (buffer[contentStart + 1] == 0) {
      return NO_SEQUENCES;
    }
    ByteReader reader = createReader(contentStart + 1);
    long[] sequences = new long[reader.readLength()];
    for (int index = 0; index < sequences.length; index++) {
      sequences[index] = sequence - reader.readVarint();
    }
    return sequences;
  }

  /** Returns the required writes of other sessions. Allocates nothing if there are none. */
  public List<WriteId> getRequiredIds() {
    if ((buffer[contentStart] & HAS_REQUIRED_IDS) == 0) {
      return List.of();
    }
    ByteReader reader = createReader(contentStart + 1);
    skipRequires(reader);
    return WriteId.readList(reader, sequence);
  }

  public boolean isInline() {
    return procedureStart == procedureEnd;
  }

  /** Returns false for a built-in procedure that writes only internal partitions at a site. */
  public boolean mayChangeRecords() {
    return procedureVersion != 0 || isInline() || isPutRecords();
  }

  /** Returns whether the write names the built-in procedure {@link #PUT_RECORDS}. */
  public boolean isPutRecords() {
    return Arrays.equals(
        buffer, procedureStart, procedureEnd, PUT_RECORDS_BYTES, 0, PUT_RECORDS_BYTES.length);
  }

  /** Returns the procedure's name, which is empty for an inline write. */
  public String getProcedure() {
    return decodeString(procedureStart, procedureEnd);
  }

  /** Returns the version that the write runs, which is 0 for a built-in or inline write. */
  public int getProcedureVersion() {
    return procedureVersion;
  }

  /** Returns a copy of the arguments as the client sent them, or of the inline body's source. */
  public byte[] getArgs() {
    return Arrays.copyOfRange(buffer, argsStart, argsEnd);
  }

  public byte[] getProgram() {
    ByteReader reader = createReader(argsEnd);
    reader.readVarint();
    return reader.readBytes();
  }

  /** Hashes the principal, the session and the sequence. */
  public long computeIdHash() {
    return ByteHashing.computeHash(
        ByteHashing.computeHash(buffer, principalStart, sessionEnd), sequence);
  }

  /** Hashes everything in which two copies of one write may differ. */
  public long computeCopyHash() {
    return ByteHashing.computeHash(buffer, start, end);
  }

  /** Hashes the procedure name, arguments, requires and flags: what a retry must repeat. */
  public long getContentHash() {
    return ByteHashing.computeHash(buffer, contentStart, argsEnd);
  }

  /** Returns the bytes that {@link #getContentHash} covers. */
  ByteBuffer getContent() {
    return ByteBuffer.wrap(buffer, contentStart, argsEnd - contentStart);
  }

  /** Returns the outcome that the client was told, or null if it was told none. */
  public @Nullable Outcome getPredictedOutcome() {
    return buffer[predictionStart] == 0 ? null : Outcome.fromCode(buffer[predictionStart] - 1);
  }

  /** Returns the result that the client was told, or null if it was told none. */
  public byte @Nullable [] getPredictedResult() {
    return getPredictedOutcome() == Outcome.CONFLICT ? null : readPredictionPayload();
  }

  /** Returns whether {@code execution} has another outcome or result than predicted. */
  public boolean differsFromPrediction(Execution execution) {
    return differsFromPrediction(execution.getOutcome(), execution.getDetail());
  }

  /** Returns whether the prediction has another outcome, or a result other than {@code detail}. */
  public boolean differsFromPrediction(Outcome outcome, byte @Nullable [] detail) {
    Outcome predicted = getPredictedOutcome();
    if (predicted == null || predicted == Outcome.DEFERRED) {
      return false;
    }
    return predicted != outcome
        || (predicted != Outcome.CONFLICT && !Arrays.equals(readPredictionPayload(), detail));
  }

  /** Returns the reason of a predicted conflict that binds this copy, otherwise null. */
  public byte @Nullable [] getBindingReason() {
    return getPredictedOutcome() == Outcome.CONFLICT && canBindConflict()
        ? readPredictionPayload()
        : null;
  }

  /** Throws {@link MalformedDataException} unless the arguments are a canonical value. */
  public void validateArguments() {
    if (!hasValidArguments) {
      ValueValidator.validate(buffer, getArgsStart(), getArgsEnd(), Values.MAX_DEPTH);
      hasValidArguments = true;
    }
  }

  /** Loads the write into the processor's cache. The caller must use the result. */
  public int loadBytes() {
    return buffer[start] + buffer[getArgsStart()] + buffer[getArgsEnd() - 1] + buffer[end - 1];
  }

  @Override
  public String toString() {
    return getSessionKey() + "#" + sequence + " " + (isInline() ? "inline" : getProcedure());
  }

  private byte @Nullable [] readPredictionPayload() {
    byte[] payload = createReader(predictionStart + 1).readBytes();
    return payload.length == 0 ? null : payload;
  }

  private String decodeString(int from, int to) {
    return new String(buffer, from, to - from, StandardCharsets.UTF_8);
  }
}
