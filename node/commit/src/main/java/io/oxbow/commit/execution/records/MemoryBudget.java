package io.oxbow.commit.execution.records;

import org.jspecify.annotations.Nullable;

/**
 * Bounds the records that one command holds on the heap, which its own size does not: a write of
 * 100 bytes may read 16 MiB and write 4 MiB. No write starts once the budget is exhausted.
 *
 * <p>In the final pass the charges depend only on the log, so every member stops at the same write.
 * It has the owner of its {@link WorkingSet}.
 */
public final class MemoryBudget {
  /** An estimate of the heap that one read or effect takes besides its value. */
  private static final int ACCESS_OVERHEAD_BYTES = 64;

  private final long limitBytes;
  private long remainingBytes;

  /** All speculative passes together get {@code speculationBytes}. */
  public MemoryBudget(long limitBytes, long speculationBytes) {
    this.limitBytes = limitBytes;
    this.remainingBytes = speculationBytes;
  }

  public void endSpeculation() {
    remainingBytes = limitBytes;
  }

  public boolean isExhausted() {
    return remainingBytes <= 0;
  }

  public long getRemainingBytes() {
    return remainingBytes;
  }

  public void chargeAccess(byte @Nullable [] value) {
    chargeBytes(getAccessBytes(value));
  }

  public void chargeBytes(long bytes) {
    remainingBytes -= bytes;
  }

  public static int getAccessBytes(byte @Nullable [] value) {
    return ACCESS_OVERHEAD_BYTES + (value == null ? 0 : value.length);
  }
}
