package io.oxbow.replication;

import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.Write;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * The writes that one node accepted under one Lamport timestamp. Entries are stored, replicated and
 * committed whole. The writes stay encoded, each after its varint length, in a slice of {@code
 * buffer}.
 */
public record Entry(
    long originId, long timestamp, int writeCount, byte[] buffer, int offset, int length) {

  public static Entry fromWrites(long originId, long timestamp, List<Write> writes) {
    int length = 0;
    for (Write write : writes) {
      length += ByteWriter.computeBytesLength(write.getLength());
    }
    ByteWriter output = new ByteWriter(length);
    for (Write write : writes) {
      output.writeVarint(write.getLength());
      output.writeRaw(write.getBuffer(), write.getOffset(), write.getLength());
    }
    return new Entry(originId, timestamp, writes.size(), output.getBuffer(), 0, output.getLength());
  }

  /** Reads what {@link #writeBody} wrote, without copying the writes. */
  public static Entry readBody(long originId, long timestamp, ByteReader input) {
    int writeCount = input.readLength();
    if (writeCount < 1 || writeCount > Stamp.MAX_ENTRY_WRITES) {
      throw new MalformedDataException("entry has writeCount " + writeCount);
    }
    int length = input.readLength();
    return new Entry(
        originId, timestamp, writeCount, input.getBuffer(), input.skip(length), length);
  }

  /** Writes everything but the origin and the timestamp. */
  public void writeBody(ByteWriter output) {
    output.writeVarint(writeCount);
    output.writeVarint(length);
    output.writeRaw(buffer, offset, length);
  }

  /** Returns the number of bytes that {@link #writeBody} writes. */
  public int getBodyLength() {
    return ByteWriter.computeVarintLength(writeCount) + ByteWriter.computeBytesLength(length);
  }

  public Write decodeFirstWrite() {
    return readWrite(new ByteReader(buffer, offset, length));
  }

  public Stamp getStamp(int index) {
    return new Stamp(timestamp, originId, index);
  }

  /**
   * Omits each malformed write: it names no session that could get a verdict, and must not block
   * its successors.
   */
  public List<Write> decodeWellFormedWrites() {
    ByteReader input = new ByteReader(buffer, offset, length);
    List<Write> writes = new ArrayList<>(writeCount);
    for (int index = 0; index < writeCount; index++) {
      int writeLength = input.readLength();
      int writeOffset = input.skip(writeLength);
      try {
        writes.add(Write.wrap(buffer, writeOffset, writeLength));
      } catch (MalformedDataException _) {
        // Only malformed framing makes the whole entry unreadable.
      }
    }
    return writes;
  }

  /** Returns views over the writes, or throws {@link MalformedDataException}. */
  public List<Write> decodeWrites() {
    ByteReader input = new ByteReader(buffer, offset, length);
    List<Write> writes = new ArrayList<>(writeCount);
    for (int index = 0; index < writeCount; index++) {
      writes.add(readWrite(input));
    }
    return writes;
  }

  private Write readWrite(ByteReader input) {
    int writeLength = input.readLength();
    return Write.wrap(buffer, input.skip(writeLength), writeLength);
  }
}
