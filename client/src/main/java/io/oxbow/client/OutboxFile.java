package io.oxbow.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;

/**
 * A locked, append-only file of checksummed lines: a header, then {@code CRC32C SPACE PAYLOAD}.
 * Each line is synced before the next is written, so a crash can tear only the last. Not
 * thread-safe.
 *
 * <p>Appends avoid {@link FileChannel}, which an interrupt of the caller's thread would close.
 */
final class OutboxFile implements Closeable {
  private static final byte[] HEADER = "oxbow-outbox 1\n".getBytes(US_ASCII);
  private static final int PREFIX_BYTES = 9;

  /** Closing a second descriptor of a lock file would release the first one's POSIX lock. */
  private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final RandomAccessFile lockFile;
  private long sizeBytes;

  private OutboxFile(Path path, RandomAccessFile lockFile) {
    this.path = path;
    this.lockFile = lockFile;
  }

  static OutboxFile lockFile(Path file) throws IOException {
    Path directory = file.toAbsolutePath().resolveSibling(".");
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory);
    }
    Path path = directory.toRealPath().resolve(file.getFileName());
    if (LOCKED_PATHS.add(path)) {
      RandomAccessFile lockFile = null;
      boolean locked = false;
      try {
        lockFile = new RandomAccessFile(path + ".lock", "rw");
        locked = lockFile.getChannel().tryLock() != null;
        if (locked) {
          return new OutboxFile(path, lockFile);
        }
      } finally {
        if (!locked) {
          LOCKED_PATHS.remove(path);
          if (lockFile != null) {
            lockFile.close();
          }
        }
      }
    }
    throw new IOException("outbox " + path + " is in use by another session");
  }

  /** Returns the payloads, without a torn last line. Empty only if the file does not exist. */
  List<byte[]> readPayloads() throws IOException {
    List<byte[]> payloads = new ArrayList<>();
    if (!Files.exists(path)) {
      return payloads;
    }
    byte[] content = Files.readAllBytes(path);
    if (Arrays.mismatch(HEADER, content) != HEADER.length) {
      throw new IOException(path + " is not an outbox of format version 1");
    }
    int start = HEADER.length;
    while (start < content.length) {
      int end = start;
      while (end < content.length && content[end] != '\n') {
        end++;
      }
      byte[] payload = Arrays.copyOfRange(content, Math.min(start + PREFIX_BYTES, end), end);
      byte[] expected = encodeLine(payload);
      if (end == content.length
          || !Arrays.equals(expected, 0, expected.length, content, start, end + 1)) {
        // The first line was written by an atomic rename, so it cannot be torn.
        if (end + 1 < content.length || payloads.isEmpty()) {
          throw new IOException("outbox " + path + " is damaged at line " + (payloads.size() + 2));
        }
        break;
      }
      payloads.add(payload);
      start = end + 1;
    }
    sizeBytes = start;
    return payloads;
  }

  /** Returns once {@code payload}, which has no line feed, is durable. */
  void appendPayload(byte[] payload) throws IOException {
    byte[] line = encodeLine(payload);
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      try {
        if (file.length() != sizeBytes) {
          file.setLength(sizeBytes);
        }
        file.seek(sizeBytes);
        file.write(line);
        file.getFD().sync();
      } catch (IOException e) {
        // The caller reports failure, so the line must not appear after a restart.
        file.setLength(sizeBytes);
        throw e;
      }
    }
    sizeBytes += line.length;
  }

  /** Replaces the content atomically and durably. */
  void replaceContent(byte[] payload) throws IOException {
    Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
    try (FileOutputStream file = new FileOutputStream(temporaryPath.toFile())) {
      file.write(HEADER);
      file.write(encodeLine(payload));
      file.getFD().sync();
    }
    long newSizeBytes = Files.size(temporaryPath);
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    sizeBytes = newSizeBytes;
    // Windows cannot open a directory, and needs no sync of it.
    if (path.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      try (FileChannel directory = FileChannel.open(path.getParent())) {
        directory.force(true);
      }
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public void close() throws IOException {
    try {
      lockFile.close();
    } finally {
      LOCKED_PATHS.remove(path);
    }
  }

  private static byte[] encodeLine(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    ByteArrayOutputStream line = new ByteArrayOutputStream(PREFIX_BYTES + payload.length + 1);
    line.writeBytes(HexFormat.of().toHexDigits((int) checksum.getValue()).getBytes(US_ASCII));
    line.write(' ');
    line.writeBytes(payload);
    line.write('\n');
    return line.toByteArray();
  }
}
