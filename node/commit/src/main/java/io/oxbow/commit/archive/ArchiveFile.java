package io.oxbow.commit.archive;

import io.oxbow.commit.log.WriteLog;
import io.oxbow.storage.Disk;
import io.oxbow.storage.DiskFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Consecutive records of the write log, which continue after {@code fromCsn}. Each follows a header
 * with a CRC32C of the rest, its length and its last CSN. A crash may leave a torn record at the
 * end.
 */
record ArchiveFile(String path, long fromCsn) {
  private static final Pattern NAME = Pattern.compile("(\\p{XDigit}{16})\\.writes");
  private static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;

  static String getName(long fromCsn) {
    return HexFormat.of().toHexDigits(fromCsn) + ".writes";
  }

  static List<ArchiveFile> listFiles(Disk archive, String directory) {
    return archive.listFiles(directory).stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(
            name ->
                new ArchiveFile(
                    directory + "/" + name.group(), HexFormat.fromHexDigitsToLong(name.group(1))))
        .toList();
  }

  static byte[] encodeFrame(WriteLog.EncodedRecord record) {
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + record.bytes().length);
    frame.putInt(0).putInt(record.bytes().length).putLong(record.toCsn()).put(record.bytes());
    return frame.putInt(0, computeChecksum(frame.array())).array();
  }

  /**
   * Passes records to {@code consumer} until it returns false, the file ends, or a record is
   * invalid.
   */
  void readRecords(Disk archive, Predicate<WriteLog.EncodedRecord> consumer) {
    try (DiskFile file = archive.openFile(path)) {
      long sizeBytes = file.getSizeBytes();
      for (long position = 0; position + HEADER_BYTES <= sizeBytes; ) {
        int length = ByteBuffer.wrap(file.read(position, HEADER_BYTES)).getInt(Integer.BYTES);
        if (length < 0 || length > sizeBytes - position - HEADER_BYTES) {
          return;
        }
        byte[] frame = file.read(position, HEADER_BYTES + length);
        ByteBuffer header = ByteBuffer.wrap(frame);
        if (header.getInt(0) != computeChecksum(frame)
            || !consumer.test(
                new WriteLog.EncodedRecord(
                    header.getLong(2 * Integer.BYTES),
                    Arrays.copyOfRange(frame, HEADER_BYTES, frame.length)))) {
          return;
        }
        position += frame.length;
      }
    }
  }

  private static int computeChecksum(byte[] frame) {
    CRC32C checksum = new CRC32C();
    checksum.update(frame, Integer.BYTES, frame.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
