package io.oxbow.client;

import io.oxbow.client.core.Json;
import io.oxbow.client.core.OutboxRecord;
import io.oxbow.client.core.OutboxStorage;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An outbox whose records are the JSON lines of an {@link OutboxFile}. Not thread-safe. */
final class FileOutbox implements OutboxStorage, Closeable {
  private final Path path;
  private final OutboxFile file;
  private final @Nullable String openingPrincipal;
  private final @Nullable String legacyPrincipal;

  /** The principals are for a version 1 file that shows none; see {@link OutboxMigration}. */
  FileOutbox(Path path, @Nullable String openingPrincipal, @Nullable String legacyPrincipal)
      throws IOException {
    this.legacyPrincipal = legacyPrincipal;
    this.path = path;
    this.file = OutboxFile.lockFile(path);
    this.openingPrincipal = openingPrincipal;
  }

  @Override
  public List<OutboxRecord> readRecords() throws IOException {
    OutboxFile.Content content = file.readContent();
    if (content.isVersion1()) {
      List<OutboxRecord> records =
          List.of(
              OutboxMigration.convertPayloads(
                  content.payloads(), openingPrincipal, legacyPrincipal));
      replaceRecords(records);
      return records;
    }
    List<OutboxRecord> records = new ArrayList<>();
    for (byte[] payload : content.payloads()) {
      records.add(Json.decodeStored(payload, OutboxRecord.class));
    }
    return records;
  }

  @Override
  public void appendRecord(OutboxRecord record) throws IOException {
    file.appendPayload(Json.encodeValue(record));
  }

  @Override
  public void appendSubmission(OutboxRecord record) throws IOException {
    byte[] payload = Json.encodeValue(record);
    file.reserveSpace(payload.length);
    file.appendPayload(payload);
  }

  @Override
  public void replaceRecords(List<OutboxRecord> records) throws IOException {
    file.replaceContent(records.stream().map(Json::encodeValue).collect(Collectors.toList()));
  }

  @Override
  public void releaseSigningSpace() throws IOException {
    file.releaseSigningSpace();
  }

  /** Returns the path of a file that belongs to this outbox. */
  Path getSiblingPath(String suffix) {
    return path.resolveSibling(path.getFileName() + suffix);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  @Override
  public String toString() {
    return "outbox " + path;
  }
}
