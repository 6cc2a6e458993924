package io.oxbow.replication;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.wire.ResubmissionChunk;
import io.oxbow.replication.wire.ResubmissionStep;
import io.oxbow.replication.wire.ResubmittedWrite;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.List;

/** Encodes what a site node resubmits after a gap. Any thread may use it. */
public final class ResubmissionCodec {
  /** The chunks that a node may have sent beyond those that were executed. */
  public static final int MAX_UNEXECUTED_CHUNKS = 4;

  /** A chunk ends soon after this size, but never inside a write. */
  public static final int TARGET_CHUNK_BYTES = 64 << 10;

  private static final int MAX_RAW_BYTES = 6 << 20;

  private ResubmissionCodec() {}

  public static ResubmissionChunk.Builder compressWrites(List<ResubmittedWrite> writes) {
    byte[] raw = ResubmissionStep.newBuilder().addAllWrites(writes).build().toByteArray();
    byte[] output = new byte[(int) Zstd.compressBound(raw.length)];
    int length = Blocks.CODEC.compressBytes(raw, raw.length, output, 0, output.length);
    return ResubmissionChunk.newBuilder()
        .setPayload(ByteString.copyFrom(output, 0, length))
        .setRawBytes(raw.length);
  }

  /** Throws {@link MalformedDataException} unless every write and verdict is well-formed. */
  public static List<ResubmittedWrite> decompressWrites(ResubmissionChunk chunk) {
    if (chunk.getRawBytes() < 0 || chunk.getRawBytes() > MAX_RAW_BYTES) {
      throw new MalformedDataException("resubmission declares raw_bytes " + chunk.getRawBytes());
    }
    byte[] payload = chunk.getPayload().toByteArray();
    byte[] raw = new byte[chunk.getRawBytes()];
    try {
      int length = Blocks.CODEC.decompressBytes(payload, 0, payload.length, raw);
      List<ResubmittedWrite> writes =
          ResubmissionStep.parser().parseFrom(raw, 0, length).getWritesList();
      writes.forEach(ResubmissionCodec::checkWrite);
      return writes;
    } catch (ZstdException | InvalidProtocolBufferException e) {
      throw new MalformedDataException("resubmission chunk holds no writes", e);
    }
  }

  public static ResubmissionStep decodeStep(byte[] payload) {
    try {
      return ResubmissionStep.parseFrom(payload);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("a resubmission section holds no message", e);
    }
  }

  public static ByteString encodeVector(VersionVector vector) {
    ByteWriter output = new ByteWriter(64);
    Vectors.writeVector(output, vector);
    return ByteString.copyFrom(output.toByteArray());
  }

  public static VersionVector decodeVector(ByteString encoded) {
    return Vectors.readVector(new ByteReader(encoded.toByteArray()));
  }

  public static List<ByteString> encodeRestores(Restores restores) {
    return restores.listRecords().stream()
        .map(restore -> ByteString.copyFrom(restore.encode()))
        .toList();
  }

  public static Restores decodeRestores(List<ByteString> records) {
    Restores restores = Restores.NONE;
    for (ByteString record : records) {
      restores = restores.withRecord(record.toByteArray());
    }
    return restores;
  }

  private static void checkWrite(ResubmittedWrite resubmitted) {
    Write write = Write.wrap(resubmitted.getWrite().toByteArray());
    VerdictCodec.checkVerdict(write, resubmitted.getVerdict());
    for (ByteString cause : resubmitted.getExceptionCausesList()) {
      VerdictCodec.checkCause(write, cause.toByteArray());
    }
    if (resubmitted.getExceptionCsnsCount() > 0 && resubmitted.getVerdict().isEmpty()) {
      throw new MalformedDataException("the exception of write " + write + " has no verdict");
    }
  }
}
