package io.oxbow.client;

import io.oxbow.client.core.Json;
import io.oxbow.client.core.RecordLog;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A log whose records are the JSON lines of an {@link OutboxFile}. Only the file's owner can read
 * it. Not thread-safe.
 */
final class FileLog<T> implements RecordLog<T>, Closeable {
  private final OutboxFile file;
  private final Class<T> type;
  private final Path path;
  private final long reservedBytes;

  /** A change that adds records fails unless it leaves {@code reservedBytes} of the disk free. */
  FileLog(Path path, Class<T> type, long reservedBytes) throws IOException {
    this.path = path.toAbsolutePath();
    this.reservedBytes = reservedBytes;
    this.file = OutboxFile.lockFile(path);
    this.type = type;
  }

  @Override
  public List<T> readRecords() throws IOException {
    List<T> records = new ArrayList<>();
    if (!file.exists()) {
      return records;
    }
    for (byte[] payload : file.readContent().payloads()) {
      records.add(Json.decodeStored(payload, type));
    }
    return records;
  }

  @Override
  public void appendRecord(T record) throws IOException {
    if (file.exists()) {
      file.appendPayload(encodeRecords(List.of(record)).get(0));
    } else {
      replaceRecords(List.of(record));
    }
  }

  @Override
  public void replaceRecords(List<T> records) throws IOException {
    List<byte[]> payloads = encodeRecords(records);
    try {
      file.restrictAccess();
      file.replaceContent(payloads);
    } catch (IOException e) {
      // Erasing must work on a full disk.
      if (!records.isEmpty()) {
        throw e;
      }
      file.deleteContent();
    } finally {
      file.deleteSpare();
    }
  }

  /** Throws unless the disk has space for them. */
  private List<byte[]> encodeRecords(List<T> records) throws IOException {
    List<byte[]> payloads = records.stream().map(Json::encodeValue).collect(Collectors.toList());
    long byteCount = payloads.stream().mapToLong(payload -> payload.length).sum();
    if (reservedBytes > 0
        && byteCount > 0
        && path.resolveSibling(".").toFile().getUsableSpace() < byteCount + reservedBytes) {
      throw new IOException(
          path
              + " needs "
              + byteCount
              + " bytes, and must leave "
              + reservedBytes
              + " for the outbox");
    }
    return payloads;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
