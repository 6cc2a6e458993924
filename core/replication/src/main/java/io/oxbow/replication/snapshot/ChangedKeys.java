package io.oxbow.replication.snapshot;

import io.oxbow.engine.record.RecordKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose records changed between two states, in bounded memory. It lists them while they
 * are few, and afterwards keeps a superset of their hashes. One thread at a time uses it.
 */
public final class ChangedKeys {
  private static final int MAX_LISTED_BYTES = 1 << 20;

  /** Takes 1 MiB. After 500,000 changed keys, 6% of the other keys pass for changed. */
  private static final int HASH_MASK = (1 << 23) - 1;

  private final BitSet hashes = new BitSet(0);
  private @Nullable List<RecordKey> listedKeys = new ArrayList<>();
  private long listedBytes;

  public void addKey(RecordKey key) {
    listedBytes += key.getEncoded().length;
    if (listedBytes > MAX_LISTED_BYTES) {
      discardList();
    }
    if (listedKeys == null) {
      hashes.set(key.hashCode() & HASH_MASK);
    } else {
      listedKeys.add(key);
    }
  }

  public void addKeys(ChangedKeys other) {
    discardList();
    other.discardList();
    hashes.or(other.hashes);
  }

  /** Returns every key, perhaps repeatedly, or null if only their hashes are kept. */
  public @Nullable List<RecordKey> getListedKeys() {
    return listedKeys;
  }

  /** Returns false only if {@code key} was not added. Afterwards the keys are no longer listed. */
  public boolean mayContainKey(RecordKey key) {
    discardList();
    return hashes.get(key.hashCode() & HASH_MASK);
  }

  private void discardList() {
    if (listedKeys != null) {
      listedKeys.forEach(key -> hashes.set(key.hashCode() & HASH_MASK));
      listedKeys = null;
    }
  }
}
