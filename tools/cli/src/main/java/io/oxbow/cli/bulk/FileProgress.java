package io.oxbow.cli.bulk;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Adds the bytes of a file that have been loaded to a total. Its parser gives only line numbers, so
 * they are estimated from the length of the first lines. One thread uses it.
 */
final class FileProgress {
  private static final int SAMPLE_BYTES = 256 << 10;

  private final LongAdder totalBytes;
  private final long sizeBytes;
  private final double lineBytes;
  private long countedBytes;

  FileProgress(Path file, LongAdder totalBytes) throws IOException {
    this.totalBytes = totalBytes;
    sizeBytes = Files.size(file);
    try (InputStream input = Files.newInputStream(file)) {
      byte[] sample = input.readNBytes(SAMPLE_BYTES);
      long lineCount =
          IntStream.range(0, sample.length).filter(index -> sample[index] == '\n').count();
      lineBytes = (double) sample.length / Math.max(1, lineCount);
    }
  }

  void advanceToLine(long lineNumber) {
    advanceToByte(Math.min(sizeBytes, (long) (lineNumber * lineBytes)));
  }

  void finishFile() {
    advanceToByte(sizeBytes);
  }

  private void advanceToByte(long position) {
    totalBytes.add(position - countedBytes);
    countedBytes = position;
  }
}
