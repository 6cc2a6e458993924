package io.oxbow.replication.digest;

import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the key at which {@link DigestAuditor} resumes after a restart: a CRC32C, and the key. The
 * file is never synced, and its errors stop nothing, since any key is a valid start. Calls block.
 */
final class DigestCursorFile {
  private static final Logger LOG = LoggerFactory.getLogger(DigestCursorFile.class);
  private static final String PATH = "digest-cursor";

  private final Disk disk;

  DigestCursorFile(Disk disk) {
    this.disk = disk;
  }

  /** Returns null if the file is absent, torn or unreadable. */
  byte @Nullable [] readKey() {
    if (!disk.exists(PATH)) {
      return null;
    }
    try (DiskFile file = disk.openFile(PATH)) {
      byte[] content = file.read(0, Math.toIntExact(file.getSizeBytes()));
      byte[] key =
          Arrays.copyOfRange(content, Math.min(Integer.BYTES, content.length), content.length);
      return key.length > 0 && Arrays.equals(content, encodeKey(key)) ? key : null;
    } catch (DamagedDataException | UncheckedIOException e) {
      LOG.warn("cannot read {}, so digests start at a random partition: {}", PATH, e.toString());
      return null;
    }
  }

  void writeKey(byte[] key) {
    try (DiskFile file = disk.openFile(PATH)) {
      byte[] content = encodeKey(key);
      file.write(0, content);
      file.truncate(content.length);
    } catch (UncheckedIOException e) {
      LOG.debug("cannot write {}: {}", PATH, e.toString());
    }
  }

  private static byte[] encodeKey(byte[] key) {
    CRC32C checksum = new CRC32C();
    checksum.update(key);
    return ByteBuffer.allocate(Integer.BYTES + key.length)
        .putInt((int) checksum.getValue())
        .put(key)
        .array();
  }
}
