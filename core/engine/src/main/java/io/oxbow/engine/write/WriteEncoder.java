package io.oxbow.engine.write;

import io.oxbow.runtime.ByteWriter;
import java.util.List;

/** Encodes a {@link WriteRequest} in the format that {@link WriteLayout} describes. */
final class WriteEncoder {
  /** Enough for the numbers and the procedure name of most writes. */
  private static final int TYPICAL_FIELD_BYTES = 72;

  private WriteEncoder() {}

  /** Encodes {@code request} with no prediction. */
  static ByteWriter encodeWrite(
      WriteRequest request, Caller caller, String site, long acceptTimeMillis, int formatVersion) {
    byte[] session = SessionKey.encodeNames(caller.principal(), request.session());
    ByteWriter writer =
        new ByteWriter(
            TYPICAL_FIELD_BYTES
                + site.length()
                + session.length
                + caller.credentialId().length()
                + request.args().length);
    writer.writeByte(Math.max(formatVersion, WriteLayout.PREVIOUS_FORMAT_VERSION));
    writer.writeByte(caller.role().getRank());
    writer.writeString(site);
    writer.writeBytes(session);
    writer.writeString(caller.credentialId());
    writer.writeVarint(request.acknowledgedSequence());
    writeContent(writer, request);
    writer.writeVarint(request.version());
    byte[] program = request.program();
    writer.writeBytes(program == null ? WriteLayout.NO_BYTES : program);
    writer.writeVarint(request.sequence());
    writer.writeVarint(acceptTimeMillis);
    writeContext(writer, request);
    writer.writeByte(0);
    writer.writeVarint(0);
    return writer;
  }

  static void writeContent(ByteWriter writer, WriteRequest request) {
    List<WriteId> requiredIds = request.requiredIds();
    writer.writeByte(
        (request.rejectOnPredictedConflict() ? WriteLayout.REJECT_ON_PREDICTED_CONFLICT : 0)
            | (requiredIds.isEmpty() ? 0 : WriteLayout.HAS_REQUIRED_IDS));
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
      case 0 -> WriteLayout.NO_SEQUENCES;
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
        (request.acceptedCsn() == 0 ? 0 : WriteLayout.HAS_ACCEPTED_CSN)
            | (request.awaitedCsn() == 0 ? 0 : WriteLayout.HAS_AWAITED_CSN)
            | (link == null ? 0 : WriteLayout.HAS_LINK)
            | (retry == null ? 0 : WriteLayout.HAS_RETRY));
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
}
