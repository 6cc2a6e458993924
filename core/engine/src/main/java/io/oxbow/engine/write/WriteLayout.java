package io.oxbow.engine.write;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.ValueValidator;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;

/**
 * Checks the framing of an encoded {@link Write}, and holds the offsets of its fields in the
 * buffer. It is the superclass of {@code Write}, so that a write is a single object.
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
 * content section is exactly what {@link Write#getContentHash} covers. Wrapping checks the framing;
 * the executor checks the arguments and the program, and rejects the write if they are malformed.
 */
public abstract sealed class WriteLayout permits Write {
  /** The largest distance from a write's sequence back to one that it requires. */
  public static final int MAX_REQUIRES_DISTANCE = 1024;

  /** The limit on the encoded arguments or inline body. */
  public static final int MAX_ARGUMENT_BYTES = 1 << 20;

  public static final int FORMAT_VERSION = 6;

  /** The last version that a site of release 0.6.0 can read. */
  public static final int PREVIOUS_FORMAT_VERSION = 4;

  /**
   * The version of the writes that a member creates without a catalog, as it does during an
   * execution. It is the same in every release whose members can form one group.
   */
  public static final int MEMBER_FORMAT_VERSION = 5;

  // Flags of the content.
  static final int REJECT_ON_PREDICTED_CONFLICT = 1;
  static final int HAS_REQUIRED_IDS = 2;

  // Flags of the context.
  static final int HAS_ACCEPTED_CSN = 1;
  static final int HAS_AWAITED_CSN = 2;
  static final int HAS_LINK = 4;
  static final int HAS_OBSERVED = 8;
  static final int HAS_RETRY = 16;
  static final int HAS_FIRST_SITE = 32;
  static final int WAS_FIRST_COPY_DEFERRED = 64;
  static final int FOLLOWS_ACCEPTED_CSN = 128;

  static final Role[] ROLES_BY_RANK = {Role.SCANNER, Role.SUPERVISOR, Role.ADMIN};
  static final long[] NO_SEQUENCES = {};
  static final byte[] NO_BYTES = {};

  final byte[] buffer;
  final int start;
  final int end;
  final long sequence;
  final long acknowledgedSequence;
  final long acceptTimeMillis;
  final int procedureVersion;
  final int contentStart;
  final int contextStart;
  final int contextFlags;
  final long acceptedCsn;
  final int firstSiteStart;
  final int predictionStart;
  final int siteStart;
  final int siteEnd;
  final int principalStart;
  final int principalEnd;
  final int sessionEnd;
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

  WriteLayout(byte[] buffer, int offset, int length) {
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
  WriteLayout(WriteLayout source, byte[] encoded, int newObservedBytes) {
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

  public final int getSiteStart() {
    return siteStart;
  }

  public final int getSiteEnd() {
    return siteEnd;
  }

  public final int getPrincipalStart() {
    return principalStart;
  }

  public final int getPrincipalEnd() {
    return principalEnd;
  }

  public final int getCredentialStart() {
    return credentialStart;
  }

  public final int getCredentialEnd() {
    return credentialEnd;
  }

  public final int getProcedureStart() {
    return procedureStart;
  }

  public final int getProcedureEnd() {
    return procedureEnd;
  }

  public final int getArgsStart() {
    return argsStart;
  }

  public final int getArgsEnd() {
    return argsEnd;
  }

  public final int getObservedStart() {
    return observedStart;
  }

  public final int getObservedEnd() {
    return predictionStart;
  }

  final boolean hasField(int contextFlag) {
    return (contextFlags & contextFlag) != 0;
  }

  /** Returns a reader at a field of the context that only varints precede. */
  final ByteReader createContextReader(int contextFlag) {
    ByteReader reader = createReader(contextStart + 1);
    for (int count = Integer.bitCount(contextFlags & (contextFlag - 1)); count > 0; count--) {
      reader.readVarint();
    }
    return reader;
  }

  final ByteReader createReader(int position) {
    return new ByteReader(buffer, position, end - position);
  }

  /** Returns the offset of the first extension whose tag is at least {@code tag}, or the end. */
  final int findExtensionStart(int tag) {
    ByteReader reader = createReader(predictionStart);
    // The prediction has the shape of an extension: one byte, and bytes after their length.
    do {
      var _ = reader.readByte();
      reader.skip(reader.readLength());
    } while (reader.hasRemaining() && buffer[reader.getPosition()] < tag);
    return reader.getPosition();
  }

  /** Checks that the distances ascend from 1, and returns the last one. */
  static long skipRequires(ByteReader reader) {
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

  private static int getHighestContextFlag(int formatVersion) {
    return switch (formatVersion) {
      case 1, 2 -> HAS_OBSERVED;
      case 3 -> WAS_FIRST_COPY_DEFERRED;
      default -> FOLLOWS_ACCEPTED_CSN;
    };
  }

  /** Returns the highest sequence among the required ids. */
  private static long skipRequiredIds(ByteReader reader) {
    return WriteId.readList(reader, Long.MAX_VALUE).stream()
        .mapToLong(WriteId::sequence)
        .max()
        .orElse(0);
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
