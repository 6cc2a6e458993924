package io.oxbow.engine;

import io.oxbow.engine.value.Values;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An accepted write: an immutable view of its encoding, safe to share between threads.
 *
 * <pre>
 * sender:     format version, role, site, session key, credential id, acknowledged sequence
 * content:    flags, requires (distances back), procedure name (empty if inline), arguments
 * acceptance: procedure version, compiled program, sequence, accept time
 * prediction: 0 or outcome code + 1, then the result or the binding reason
 * </pre>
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

  private static final int FORMAT_VERSION = 1;
  private static final int REJECT_ON_PREDICTED_CONFLICT = 1;
  private static final Role[] ROLES_BY_RANK = Role.values();
  private static final long[] NO_SEQUENCES = {};

  private final byte[] buffer;
  private final int start;
  private final int end;
  private final long sequence;
  private final long acknowledgedSequence;
  private final long acceptTimeMillis;
  private final int procedureVersion;
  private final int contentStart;
  private final int predictionStart;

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

  private Write(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    start = offset;
    end = offset + length;
    ByteReader reader = new ByteReader(buffer, offset, length);
    reader.expectVersion(FORMAT_VERSION, "write");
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
    procedureStart = reader.skip(reader.readLength());
    procedureEnd = reader.getPosition();
    argsStart = reader.skip(reader.readLength());
    argsEnd = reader.getPosition();

    long version = reader.readVarint();
    procedureVersion = (int) version;
    reader.skip(reader.readLength());
    sequence = reader.readVarint();
    acceptTimeMillis = reader.readVarint();
    predictionStart = reader.getPosition();
    skipPrediction(reader);

    checkRange("role", roleRank, ROLES_BY_RANK.length - 1);
    checkRange("flags", flags, REJECT_ON_PREDICTED_CONFLICT);
    checkRange("procedure version", version, Integer.MAX_VALUE);
    checkRange("sequence - 1", sequence - 1, Long.MAX_VALUE - 1);
    checkRange("acknowledged sequence", acknowledgedSequence, sequence - 1);
    checkRange("requires distance", requiresDistance, sequence - 1);
    checkRange("site length", siteEnd - siteStart, SessionKey.MAX_NAME_BYTES);
    checkRange("procedure name length", procedureEnd - procedureStart, SessionKey.MAX_NAME_BYTES);
    checkRange("argument length", argsEnd - argsStart, MAX_ARGUMENT_BYTES);
  }

  /** Copies the offsets of {@code source}, which {@code encoded} equals up to the prediction. */
  private Write(Write source, byte[] encoded) {
    buffer = encoded;
    start = 0;
    end = encoded.length;
    sequence = source.sequence;
    acknowledgedSequence = source.acknowledgedSequence;
    acceptTimeMillis = source.acceptTimeMillis;
    procedureVersion = source.procedureVersion;
    contentStart = source.contentStart - source.start;
    predictionStart = source.predictionStart - source.start;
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
    return new Write(encoded, 0, encoded.length);
  }

  /** Returns a view of a slice, which must not change while the view is in use. */
  public static Write wrap(byte[] buffer, int offset, int length) {
    return new Write(buffer, offset, length);
  }

  /**
   * Encodes {@code request} as given, with no prediction. Nodes call {@link WriteValidator}, which
   * first checks the request and resolves its procedure version.
   */
  public static Write create(
      WriteRequest request, Caller caller, String site, long acceptTimeMillis) {
    ByteWriter writer = new ByteWriter(128 + request.args().length);
    writer.writeByte(FORMAT_VERSION);
    writer.writeByte(caller.role().getRank());
    writer.writeString(site);
    writer.writeBytes(SessionKey.encodeNames(caller.principal(), request.session()));
    writer.writeString(caller.credentialId());
    writer.writeVarint(request.acknowledgedSequence());
    writeContent(writer, request);
    writer.writeVarint(request.version());
    byte[] program = request.program();
    writer.writeBytes(program == null ? new byte[0] : program);
    writer.writeVarint(request.sequence());
    writer.writeVarint(acceptTimeMillis);
    writer.writeByte(0);
    writer.writeVarint(0);
    return wrap(writer.toByteArray());
  }

  /** Returns the {@link #getContentHash} that {@code request} has once it is accepted. */
  public static long computeContentHash(WriteRequest request) {
    ByteWriter writer = new ByteWriter(64 + request.args().length);
    writeContent(writer, request);
    return ByteHashing.computeHash(writer.getBuffer(), 0, writer.getLength());
  }

  /** Returns a copy that records what the client is told after {@code execution}. */
  public Write withPrediction(Execution execution) {
    byte[] payload =
        switch (execution.getOutcome()) {
          case APPLIED, MERGED -> execution.getResult();
          case CONFLICT -> isRejectOnPredictedConflict() ? execution.getReason() : null;
          case DEFERRED -> null;
        };
    ByteWriter writer = new ByteWriter(predictionStart - start + 16);
    writer.writeRaw(buffer, start, predictionStart - start);
    writer.writeByte(execution.getOutcome().getCode() + 1);
    writer.writeBytes(payload == null ? new byte[0] : payload);
    return new Write(this, writer.toByteArray());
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
    return buffer[contentStart] == REJECT_ON_PREDICTED_CONFLICT;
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

  public boolean isInline() {
    return procedureStart == procedureEnd;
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

  /** Hashes the procedure name, arguments, requires and flags: what a retry must repeat. */
  public long getContentHash() {
    return ByteHashing.computeHash(buffer, contentStart, argsEnd);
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
    Outcome predicted = getPredictedOutcome();
    if (predicted == null || predicted == Outcome.DEFERRED) {
      return false;
    }
    return predicted != execution.getOutcome()
        || (predicted != Outcome.CONFLICT
            && !Arrays.equals(readPredictionPayload(), execution.getResult()));
  }

  /** Returns the reason of a predicted conflict that the client made binding, otherwise null. */
  byte @Nullable [] getBindingReason() {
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

  private ByteReader createReader(int position) {
    return new ByteReader(buffer, position, end - position);
  }

  private String decodeString(int from, int to) {
    return new String(buffer, from, to - from, StandardCharsets.UTF_8);
  }

  private static void writeContent(ByteWriter writer, WriteRequest request) {
    writer.writeByte(request.rejectOnPredictedConflict() ? REJECT_ON_PREDICTED_CONFLICT : 0);
    long[] distances =
        request.requires().isEmpty()
            ? NO_SEQUENCES
            : request.requires().stream()
                .mapToLong(required -> request.sequence() - required)
                .sorted()
                .distinct()
                .toArray();
    writer.writeVarint(distances.length);
    for (long distance : distances) {
      writer.writeVarint(distance);
    }
    String procedure = request.procedure();
    writer.writeString(procedure == null ? "" : procedure);
    writer.writeBytes(request.args());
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
      Values.validate(reader.readRaw(payloadLength));
    }
    if (reader.hasRemaining()) {
      throw new MalformedDataException("write is followed by trailing bytes");
    }
  }

  private static void checkRange(String fieldName, long value, long max) {
    if (value < 0 || value > max) {
      throw new MalformedDataException(
          "write has " + fieldName + " " + value + ", expected 0 to " + max);
    }
  }
}
