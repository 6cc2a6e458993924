package io.oxbow.replication;

import io.oxbow.engine.exception.ExceptionIndex;
import io.oxbow.engine.write.Write;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A write that needs a supervisor's attention.
 *
 * @param verdict the write's verdict; a duplicate of the write is listed at a later CSN
 * @param causes encoded reasons; empty if the write is listed only because its verdict differs from
 *     the prediction that its scanner was told
 */
public record ExceptionRecord(Write write, Verdict verdict, List<byte[]> causes) {
  /**
   * Still written if {@code causes} is empty and the verdict has no partitions: a member that
   * replays a command after an upgrade must produce the bytes that the other replicas stored before
   * it.
   */
  private static final int VERSION_WITHOUT_CAUSES = 1;

  private static final int FORMAT_VERSION = 2;

  /** See {@link ExceptionIndex}. */
  public String computeId() {
    return ExceptionIndex.computeId(write, verdict.outcome());
  }

  /** Returns whether this record, of {@code version}, lists a copy whose sequence was decided. */
  public boolean isOfDuplicate(long version) {
    return version != verdict.csn() || verdict.hasReason("sequence_reused") || !showsVerdict();
  }

  /** Returns false for a rejected copy of a write that may have committed. */
  public boolean showsVerdict() {
    return !verdict.hasReason("duplicate_unverifiable");
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(write.getLength() + 128);
    output.writeByte(
        causes.isEmpty() && verdict.partitions() == null ? VERSION_WITHOUT_CAUSES : FORMAT_VERSION);
    output.writeVarint(write.getLength());
    output.writeRaw(write.getBuffer(), write.getOffset(), write.getLength());
    // The write has the prediction.
    verdict.withChange(null).writeTo(output, 0, new PartitionLists());
    causes.forEach(output::writeBytes);
    return output.toByteArray();
  }

  public static ExceptionRecord decode(byte[] value) {
    ByteReader input = new ByteReader(value);
    boolean hasCauses = value.length == 0 || value[0] != VERSION_WITHOUT_CAUSES;
    input.expectVersion(hasCauses ? FORMAT_VERSION : VERSION_WITHOUT_CAUSES, "exception record");
    int length = input.readLength();
    Write write = Write.wrap(value, input.skip(length), length);
    Verdict verdict =
        Verdict.readFrom(
            input, write.getSequence(), 0, new PartitionLists(), /* hasKnownChange= */ false);
    List<byte[]> causes = new ArrayList<>();
    while (hasCauses && input.hasRemaining()) {
      causes.add(input.readBytes());
    }
    return new ExceptionRecord(write, verdict, causes);
  }
}
