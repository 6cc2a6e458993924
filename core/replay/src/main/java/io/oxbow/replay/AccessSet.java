package io.oxbow.replay;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.record.CounterRange;
import io.oxbow.engine.record.CounterReader;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The reader of one execution, which collects its {@link KeyAccess} to each key in order. */
abstract class AccessSet implements CounterReader {
  /** Up to this size, a linear search is faster than building a hash table. */
  private static final int MAX_UNINDEXED_COUNT = 16;

  private final KeyTable keys;
  private final RangeGuards guards;
  private final RecordReader base;
  private final List<KeyAccess> accesses = new ArrayList<>(4);
  private @Nullable Map<RecordKey, KeyAccess> accessesByKey;

  AccessSet(TailTables tables, RecordReader base) {
    keys = tables.keys();
    guards = tables.guards();
    this.base = base;
  }

  /** Returns the value of the key just before the write. */
  abstract byte @Nullable [] loadInput(KeyAccess access);

  /** Lists the keys that have a row just before the write, and records nothing. */
  abstract List<RecordKey> listInputKeys(RecordKey start, RecordKey end, int limit);

  abstract boolean isCounterCandidate(KeyAccess access);

  final RecordReader getBase() {
    return base;
  }

  /** Returns whether {@code key} has a row just before the write, and records nothing. */
  final boolean hasInput(RecordKey key) {
    return loadInput(new KeyAccess(key, keys.findNode(key))) != null;
  }

  final RecordKey getKey(KeyAccess access) {
    if (access.key == null) {
      access.key = RecordKey.wrap(keys.loadKey(access.keyNode));
    }
    return access.key;
  }

  final byte @Nullable [] getInput(KeyAccess access) {
    if (!access.hasInput) {
      access.input = loadInput(access);
      access.hasInput = true;
    }
    return access.input;
  }

  /** Returns the base value, from the key's node if {@code isCacheValid} and it has the value. */
  final byte @Nullable [] loadBaseValue(KeyAccess access, boolean isCacheValid) {
    if (isCacheValid && access.keyNode != NULL && keys.hasBaseValue(access.keyNode)) {
      return keys.loadBaseValue(access.keyNode);
    }
    access.isInputFromBase = isCacheValid;
    return base.read(getKey(access));
  }

  @Override
  public final byte @Nullable [] read(RecordKey key) {
    KeyAccess access = findOrAddAccess(key);
    access.isRead = true;
    return getInput(access);
  }

  @Override
  public final List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
    List<RecordKey> found = listInputKeys(start, end, limit);
    found.forEach(this::read);
    byte[] coveredEnd = (found.size() < limit ? end : found.getLast().getSuccessor()).getEncoded();
    KeyAccess guard = findOrAddAccess(guards.addGuard(start, end));
    if (!guard.isWritten || Arrays.compareUnsigned(coveredEnd, guard.output) > 0) {
      guard.isWritten = true;
      guard.output = coveredEnd;
    }
    return found;
  }

  @Override
  public final boolean holdsPartition(RecordKey key) {
    return base.holdsPartition(key);
  }

  @Override
  public final boolean isCounterCandidate(RecordKey key) {
    return isCounterCandidate(findOrAddAccess(key));
  }

  @Override
  public final void acceptCounterRange(RecordKey key, CounterRange range) {
    findOrAddAccess(key).counterRange = range;
  }

  final void addEffects(Execution execution) {
    for (int index = 0; index < execution.getEffectCount(); index++) {
      KeyAccess access = findOrAddAccess(execution.getEffectKey(index));
      access.isWritten = true;
      access.output = execution.getEffectValue(index);
    }
  }

  final List<KeyAccess> getAccesses() {
    return accesses;
  }

  final void addAccess(KeyAccess access) {
    accesses.add(access);
    if (accessesByKey != null) {
      accessesByKey.put(getKey(access), access);
    } else if (accesses.size() > MAX_UNINDEXED_COUNT) {
      accessesByKey = new HashMap<>();
      for (KeyAccess other : accesses) {
        accessesByKey.put(getKey(other), other);
      }
    }
  }

  private KeyAccess findOrAddAccess(RecordKey key) {
    KeyAccess access = findAccess(key);
    if (access == null) {
      access = new KeyAccess(key, keys.findNode(key));
      addAccess(access);
    }
    return access;
  }

  final @Nullable KeyAccess findAccess(RecordKey key) {
    if (accessesByKey != null) {
      return accessesByKey.get(key);
    }
    for (KeyAccess access : accesses) {
      if (access.keyHash == key.hashCode()
          && (access.key != null ? access.key.equals(key) : keys.hasKey(access.keyNode, key))) {
        access.key = key;
        return access;
      }
    }
    return null;
  }
}
