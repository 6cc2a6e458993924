package io.oxbow.commit.execution.records;

import io.oxbow.engine.record.RecordKey;
import org.jspecify.annotations.Nullable;

/** One key of a {@link WorkingSet}: its value before the command, and in the current pass. */
public final class Slot {
  /** Where {@code baseValue} came from. */
  public enum Source {
    /** Nothing has read the key. */
    UNREAD,
    /** It missed the cache, and counts as absent until the next batched read of the store. */
    ASSUMED_ABSENT,
    /** The speculation of an earlier command, which may turn out otherwise. */
    PREDECESSOR,
    CACHE,
    STORE
  }

  /**
   * A record that another member found committed at {@code currentCsn} or later, but before this
   * command. Without a value, its version is 0.
   */
  public record HintedBase(long version, byte @Nullable [] value, long currentCsn) {}

  public static final int NOT_IN_HINT = -1;

  public final RecordKey key;
  public Source source = Source.UNREAD;
  public byte @Nullable [] baseValue;

  /** 0 if the store has no record. */
  public long baseVersion;

  /** The cache entry that {@code baseValue} was copied from. */
  long baseAddress;

  /** What replaces a read of the store. */
  public @Nullable HintedBase hintedBase;

  /** Whether a rule of the order, such as that of sessions, has accessed the key. */
  public boolean isRuleKey;

  /** Whether an execution has accessed the key, or more than one hint has it. */
  public boolean isExecutionKey;

  /**
   * Whether the writes of a provisional pass that access the key must be repeated: its base has
   * changed since, or one of them accesses another such key.
   */
  public boolean isStale;

  /** The pass in which {@link MemoryBudget} was last charged for the key. */
  int chargedPass;

  /** The pass that last wrote the key. The next two fields belong to it. */
  public int writtenPass;

  public byte @Nullable [] writtenValue;
  long writtenVersion;

  /** Whether speculation wrote the key, and what. These stay fixed, for later commands' workers. */
  boolean speculativelyWritten;

  byte @Nullable [] speculatedValue;

  /** The key's index in the hint that was encoded from this slot's command. */
  public int hintIndex = NOT_IN_HINT;

  Slot(RecordKey key) {
    this.key = key;
  }

  /** Returns whether {@code baseValue} was read from this member's committed state. */
  public boolean hasLocalBase() {
    return source == Source.CACHE || source == Source.STORE;
  }
}
