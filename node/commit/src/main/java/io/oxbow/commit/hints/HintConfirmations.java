package io.oxbow.commit.hints;

import com.google.protobuf.ByteString;
import io.oxbow.replication.wire.Hint;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The confirmations of hints that await their blocks. It evicts the oldest. Thread-safe. */
public final class HintConfirmations {
  /** An estimate of the heap that an entry takes besides its key set. */
  private static final int ENTRY_OVERHEAD_BYTES = 192;

  private final long maxBytes;
  private final SequencedMap<ByteString, HintConfirmation> confirmations = new LinkedHashMap<>();
  private long sizeBytes;

  HintConfirmations(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Replaces the confirmation of another hint of the same block. */
  public synchronized void addConfirmation(HintConfirmation added) {
    HintConfirmation held = confirmations.get(added.blockDigest());
    if (held != null && held.bodyChecksum() == added.bodyChecksum()) {
      return;
    }
    sizeBytes += getSizeBytes(added) - getSizeBytes(confirmations.put(added.blockDigest(), added));
    while (sizeBytes > maxBytes && confirmations.size() > 1) {
      sizeBytes -= getSizeBytes(confirmations.pollFirstEntry().getValue());
    }
  }

  public synchronized boolean hasConfirmation(ByteString blockDigest) {
    return confirmations.containsKey(blockDigest);
  }

  /**
   * Removes and returns the confirmation of {@code hint}, if one has arrived that accepts its body.
   */
  public synchronized @Nullable HintConfirmation takeConfirmation(Hint hint) {
    HintConfirmation held = confirmations.remove(hint.getBlockDigest());
    sizeBytes -= getSizeBytes(held);
    return held != null && held.hasSameBody() && held.bodyChecksum() == hint.getBodyChecksum()
        ? held
        : null;
  }

  private static long getSizeBytes(@Nullable HintConfirmation confirmation) {
    return confirmation == null
        ? 0
        : ENTRY_OVERHEAD_BYTES + confirmation.unconfirmedKeys().size() / Byte.SIZE;
  }
}
