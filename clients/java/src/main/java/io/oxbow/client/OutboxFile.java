package io.oxbow.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32;

/**
 * A locked, append-only file of checksummed lines: a header, then {@code CRC32 SPACE PAYLOAD}. Each
 * line is synced before the next is written, so a crash can tear only the last. Not thread-safe.
 *
 * <p>A second file, into which the content is rewritten, is kept at least as large. So the outbox
 * can free its own space on a full disk. It holds as much again for the writes that a sign-out
 * signs.
 *
 * <p>Appends avoid {@link FileChannel}, which an interrupt of the caller's thread would close.
 */
final class OutboxFile implements Closeable {
  private static final byte[] HEADER = "oxbow-outbox 3\n".getBytes(US_ASCII);
  private static final byte[] VERSION_2_HEADER = "oxbow-outbox 2\n".getBytes(US_ASCII);
  private static final byte[] VERSION_1_HEADER = "oxbow-outbox 1\n".getBytes(US_ASCII);
  private static final int PREFIX_BYTES = 9;

  /** The step in which the spare file grows, and its least excess over the outbox. */
  private static final int SPARE_STEP_BYTES = 16 << 10;

  /** Closing a second descriptor of a lock file would release the first one's POSIX lock. */
  private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

  record Content(boolean isVersion1, List<byte[]> payloads) {}

  private final Path path;
  private final RandomAccessFile lockFile;
  private long sizeBytes;
  private long spareBytes;

  private OutboxFile(Path path, RandomAccessFile lockFile) {
    this.path = path;
    this.lockFile = lockFile;
  }

  static OutboxFile lockFile(Path file) throws IOException {
    Path directory = Objects.requireNonNullElse(file.toAbsolutePath().getParent(), file);
    createDirectories(directory);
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

  boolean exists() {
    return Files.exists(path);
  }

  /** Returns the payloads, without a torn last line. It creates a missing file. */
  Content readContent() throws IOException {
    List<byte[]> payloads = new ArrayList<>();
    if (!exists()) {
      replaceContent(payloads);
    }
    byte[] content = Files.readAllBytes(path);
    byte[] header = Arrays.copyOf(content, HEADER.length);
    boolean isVersion1 = Arrays.equals(header, VERSION_1_HEADER);
    boolean isVersion2 = Arrays.equals(header, VERSION_2_HEADER);
    if (!isVersion1 && !isVersion2 && !Arrays.equals(header, HEADER)) {
      throw new IOException(path + " is not an outbox of format version 1, 2 or 3");
    }
    int start = HEADER.length;
    int lineNumber = 2;
    while (start < content.length || lineNumber == 2) {
      int end = start;
      while (end < content.length && content[end] != '\n') {
        end++;
      }
      byte[] payload = Arrays.copyOfRange(content, Math.min(start + PREFIX_BYTES, end), end);
      byte[] expected =
          encodeLine(payload, isVersion1 ? computeCrc32c(payload) : computeCrc32(payload));
      if (end == content.length
          || !Arrays.equals(expected, Arrays.copyOfRange(content, start, end + 1))) {
        // The first line was written by an atomic rename, so it cannot be torn.
        if (end + 1 < content.length || lineNumber == 2) {
          throw new IOException("outbox " + path + " is damaged at line " + lineNumber);
        }
        break;
      }
      if (payload.length > 0) {
        payloads.add(payload);
      }
      lineNumber++;
      start = end + 1;
    }
    sizeBytes = start;
    if (isVersion2) {
      // Version 3 only adds optional fields. One byte changes, so this is atomic.
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        file.write(HEADER);
        file.getFD().sync();
      }
    }
    return new Content(isVersion1, payloads);
  }

  /** Returns once {@code payload}, which has no line feed, is durable. */
  void appendPayload(byte[] payload) throws IOException {

    byte[] line = encodeLine(payload, computeCrc32(payload));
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
  void replaceContent(List<byte[]> payloads) throws IOException {
    Path temporaryPath = getSparePath();
    boolean hadSpare = temporaryPath.toFile().length() > 0;
    spareBytes = 0;
    // Truncating the file first would give its blocks to other programs.
    try (RandomAccessFile file = new RandomAccessFile(temporaryPath.toFile(), "rw")) {
      file.write(HEADER);
      for (byte[] payload : payloads) {
        file.write(encodeLine(payload, computeCrc32(payload)));
      }
      // With this line last, damage to a line above is never taken for a torn append.
      file.write(encodeLine(new byte[0], 0));
      file.setLength(file.getFilePointer());
      file.getFD().sync();
    }
    long newSizeBytes = Files.size(temporaryPath);
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    sizeBytes = newSizeBytes;
    syncParent(path);
    try {
      if (hadSpare) {
        reserveSpace(0);
      }
    } catch (IOException e) {
      // The content is replaced. The next submission reserves the space, or reports the failure.
    }
  }

  /** Lets only the owner read what the next {@link #replaceContent} writes. */
  void restrictAccess() throws IOException {
    if (isPosix(path)) {
      deleteSpare();
      Files.createFile(
          getSparePath(),
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
  }

  /** Durably deletes the file, which needs no space. */
  void deleteContent() throws IOException {
    Files.deleteIfExists(path);
    syncParent(path);
  }

  private static void createDirectories(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      syncParent(directory);
    }
  }

  /** Windows cannot open a directory, and needs no sync of it. */
  private static void syncParent(Path entry) throws IOException {
    if (isPosix(entry)) {
      try (FileChannel directory = FileChannel.open(entry.resolveSibling("."))) {
        directory.force(true);
      }
    }
  }

  void deleteSpare() throws IOException {
    Files.deleteIfExists(getSparePath());
  }

  private static boolean isPosix(Path path) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix");
  }

  /** Frees the part of the spare file that a rewrite does not need. */
  void releaseSigningSpace() throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(getSparePath().toFile(), "rw")) {
      spareBytes = 0;
      file.setLength(Math.min(file.length(), sizeBytes + SPARE_STEP_BYTES));
    }
  }

  /** Makes the spare file large enough for twice the content with {@code addedBytes} more. */
  void reserveSpace(int addedBytes) throws IOException {
    long neededBytes = 2 * (sizeBytes + addedBytes + SPARE_STEP_BYTES);
    if (spareBytes >= neededBytes) {
      return;
    }
    try (RandomAccessFile file = new RandomAccessFile(getSparePath().toFile(), "rw")) {
      long oldBytes = file.length();
      file.seek(oldBytes);
      try {
        while (file.getFilePointer() < neededBytes) {
          file.write(new byte[SPARE_STEP_BYTES]);
        }
      } catch (IOException e) {
        // The space that a large submission cannot use may suffice for a small one.
        file.setLength(addedBytes == 0 ? file.length() : oldBytes);
        throw e;
      }
      spareBytes = file.length();
    }
  }

  private Path getSparePath() {
    return path.resolveSibling(path.getFileName() + ".tmp");
  }

  @Override
  public void close() throws IOException {
    try {
      lockFile.close();
    } finally {
      LOCKED_PATHS.remove(path);
    }
  }

  private static byte[] encodeLine(byte[] payload, int checksum) {
    byte[] line =
        Arrays.copyOf(
            String.format(Locale.ROOT, "%08x ", checksum).getBytes(US_ASCII),
            PREFIX_BYTES + payload.length + 1);
    System.arraycopy(payload, 0, line, PREFIX_BYTES, payload.length);
    line[line.length - 1] = '\n';
    return line;
  }

  private static int computeCrc32(byte[] payload) {
    CRC32 checksum = new CRC32();
    checksum.update(payload, 0, payload.length);
    return (int) checksum.getValue();
  }

  /** Version 1 uses CRC-32C, which Android provides only from release 14. */
  private static int computeCrc32c(byte[] payload) {
    int checksum = -1;
    for (byte value : payload) {
      checksum ^= value & 0xff;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        checksum = (checksum >>> 1) ^ (0x82f63b78 & -(checksum & 1));
      }
    }
    return ~checksum;
  }
}
