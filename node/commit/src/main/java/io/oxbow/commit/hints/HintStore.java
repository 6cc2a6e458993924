package io.oxbow.commit.hints;

import com.google.protobuf.ByteString;
import io.oxbow.replication.wire.Hint;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The hints whose blocks this member has yet to execute. It evicts the oldest. Thread-safe. */
public final class HintStore {
  /** An estimate of the heap that an entry takes besides its payload. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** A hint, the member that made it, and whether this member verifies it. */
  public record HeldHint(Hint hint, String preparerName, boolean isAudited) {
    private long getSizeBytes() {
      return ENTRY_OVERHEAD_BYTES + (long) hint.getPayload().size();
    }
  }

  private final long maxBytes;
  private final SequencedMap<ByteString, HeldHint> hintsByDigest = new LinkedHashMap<>();
  private long sizeBytes;

  public HintStore(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Adds a hint, which replaces an earlier one of the same block. */
  public synchronized void addHint(HeldHint held) {
    var _ = takeHint(held.hint().getBlockDigest());
    hintsByDigest.put(held.hint().getBlockDigest(), held);
    sizeBytes += held.getSizeBytes();
    while (sizeBytes > maxBytes) {
      var _ = takeHint(hintsByDigest.sequencedKeySet().getFirst());
    }
  }

  /** Removes and returns the hint of a block, or returns null if there is none. */
  public synchronized @Nullable HeldHint takeHint(ByteString blockDigest) {
    HeldHint held = hintsByDigest.remove(blockDigest);
    if (held != null) {
      sizeBytes -= held.getSizeBytes();
    }
    return held;
  }

  public synchronized long getSizeBytes() {
    return sizeBytes;
  }
}
