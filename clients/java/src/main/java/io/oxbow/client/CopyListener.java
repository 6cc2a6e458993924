package io.oxbow.client;

/** Receives the events of a {@link LocalCopy}, one at a time, on a thread of that copy. */
public interface CopyListener {
  /** Reads now return other records, or a node serves the copy again after {@link #onError}. */
  void onUpdate();

  /** No node serves the copy, or the device cannot store it. Reads go on, and their age grows. */
  default void onError(RuntimeException failure) {}
}
