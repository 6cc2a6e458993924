package io.oxbow.commit.log;

import com.github.luben.zstd.Zstd;
import io.oxbow.replication.compression.ZstdCodec;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes consecutive sections as one record of the write log. Live blocks are too small to
 * compress alone, and do so together. One thread at a time uses an instance.
 */
final class SectionRecords {
  private static final int FORMAT_VERSION = 1;
  private static final ZstdCodec CODEC = new ZstdCodec(/* level= */ 1);

  private final ByteWriter body = new ByteWriter(4 << 10);
  private final long fromCsn;

  SectionRecords(long fromCsn) {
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
    var _ =
        CODEC.decompressBytes(
            record, header.getPosition(), record.length - header.getPosition(), body);
    List<LoggedSection> sections = new ArrayList<>();
    for (ByteReader input = new ByteReader(body); input.hasRemaining(); ) {
      sections.add(LoggedSection.readFrom(input, csn));
      csn = sections.getLast().getToCsn();
    }
    return sections;
  }

  void addSection(LoggedSection section) {
    section.writeTo(body);
  }

  int getRawBytes() {
    return body.getLength();
  }

  byte[] encode() {
    int maxBytes = Math.toIntExact(Zstd.compressBound(body.getLength()));
    ByteWriter header = new ByteWriter(maxBytes + 32);
    header.writeByte(FORMAT_VERSION);
    header.writeVarint(fromCsn);
    header.writeVarint(body.getLength());
    int length =
        CODEC.compressBytes(
            body.getBuffer(), body.getLength(), header.getBuffer(), header.getLength(), maxBytes);
    return Arrays.copyOf(header.getBuffer(), header.getLength() + length);
  }
}
