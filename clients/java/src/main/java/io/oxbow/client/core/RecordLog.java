package io.oxbow.client.core;

import java.io.IOException;
import java.util.List;

/** A durable log of immutable records. A change is atomic, and durable when its method returns. */
public interface RecordLog<T> {
  List<T> readRecords() throws IOException;

  void appendRecord(T record) throws IOException;

  /** Leaves nothing of the earlier records. */
  void replaceRecords(List<T> records) throws IOException;
}
