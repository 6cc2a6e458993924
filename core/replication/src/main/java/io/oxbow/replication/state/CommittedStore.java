package io.oxbow.replication.state;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.Invariants;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.StoreBatch;
import io.oxbow.storage.StoreIterator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * A replica's committed records, stored atomically with the position that they belong to. A deleted
 * record stays as a tombstone with its version, for incremental snapshots, until it is swept.
 *
 * <p>Any thread may call any method. Changes are serialized, and may block on the disk; {@link
 * #openView} and the getters never wait for one. A crash takes the store back to some earlier
 * change, but not behind {@link #getDurablePosition}.
 */
public final class CommittedStore implements AutoCloseable {
  private final KeyValueStore store;
  private final ReplacedBodies replacedBodies;
  private final VerdictCompactor verdicts;
  private final Object changeLock = new Object();
  private final Object flushLock = new Object();
  private final Object viewLock = new Object();
  private volatile StoreHeader header;
  private volatile Position durablePosition;

  /** The last consistent state. There is none while a restart has an installation to redo. */
  private @Nullable StoredView currentView;

  /** No index row lies below this key, so a sweep need not skip the rows that it has deleted. */
  private byte[] sweepStartKey = TombstoneIndex.Kind.RECORDS.getFirstKey();

  /** Takes ownership of {@code store}, which has just been opened. */
  public CommittedStore(KeyValueStore store) {
    this.store = store;
    replacedBodies = new ReplacedBodies(store);
    verdicts = new VerdictCompactor(store);
    header = StoreHeader.read(store);
    durablePosition = header.position();
    publishState(header);
  }

  /** Returns the position of the last change; all zero for a new store. */
  public Position getPosition() {
    return header.position();
  }

  public Position getDurablePosition() {
    return durablePosition;
  }

  /** Returns the last metadata that was stored; empty if there was none. */
  public byte[] getMetadata() {
    return header.metadata().clone();
  }

  /** Returns the underlying store, for checkpoints and statistics. */
  public KeyValueStore getKeyValueStore() {
    return store;
  }

  /** Returns the current state, without I/O; during an installation, the state before it. */
  public StateView openView() {
    synchronized (viewLock) {
      if (currentView == null) {
        throw new IllegalStateException("store is closed, or has an installation to recover");
      }
      return currentView.shareView();
    }
  }

  /** Returns the latest live record of {@code key}, or null. No installation may be running. */
  public @Nullable Effect get(RecordKey key) {
    return StoredRecords.decodeLiveRecord(key, store.get(StoredRecords.getStoredKey(key)));
  }

  /** Returns {@link #get} of each key. A concurrent change may show in only some of them. */
  public List<@Nullable Effect> multiGet(List<RecordKey> keys) {
    return StoredRecords.readLiveRecords(store, keys);
  }

  /** Like {@link #multiGet}, but the list ends once the records reach about {@code maxBytes}. */
  public List<@Nullable Effect> getLeadingRecords(List<RecordKey> keys, long maxBytes) {
    return StoredRecords.decodeLiveRecords(
        keys, store.getLeadingValues(StoredRecords.listStoredKeys(keys), maxBytes));
  }

  /** Applies {@code effects} in order and moves to {@code position}, atomically. */
  public void apply(List<Effect> effects, Position position) {
    apply(effects, position, null);
  }

  /** Also replaces the metadata, unless {@code metadata} is null. */
  public void apply(List<Effect> effects, Position position, byte @Nullable [] metadata) {
    apply(createBatch(effects), position, metadata);
  }

  /** Like {@link #apply(List, Position, byte[])}. The batch cannot be used again. */
  public void apply(EffectBatch effects, Position position, byte @Nullable [] metadata) {
    synchronized (changeLock) {
      writeBatch(effects, position.getCsn(), advanceHeader(position, metadata));
    }
  }

  /** Like {@code apply}, but durably and without the memtable. No two runs may share a key. */
  public void ingest(List<EffectRuns> runs, Position position, byte @Nullable [] metadata) {
    synchronized (changeLock) {
      StoreHeader next = advanceHeader(position, metadata);
      NavigableMap<byte[], byte[]> indexRows = TombstoneIndex.createRowMap();
      List<KeyValueStore.PreparedRun> files = new ArrayList<>();
      for (EffectRuns effects : runs) {
        effects.finishRun();
        replacedBodies.retainBodies(effects.getBodyKeys(), position.getCsn());
        indexRows.putAll(effects.getIndexRows());
        files.addAll(effects.getRuns());
      }
      StoreBatch headerRun = new StoreBatch();
      addIndexRows(indexRows, headerRun);
      next.addTo(headerRun);
      files.add(store.prepareRun(headerRun));
      store.ingest(files);
      synchronized (flushLock) {
        publishState(next);
        durablePosition = position;
      }
    }
  }

  /** Blocks until all earlier changes are durable. Other threads may go on applying. */
  public void flush() {
    synchronized (flushLock) {
      Position position = getPosition();
      store.flush();
      durablePosition = position;
    }
  }

  /**
   * Drops tombstones of versions up to {@code maxVersion}, and raises the horizon to the newest one
   * dropped. It makes about {@code maxKeyCount} point reads; the caller paces the calls.
   *
   * @return whether more tombstones are due
   */
  @CanIgnoreReturnValue
  public boolean sweepTombstones(long maxVersion, int maxKeyCount) {
    synchronized (changeLock) {
      if (header.isInstalling()) {
        return false;
      }
      long horizon = Math.clamp(maxVersion, 0, getPosition().getCsn());
      StoreBatch batch = new StoreBatch();
      TombstoneIndex.Sweep sweep =
          TombstoneIndex.sweepRows(
              TombstoneIndex.Kind.RECORDS, store, sweepStartKey, horizon, maxKeyCount, batch);
      verdicts.deleteRuns(sweep.droppedKeys(), batch);
      if (!batch.isEmpty()) {
        long nextHorizon = Math.max(header.tombstoneHorizon(), sweep.highestVersion());
        writeBatch(
            batch, new StoreHeader(getPosition(), nextHorizon, header.metadata(), new byte[0]));
      }
      sweepStartKey = sweep.nextKey();
      return sweep.hasMore();
    }
  }

  /**
   * Like {@link #sweepTombstones}, for the replaced bodies that a log which starts after {@code
   * logStartCsn} does not refer to.
   */
  @CanIgnoreReturnValue
  public boolean sweepReplacedBodies(long logStartCsn, int maxKeyCount) {
    synchronized (changeLock) {
      return !header.isInstalling()
          && replacedBodies.sweepBodies(
              Math.clamp(logStartCsn, 0, getPosition().getCsn()), maxKeyCount);
    }
  }

  /**
   * Packs old verdict runs, and drops those that their {@link VerdictFloor} covers. It reads about
   * {@code maxRunCount} of them; the caller paces the calls.
   *
   * @param nowMillis a monotonic time
   * @param tombstoneMillis a pass starts every sixteenth of this, and at least every 15 minutes
   * @return whether the pass has further steps
   */
  @CanIgnoreReturnValue
  public boolean compactVerdicts(long nowMillis, long tombstoneMillis, int maxRunCount) {
    synchronized (changeLock) {
      if (header.isInstalling()) {
        return false;
      }
      return verdicts.runStep(getPosition().getCsn(), nowMillis, tombstoneMillis, maxRunCount);
    }
  }

  /** Returns about the number of records that views show, with each run of a pack. */
  public long estimateRecordCount() {
    KeyRange packs = VerdictPack.ALL_PACKS;
    return store.estimateKeyCount()
        + (VerdictPack.MAX_RUN_COUNT - 1)
            * store.estimateKeyCount(packs.startKey(), packs.endKey());
  }

  /** Returns the {@code recoveryData} of an unfinished installation, or null without one. */
  public byte @Nullable [] getUnfinishedInstallation() {
    StoreHeader current = header;
    return current.isInstalling() ? current.installation().clone() : null;
  }

  /**
   * Starts, or after a crash restarts, a change that is too large for one batch. Views show the old
   * state until it finishes. A crash leaves the old state, or else {@code recoveryData}.
   */
  public Installation startInstallation(byte[] recoveryData) {
    Invariants.check(recoveryData.length > 0, "an installation has no recovery data");
    synchronized (changeLock) {
      writeBatch(
          new StoreBatch(),
          new StoreHeader(
              getPosition(), header.tombstoneHorizon(), header.metadata(), recoveryData));
    }
    return new Installation();
  }

  /** Closes the store and invalidates its views. It need not flush. */
  @Override
  public void close() {
    synchronized (changeLock) {
      replaceView(null);
      store.close();
    }
  }

  static EffectBatch createBatch(List<Effect> effects) {
    int estimatedBytes = 256;
    for (Effect effect : effects) {
      estimatedBytes += effect.getSizeBytes() + 12;
    }
    EffectBatch batch = new EffectBatch(estimatedBytes);
    effects.forEach(batch::add);
    return batch;
  }

  private StoreHeader advanceHeader(Position position, byte @Nullable [] metadata) {
    Invariants.check(!header.isInstalling(), "effects are applied during an installation");
    checkNotBehind(position);
    return new StoreHeader(
        position,
        header.tombstoneHorizon(),
        metadata == null ? header.metadata() : metadata.clone(),
        new byte[0]);
  }

  private void checkNotBehind(Position position) {
    Position current = getPosition();
    Invariants.check(
        position.getHistoryId() != current.getHistoryId() || position.getCsn() >= current.getCsn(),
        "committed state would move back from CSN %s to %s",
        current.getCsn(),
        position.getCsn());
  }

  private void addIndexRows(NavigableMap<byte[], byte[]> rows, StoreBatch batch) {
    rows.forEach(batch::put);
    if (!rows.isEmpty() && Arrays.compareUnsigned(rows.firstKey(), sweepStartKey) < 0) {
      sweepStartKey = rows.firstKey();
    }
  }

  private void writeBatch(EffectBatch effects, long csn, StoreHeader next) {
    replacedBodies.retainBodies(effects.getBodyKeys(), csn);
    effects.getRecords().addAll(effects.getBodies());
    addIndexRows(effects.finishIndexRows(), effects.getRecords());
    writeBatch(effects.getRecords(), next);
  }

  private void writeBatch(StoreBatch batch, StoreHeader next) {
    next.addTo(batch);
    store.write(batch);
    publishState(next);
  }

  private void publishState(StoreHeader next) {
    if (!next.isInstalling()) {
      replaceView(new StoredView(store.openSnapshot(), next));
    }
    header = next;
  }

  private void replaceView(@Nullable StoredView view) {
    StoredView previous;
    synchronized (viewLock) {
      previous = currentView;
      currentView = view;
    }
    if (previous != null) {
      previous.close();
    }
  }

  /** The steps of an installation. Running them all again gives the same state. */
  public final class Installation {
    private Installation() {}

    /** Removes the records and the tombstones of {@code range}. */
    public void deleteRange(KeyRange range) {
      synchronized (changeLock) {
        verdicts.deleteRange(range);
      }
      deleteStoredRange(range);
      deleteStoredRange(StoredRecords.getBodyRange(range));
    }

    private void deleteStoredRange(KeyRange range) {
      try (StoreIterator iterator = store.openIterator(range.startKey(), range.endKey())) {
        // Range deletions slow reads until they are compacted, and most ranges are empty.
        if (!iterator.seek(range.startKey())) {
          return;
        }
      }
      StoreBatch batch = new StoreBatch();
      batch.deleteRange(range.startKey(), range.endKey());
      store.write(batch);
    }

    /** Removes every record and tombstone. */
    public void deleteAll() {
      deleteRange(KeyRange.ALL_RECORDS);
      StoreBatch batch = new StoreBatch();
      TombstoneIndex.deleteRows(batch);
      ReplacedBodies.deleteAll(batch);
      store.write(batch);
    }

    /**
     * Applies a part of the change to {@code position}. The last part publishes the new state,
     * which is then as durable as after {@link CommittedStore#apply}.
     */
    public void applyEffects(List<Effect> effects, Position position, boolean isLast) {
      EffectBatch batch = createBatch(effects);
      synchronized (changeLock) {
        checkNotBehind(position);
        StoreHeader finished =
            new StoreHeader(position, header.tombstoneHorizon(), header.metadata(), new byte[0]);
        writeBatch(batch, position.getCsn(), isLast ? finished : header);
      }
    }

    /** Applies {@code effects}, which cannot be used again. */
    public void ingestEffects(EffectRuns effects) {
      effects.finishRun();
      synchronized (changeLock) {
        StoreBatch batch = new StoreBatch();
        addIndexRows(effects.getIndexRows(), batch);
        writeBatch(batch, header);
        store.ingest(effects.getRuns());
      }
    }

    /**
     * Publishes the new state, once it is durable.
     *
     * @param missingTombstoneCsn the installed ranges may lack tombstones up to this CSN
     */
    public void finish(Position position, long missingTombstoneCsn) {
      synchronized (changeLock) {
        checkNotBehind(position);
        long oldHorizon =
            position.getHistoryId() == getPosition().getHistoryId() ? header.tombstoneHorizon() : 0;
        StoreHeader next =
            new StoreHeader(
                position,
                Math.max(oldHorizon, missingTombstoneCsn),
                header.metadata(),
                new byte[0]);
        StoreBatch batch = new StoreBatch();
        next.addTo(batch);
        store.write(batch);
        synchronized (flushLock) {
          store.flush();
          publishState(next);
          durablePosition = position;
        }
      }
    }
  }
}
