package io.oxbow.replication.snapshot;

import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.SnapshotRequest.Range;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the records that changed after a CSN, without a scan of the unchanged ones. */
public interface ChangeIndex {
  /** Covers no range. */
  ChangeIndex NONE = (_, _, _) -> null;

  /**
   * Calls {@code reader} with an ascending cursor that returns at least the records and tombstones
   * of {@code view} in {@code range} with versions above its {@code since_csn}. Entries with lower
   * versions may be stale. Any thread may call it, and it blocks on the disk.
   *
   * @return the result of {@code reader}, or null if the index does not cover {@code range}
   */
  @Nullable ChunkScan readChanges(
      StateView view, Range range, Function<StateCursor, ChunkScan> reader);
}
