package io.oxbow.replication.digest;

import io.oxbow.replication.state.StateView;
import java.util.function.Consumer;

/** Gives access to a replica's committed state. */
public interface DigestSource {
  /** Calls {@code reader} with the latest state, on a thread that may block on the disk. */
  void readState(Consumer<StateView> reader);

  /** Returns about the number of stored records. It is called inside {@link #readState}. */
  long estimateRecordCount();
}
