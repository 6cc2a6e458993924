package io.oxbow.witness;

import io.oxbow.witness.wire.Entry;
import java.util.List;

/** The log that a {@link WitnessShipper} sends. Calls arrive on the shipper's loop. */
public interface EntrySource {
  /** Returns the index after which this source has entries. */
  long getBaseIndex();

  /** Returns the last entry that may be sent. */
  long getCommitIndex();

  /** Returns the last entry, committed or not. */
  long getLastIndex();

  /** Returns a batch from {@code firstIndex} through at most {@code maxIndex}; at least one. */
  List<Entry> readEntries(long firstIndex, long maxIndex);
}
