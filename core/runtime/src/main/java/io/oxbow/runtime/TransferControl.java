package io.oxbow.runtime;

/** Paces a node's bulk transfers, and shows their progress. Any thread may call it. */
public interface TransferControl {
  /** For a process that serves no writes and has no status. */
  TransferControl NONE = new TransferControl() {};

  /** Returns how long to wait before a transfer of {@code byteCount}, which then counts as made. */
  default long reserveDelayMillis(long byteCount) {
    return 0;
  }

  /** Shows {@code progress} until {@link #removeProgress}. */
  default void addProgress(Progress progress) {}

  default void removeProgress(Progress progress) {}
}
