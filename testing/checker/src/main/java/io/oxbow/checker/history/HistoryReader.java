package io.oxbow.checker.history;

import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStream;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.MalformedDataException;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads the files of a {@link HistoryWriter}. */
public final class HistoryReader {
  private HistoryReader() {}

  /** Returns {@code path} if it is a file, or else the history files in that directory. */
  public static List<Path> listFiles(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> files = Files.list(path)) {
      List<Path> historyFiles =
          files
              .filter(file -> file.toString().endsWith(HistoryWriter.FILE_SUFFIX))
              .sorted()
              .toList();
      if (historyFiles.isEmpty()) {
        throw new IOException(path + " has no *" + HistoryWriter.FILE_SUFFIX + " file");
      }
      return historyFiles;
    }
  }

  /**
   * Passes each block of {@code file} to {@code blockConsumer}, which reads its events with {@link
   * EventCodec}. A truncated or damaged file throws, so a partial history never passes the check.
   */
  public static void readBlocks(Path file, Consumer<ByteReader> blockConsumer) throws IOException {
    try (InputStream raw = Files.newInputStream(file);
        DataInputStream input = new DataInputStream(new ZstdInputStream(raw))) {
      DataInputStream header = new DataInputStream(raw);
      if (header.readInt() != HistoryWriter.MAGIC) {
        throw new IOException(file + " is not a history file");
      }
      // Later versions only add event types, so one decoder reads all of them.
      int version = header.readUnsignedByte();
      if (version < 1 || version > HistoryWriter.FORMAT_VERSION) {
        throw new MalformedDataException(
            "history has format version %d, expected 1 to %d"
                .formatted(version, HistoryWriter.FORMAT_VERSION));
      }
      for (int length = input.readInt(); length != 0; length = input.readInt()) {
        byte[] block = input.readNBytes(Math.max(length, 0));
        if (block.length != length) {
          throw new EOFException();
        }
        blockConsumer.accept(new ByteReader(block));
      }
      // Reading to the end verifies the checksum.
      if (input.read() >= 0) {
        throw new IOException(file + " has data after its end marker");
      }
    } catch (EOFException exception) {
      throw new IOException(file + " is truncated", exception);
    } catch (ZstdIOException | MalformedDataException exception) {
      throw new IOException(file + " is unreadable: " + exception.getMessage(), exception);
    }
  }
}
