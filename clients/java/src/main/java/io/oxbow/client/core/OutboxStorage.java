package io.oxbow.client.core;

import java.io.IOException;
import java.util.List;

/** The durable log of an outbox. A change is atomic, and durable when its method returns. */
public interface OutboxStorage {
  List<OutboxRecord> readRecords() throws IOException;

  void appendRecord(OutboxRecord record) throws IOException;

  /** Appends a record with new writes, unless that leaves no space for {@link #replaceRecords}. */
  default void appendSubmission(OutboxRecord record) throws IOException {
    appendRecord(record);
  }

  /** Frees the space that {@link #appendSubmission} has reserved for signed writes. */
  default void releaseSigningSpace() throws IOException {}

  void replaceRecords(List<OutboxRecord> records) throws IOException;
}
