package io.oxbow.commit.log;

import com.github.luben.zstd.Zstd;
import io.oxbow.replication.compression.ZstdCodec;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes consecutive sections as one record of the write log. Live blocks are too small to
 * compress alone, and do so together in the record's body, with all verdicts. A large block is
 * already compressed, so it follows the body as it arrived. One thread at a time uses an instance.
 */
final class SectionRecords {
  private static final int FORMAT_VERSION = 1;
  private static final ZstdCodec CODEC = new ZstdCodec(/* level= */ 1);

  /** A smaller block still shrinks when it is compressed again together with others. */
  private static final int MIN_VERBATIM_BYTES = 4 << 10;

  private final ByteWriter body;
  private final List<byte[]> verbatimPayloads = new ArrayList<>(1);
  private int verbatimBytes;
  private final long fromCsn;

  /** Collects the sections in {@code body}, which the caller may reuse after {@link #encode}. */
  SectionRecords(long fromCsn, ByteWriter body) {
    body.truncate(0);
    this.body = body;
    this.fromCsn = fromCsn;
  }

  static long readFromCsn(byte[] record) {
    return openHeader(record).readVarint();
  }

  private static ByteReader openHeader(byte[] record) {
    ByteReader header = new ByteReader(record);
    header.expectVersion(FORMAT_VERSION, "write log record");
    return header;
  }

  static List<LoggedSection> decode(byte[] record) {
    ByteReader header = openHeader(record);
    long csn = header.readVarint();
    byte[] body = new byte[Math.toIntExact(header.readVarint())];
    int compressedBytes = header.readLength();
    var _ = CODEC.decompressBytes(record, header.skip(compressedBytes), compressedBytes, body);
    List<LoggedSection> sections = new ArrayList<>();
    for (ByteReader input = new ByteReader(body); input.hasRemaining(); ) {
      long toCsn = csn + input.readVarint();
      int sectionIndex = Math.toIntExact(input.readVarint());
      int verbatimLength = Math.toIntExact(input.readVarint());
      Command command = Command.decode(input.readBytes());
      if (verbatimLength > 0) {
        command = replacePayload(command, header.readRaw(verbatimLength));
      }
      sections.add(new LoggedSection(csn, toCsn, sectionIndex, command, input.readBytes()));
      csn = toCsn;
    }
    return sections;
  }

  void addSection(LoggedSection section) {
    body.writeVarint(section.getToCsn() - section.getFromCsn());
    body.writeVarint(section.getSectionIndex());
    Command command = section.getCommand();
    Command.Section submission = command.sections().getFirst();
    byte[] payload = submission.payload();
    if (submission.kind() == Command.Kind.UPLOAD && payload.length >= MIN_VERBATIM_BYTES) {
      body.writeVarint(payload.length);
      verbatimPayloads.add(payload);
      verbatimBytes += payload.length;
      command = replacePayload(command, new byte[0]);
    } else {
      body.writeVarint(0);
    }
    body.writeVarint(command.computeEncodedLength());
    command.writeTo(body);
    body.writeBytes(section.getVerdictDeltas());
  }

  int getRawBytes() {
    return body.getLength() + verbatimBytes;
  }

  byte[] encode() {
    // The compressed form follows the raw one in the same buffer.
    int maxBytes = Math.toIntExact(Zstd.compressBound(body.getLength()));
    body.reserveCapacity(maxBytes);
    byte[] buffer = body.getBuffer();
    int compressedBytes =
        CODEC.compressBytes(buffer, body.getLength(), buffer, body.getLength(), maxBytes);
    ByteWriter header = new ByteWriter(32);
    header.writeByte(FORMAT_VERSION);
    header.writeVarint(fromCsn);
    header.writeVarint(body.getLength());
    header.writeVarint(compressedBytes);
    ByteBuffer record = ByteBuffer.allocate(header.getLength() + compressedBytes + verbatimBytes);
    record
        .put(header.getBuffer(), 0, header.getLength())
        .put(buffer, body.getLength(), compressedBytes);
    verbatimPayloads.forEach(record::put);
    return record.array();
  }

  /** Returns {@code command}, which has one section, with another payload. */
  private static Command replacePayload(Command command, byte[] payload) {
    Command.Section section = command.sections().getFirst();
    return new Command(
        command.timeMillis(),
        command.memoryBytes(),
        List.of(
            new Command.Section(
                section.kind(), section.replicaSet(), section.submitterId(), payload)),
        command.formatVersion());
  }
}
