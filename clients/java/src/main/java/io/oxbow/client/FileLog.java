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

  FileLog(Path path, Class<T> type) throws IOException {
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
      file.appendPayload(Json.encodeValue(record));
    } else {
      replaceRecords(List.of(record));
    }
  }

  @Override
  public void replaceRecords(List<T> records) throws IOException {
    file.restrictAccess();
    file.replaceContent(records.stream().map(Json::encodeValue).collect(Collectors.toList()));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
