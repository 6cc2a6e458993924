package io.oxbow.engine;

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
 * An accepted write: an immutable view of its encoding, safe to share between threads.
 *
 * <pre>
 * sender:     format version, role, site, session key, credential id, acknowledged sequence
 * content:    flags, requires (distances back), [required ids], procedure name (empty if inline),
 *             arguments
 * acceptance: procedure version, compiled program, sequence, accept time
 * context:    presence flags, [accepted CSN], [awaited CSN], [link], [retry],
 *             [first site], [observed values]
 * prediction: 0 or outcome code + 1, then the result or the binding reason
 * extensions: a tag and bytes for each present {@link WriteExtension}, by ascending tag
 * </pre>
 *
 * <p>A field in brackets is present only if its flag is set. Version 1 has no required ids and no
 * context.
 *
 * <p>Fields that repeat from write to write are adjacent, so that a block compresses well. The
 * content section is exactly what {@link #getContentHash} covers. Wrapping checks the framing; the
 * executor checks the arguments and the program, and rejects the write if they are malformed.
 */
public final class Write {
  /** The largest distance from a write's sequence back to one that it requires. */
  public static final int MAX_REQUIRES_DISTANCE = 1024;

  /** The limit on the encoded arguments or inline body. */
  public static final int MAX_ARGUMENT_BYTES = 1 << 20;

  /** The most writes of other sessions that a write requires, and the most that it skips. */
  public static final int MAX_REFERENCE_COUNT = 1024;

  private static final int FORMAT_VERSION = 5;

  /** The last version that a site of the previous release can read. */
  private static final int PREVIOUS_FORMAT_VERSION = 4;

  // Flags of the content.
  private static final int REJECT_ON_PREDICTED_CONFLICT = 1;
  private static final int HAS_REQUIRED_IDS = 2;

  // Flags of the context.
  private static final int HAS_ACCEPTED_CSN = 1;
  private static final int HAS_AWAITED_CSN = 2;
  private static final int HAS_LINK = 4;
  private static final int HAS_OBSERVED = 8;
  private static final int HAS_RETRY = 16;
  private static final int HAS_FIRST_SITE = 32;
  private static final int WAS_FIRST_COPY_DEFERRED = 64;
  private static final int FOLLOWS_ACCEPTED_CSN = 128;

  private static final Role[] ROLES_BY_RANK = {Role.SCANNER, Role.SUPERVISOR, Role.ADMIN};
  private static final long[] NO_SEQUENCES = {};
  private static final byte[] NO_BYTES = {};

  /** Enough for the numbers and the procedure name of most writes. */
  private static final int TYPICAL_FIELD_BYTES = 72;

  private final byte[] buffer;
  private final int start;
  private final int end;
  private final long sequence;
  private final long acknowledgedSequence;
  private final long acceptTimeMillis;
  private final int procedureVersion;
  private final int contentStart;
  private final int contextStart;
  private final int contextFlags;
  private final long acceptedCsn;
  private final int firstSiteStart;
  private final int predictionStart;
  private final boolean isFallback;
  private final Promotion promotion;

  final int siteStart;
  final int siteEnd;
  final int principalStart;
  final int principalEnd;
  private final int sessionEnd;
  final int credentialStart;
  final int credentialEnd;
  final int procedureStart;
  final int procedureEnd;
  final int argsStart;
  final int argsEnd;

  /**
   * The observed values lie from here to {@link #getObservedEnd}; the range is empty without any.
   */
  final int observedStart;

  private Write(byte[] buffer, int offset, int length, boolean isFallback, Promotion promotion) {
    this.promotion = promotion;
    this.isFallback = isFallback;
    this.buffer = buffer;
    start = offset;
    end = offset + length;
    ByteReader reader = new ByteReader(buffer, offset, length);
    int formatVersion = reader.readVersion(FORMAT_VERSION, "write");
    int roleRank = reader.readByte();
    siteStart = reader.skip(reader.readLength());
    siteEnd = reader.getPosition();
    principalStart = reader.skip(reader.readLength());
    sessionEnd = reader.getPosition();
    principalEnd = SessionKey.findSeparator(buffer, principalStart, sessionEnd);
    credentialStart = reader.skip(reader.readLength());
    credentialEnd = reader.getPosition();
    acknowledgedSequence = reader.readVarint();

    contentStart = reader.getPosition();
    int flags = reader.readByte();
    long requiresDistance = skipRequires(reader);
    long lastRequiredSequence = (flags & HAS_REQUIRED_IDS) == 0 ? 0 : skipRequiredIds(reader);
    procedureStart = reader.skip(reader.readLength());
    procedureEnd = reader.getPosition();
    argsStart = reader.skip(reader.readLength());
    argsEnd = reader.getPosition();

    long version = reader.readVarint();
    procedureVersion = (int) version;
    reader.skip(reader.readLength());
    sequence = reader.readVarint();
    acceptTimeMillis = reader.readVarint();
    contextStart = reader.getPosition();
    contextFlags = formatVersion == 1 ? 0 : reader.readByte();
    acceptedCsn = hasField(HAS_ACCEPTED_CSN) ? reader.readVarint() : 0;
    if (hasField(HAS_AWAITED_CSN)) {
      checkRange("awaited CSN", reader.readVarint(), Long.MAX_VALUE);
    }
    if (hasField(HAS_LINK)) {
      var _ = WriteLink.readFrom(reader, sequence);
    }
    if (hasField(HAS_RETRY)) {
      var _ = ExceptionRetry.readFrom(reader, formatVersion);
    }
    firstSiteStart = reader.getPosition();
    if (hasField(HAS_FIRST_SITE)) {
      int siteLength = reader.readLength();
      checkRange("first site length", siteLength, SessionKey.MAX_NAME_BYTES);
      reader.skip(siteLength);
    }
    observedStart =
        hasField(HAS_OBSERVED) ? reader.skip(reader.readLength()) : reader.getPosition();
    predictionStart = reader.getPosition();
    skipPrediction(reader);
    skipExtensions(reader, formatVersion);

    checkRange("role", roleRank, ROLES_BY_RANK.length - 1);
    checkRange(
        "flags", flags, REJECT_ON_PREDICTED_CONFLICT | (formatVersion == 1 ? 0 : HAS_REQUIRED_IDS));
    checkRange("context flags", contextFlags, 2 * getHighestContextFlag(formatVersion) - 1);
    checkRange("accepted CSN", acceptedCsn, Long.MAX_VALUE);
    checkRange("procedure version", version, Integer.MAX_VALUE);
    checkRange("sequence - 1", sequence - 1, Long.MAX_VALUE - 1);
    checkRange("acknowledged sequence", acknowledgedSequence, sequence - 1);
    checkRange("requires distance", requiresDistance, sequence - 1);
    checkRange("required sequence", lastRequiredSequence, sequence - 1);
    checkRange("site length", siteEnd - siteStart, SessionKey.MAX_NAME_BYTES);
    checkRange("procedure name length", procedureEnd - procedureStart, SessionKey.MAX_NAME_BYTES);
    checkRange("argument length", argsEnd - argsStart, MAX_ARGUMENT_BYTES);
  }

  /**
   * Copies the offsets of {@code source}, which {@code encoded} equals up to the prediction, apart
   * from any observed values of {@code newObservedBytes} bytes that it adds.
   */
  private Write(Write source, byte[] encoded, int newObservedBytes) {
    isFallback = source.isFallback;
    promotion = source.promotion;
    buffer = encoded;
    start = 0;
    end = encoded.length;
    sequence = source.sequence;
    acknowledgedSequence = source.acknowledgedSequence;
    acceptTimeMillis = source.acceptTimeMillis;
    procedureVersion = source.procedureVersion;
    contentStart = source.contentStart - source.start;
    contextStart = source.contextStart - source.start;
    contextFlags = newObservedBytes > 0 ? source.contextFlags | HAS_OBSERVED : source.contextFlags;
    acceptedCsn = source.acceptedCsn;
    firstSiteStart = source.firstSiteStart - source.start;
    observedStart =
        source.observedStart
            - source.start
            + (newObservedBytes > 0 ? ByteWriter.computeVarintLength(newObservedBytes) : 0);
    predictionStart =
        observedStart + source.predictionStart - source.observedStart + newObservedBytes;
    siteStart = source.siteStart - source.start;
    siteEnd = source.siteEnd - source.start;
    principalStart = source.principalStart - source.start;
    principalEnd = source.principalEnd - source.start;
    sessionEnd = source.sessionEnd - source.start;
    credentialStart = source.credentialStart - source.start;
    credentialEnd = source.credentialEnd - source.start;
    procedureStart = source.procedureStart - source.start;
    procedureEnd = source.procedureEnd - source.start;
    argsStart = source.argsStart - source.start;
    argsEnd = source.argsEnd - source.start;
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

  /** Returns the newest format version that every node with {@code catalog} can read. */
  public static int selectFormatVersion(Catalog catalog) {
    return catalog.isUpgradeFinalized() ? FORMAT_VERSION : PREVIOUS_FORMAT_VERSION;
  }

  /** Encodes {@code request} in the newest format version. */
  public static Write create(
      WriteRequest request, Caller caller, String site, long acceptTimeMillis) {
    return create(request, caller, site, acceptTimeMillis, FORMAT_VERSION);
  }

  /**
   * Encodes {@code request} as given, with no prediction. Nodes call {@link WriteValidator}, which
   * first checks the request and resolves its procedure version.
   *
   * @param formatVersion from {@link #selectFormatVersion}; a lower one counts as the lowest of
   *     those
   */
  public static Write create(
      WriteRequest request, Caller caller, String site, long acceptTimeMillis, int formatVersion) {
    byte[] session = SessionKey.encodeNames(caller.principal(), request.session());
    ByteWriter writer =
        new ByteWriter(
            TYPICAL_FIELD_BYTES
                + site.length()
                + session.length
                + caller.credentialId().length()
                + request.args().length);
    writer.writeByte(Math.max(formatVersion, PREVIOUS_FORMAT_VERSION));
    writer.writeByte(caller.role().getRank());
    writer.writeString(site);
    writer.writeBytes(session);
    writer.writeString(caller.credentialId());
    writer.writeVarint(request.acknowledgedSequence());
    writeContent(writer, request);
    writer.writeVarint(request.version());
    byte[] program = request.program();
    writer.writeBytes(program == null ? NO_BYTES : program);
    writer.writeVarint(request.sequence());
    writer.writeVarint(acceptTimeMillis);
    writeContext(writer, request);
    writer.writeByte(0);
    writer.writeVarint(0);
    return wrap(writer.getBuffer(), 0, writer.getLength());
  }

  /** Returns the {@link #getContentHash} that {@code request} has once it is accepted. */
  public static long computeContentHash(WriteRequest request) {
    ByteWriter writer = new ByteWriter(64 + request.args().length);
    writeContent(writer, request);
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
    byte[] choice = execution.getChoice();
    return choice == null ? predicted : predicted.withExtension(WriteExtension.CHOICE, choice);
  }

  /** Returns a copy with {@code observed}, a canonical value. This write must have none yet. */
  public Write withObserved(byte[] observed) {
    return copyWith(observed, buffer[predictionStart], readPredictionPayload());
  }

  /** Returns a copy with the facts of a {@link FirstAcceptance}. This write is newly created. */
  Write withFirstCopy(String firstSite, boolean wasDeferred) {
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

  /** Returns the offset of the first extension whose tag is at least {@code tag}, or the end. */
  private int findExtensionStart(int tag) {
    ByteReader reader = createReader(predictionStart);
    // The prediction has the shape of an extension: one byte, and bytes after their length.
    do {
      var _ = reader.readByte();
      reader.skip(reader.readLength());
    } while (reader.hasRemaining() && buffer[reader.getPosition()] < tag);
    return reader.getPosition();
  }

  /** Returns the site that first acknowledged the write, as far as its client has said. */
  String getFirstSite() {
    return hasField(HAS_FIRST_SITE) ? createReader(firstSiteStart).readString() : getSite();
  }

  boolean wasFirstCopyDeferred() {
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

  int getObservedEnd() {
    return predictionStart;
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
    return procedureVersion != 0 || isInline() || BuiltInProcedure.find(this) instanceof PutRecords;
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

  byte[] getProgram() {
    ByteReader reader = createReader(argsEnd);
    reader.readVarint();
    return reader.readBytes();
  }

  /** Hashes the principal, the session and the sequence. */
  public long computeIdHash() {
    return ByteHashing.computeHash(
        ByteHashing.computeHash(buffer, principalStart, sessionEnd), sequence);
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

  /** Returns the reason of a predicted conflict that the client made binding, otherwise null. */
  public byte @Nullable [] getBindingReason() {
    return isRejectOnPredictedConflict() && getPredictedOutcome() == Outcome.CONFLICT
        ? readPredictionPayload()
        : null;
  }

  @Override
  public String toString() {
    return getSessionKey() + "#" + sequence + " " + (isInline() ? "inline" : getProcedure());
  }

  private byte @Nullable [] readPredictionPayload() {
    byte[] payload = createReader(predictionStart + 1).readBytes();
    return payload.length == 0 ? null : payload;
  }

  private static int getHighestContextFlag(int formatVersion) {
    return switch (formatVersion) {
      case 1, 2 -> HAS_OBSERVED;
      case 3 -> WAS_FIRST_COPY_DEFERRED;
      default -> FOLLOWS_ACCEPTED_CSN;
    };
  }

  private boolean hasField(int contextFlag) {
    return (contextFlags & contextFlag) != 0;
  }

  /** Returns a reader at a field of the context that only varints precede. */
  private ByteReader createContextReader(int contextFlag) {
    ByteReader reader = createReader(contextStart + 1);
    for (int count = Integer.bitCount(contextFlags & (contextFlag - 1)); count > 0; count--) {
      reader.readVarint();
    }
    return reader;
  }

  private ByteReader createReader(int position) {
    return new ByteReader(buffer, position, end - position);
  }

  private String decodeString(int from, int to) {
    return new String(buffer, from, to - from, StandardCharsets.UTF_8);
  }

  private static void writeContent(ByteWriter writer, WriteRequest request) {
    List<WriteId> requiredIds = request.requiredIds();
    writer.writeByte(
        (request.rejectOnPredictedConflict() ? REJECT_ON_PREDICTED_CONFLICT : 0)
            | (requiredIds.isEmpty() ? 0 : HAS_REQUIRED_IDS));
    long[] distances = computeDistances(request);
    writer.writeVarint(distances.length);
    for (long distance : distances) {
      writer.writeVarint(distance);
    }
    if (!requiredIds.isEmpty()) {
      WriteId.writeList(
          writer, requiredIds.stream().sorted(WriteId.CANONICAL_ORDER).distinct().toList());
    }
    String procedure = request.procedure();
    writer.writeString(procedure == null ? "" : procedure);
    writer.writeBytes(request.args());
  }

  /** Returns the distinct distances back to the required sequences, in ascending order. */
  private static long[] computeDistances(WriteRequest request) {
    List<Long> requires = request.requires();
    return switch (requires.size()) {
      case 0 -> NO_SEQUENCES;
      case 1 -> new long[] {request.sequence() - requires.getFirst()};
      default ->
          requires.stream()
              .mapToLong(required -> request.sequence() - required)
              .sorted()
              .distinct()
              .toArray();
    };
  }

  private static void writeContext(ByteWriter writer, WriteRequest request) {
    WriteLink link = request.link();
    if (link != null && link.isImpliedBy(request.session(), request.sequence())) {
      link = null;
    }
    ExceptionRetry retry = request.retry();
    writer.writeByte(
        (request.acceptedCsn() == 0 ? 0 : HAS_ACCEPTED_CSN)
            | (request.awaitedCsn() == 0 ? 0 : HAS_AWAITED_CSN)
            | (link == null ? 0 : HAS_LINK)
            | (retry == null ? 0 : HAS_RETRY));
    if (request.acceptedCsn() != 0) {
      writer.writeVarint(request.acceptedCsn());
    }
    if (request.awaitedCsn() != 0) {
      writer.writeVarint(request.awaitedCsn());
    }
    if (link != null) {
      link.writeTo(writer);
    }
    if (retry != null) {
      retry.writeTo(writer);
    }
  }

  /** Returns the highest sequence among the required ids. */
  private static long skipRequiredIds(ByteReader reader) {
    return WriteId.readList(reader, Long.MAX_VALUE).stream()
        .mapToLong(WriteId::sequence)
        .max()
        .orElse(0);
  }

  /** Checks that the distances ascend from 1, and returns the last one. */
  private static long skipRequires(ByteReader reader) {
    long distance = 0;
    for (int count = reader.readLength(); count > 0; count--) {
      long next = reader.readVarint();
      if (next <= distance || next > MAX_REQUIRES_DISTANCE) {
        throw new MalformedDataException(
            "write has requires distance " + next + " after " + distance);
      }
      distance = next;
    }
    return distance;
  }

  private static void skipPrediction(ByteReader reader) {
    checkRange("prediction", reader.readByte(), Outcome.DEFERRED.getCode() + 1);
    int payloadLength = reader.readLength();
    if (payloadLength > 0) {
      int payloadStart = reader.skip(payloadLength);
      ValueValidator.validate(
          reader.getBuffer(), payloadStart, reader.getPosition(), Values.MAX_DEPTH);
    }
  }

  private static void skipExtensions(ByteReader reader, int formatVersion) {
    for (int previousTag = 0; reader.hasRemaining(); ) {
      int tag = reader.readByte();
      if (tag <= previousTag
          || tag > WriteExtension.MAX_TAG
          || !WriteFeature.EXTENSIONS.isEnabledIn(formatVersion)) {
        throw new MalformedDataException("write is followed by trailing bytes");
      }
      reader.skip(reader.readLength());
      previousTag = tag;
    }
  }

  private static void checkRange(String fieldName, long value, long max) {
    if (value < 0 || value > max) {
      throw new MalformedDataException(
          "write has " + fieldName + " " + value + ", expected 0 to " + max);
    }
  }
}
