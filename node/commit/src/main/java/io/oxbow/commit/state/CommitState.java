package io.oxbow.commit.state;

import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.commit.cache.FlushUnit;
import io.oxbow.commit.cache.RecordCache;
import io.oxbow.commit.cache.SuppliedValues;
import io.oxbow.commit.log.WriteLog;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SessionMarks;
import io.oxbow.replication.SetReader;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.Metrics;
import io.oxbow.service.CommittedReads;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.StoreOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The store, the write log and the cache of one member. The executor loop publishes each applied
 * state, the flush loop changes the store, and any thread may read through {@link #useStore} or
 * {@link #readView}.
 */
public final class CommitState implements AutoCloseable {
  /** The store's directory. */
  public static final String STORE_NAME = "state";

  /** A catalog, and the first log entry after which this member saw it in force. */
  private record CatalogStart(Catalog catalog, long index) {}

  private final Disk disk;
  private final PipelineSettings settings;
  private final WriteLogSettings writeLogSettings;
  private final Metrics metrics;

  /** Keeps a checkpoint from replacing the store while another thread uses it. */
  private final ReadWriteLock replacementLock = new ReentrantReadWriteLock();

  private final CallChanges callChanges = new CallChanges();
  private final UnprotectedCsns unprotectedCsns;
  private final SuppliedValues suppliedValues;
  private final PeerDifferences peerDifferences;
  private final Metrics.Counter usedSuppliedRecords;

  private volatile CommittedStore store;
  private volatile WriteLog writeLog;
  private volatile RecordCache cache;
  private volatile AppliedState applied;
  private volatile CatalogStart catalogStart;
  private volatile SessionMarks sessionMarks = new SessionMarks(Catalog.EMPTY);

  public CommitState(
      Disk disk, PipelineSettings settings, WriteLogSettings writeLogSettings, Metrics metrics) {
    this.disk = disk;
    this.settings = settings;
    this.writeLogSettings = writeLogSettings;
    this.metrics = metrics;
    unprotectedCsns = new UnprotectedCsns(disk);
    usedSuppliedRecords =
        metrics.getCounter(
            "commit_supplied_reads", "Reads of the store that a supplied record has saved");
    suppliedValues =
        new SuppliedValues(
            settings.hintAuditInterval() == 1 ? 0 : settings.getSuppliedValueBytes());
    peerDifferences = new PeerDifferences(metrics);
    store = openStore(disk, settings);
    writeLog = openWriteLog();
    cache = new RecordCache(settings.cacheBytes(), store.getPosition().getCsn());
    applied = loadAppliedState(store, cache);
    catalogStart = new CatalogStart(applied.catalog(), applied.index());
  }

  public static CommittedStore openStore(Disk disk, PipelineSettings settings) {
    return new CommittedStore(
        disk.openStore(
            STORE_NAME,
            StoreOptions.forCommitNode(settings.storeMemoryBytes(), settings.flushThreadCount())
                .withReads(settings.usesDirectReads(), settings.getMetadataCacheBytes())));
  }

  /** Durably moves a backup's state to the start of the history that {@code restore} describes. */
  public static void applyRestore(CommittedStore store, RestoreRecord restore) {
    long startCsn = restore.getStartCsn();
    List<Effect> effects = new ArrayList<>();
    effects.add(new Effect(restore.createKey(), startCsn, restore.encode()));
    try (StateView view = store.openView()) {
      CommittedReads.loadCatalog(view).getSites().stream()
          .map(SiteRecord::replicaSet)
          .distinct()
          .map(replicaSet -> new SetReader(view, new SetRecords(replicaSet)))
          .forEach(
              reader -> {
                effects.addAll(reader.createForkVectorRecords(restore));
                effects.add(reader.createKeptWritesRecord(restore));
              });
    }
    store.apply(
        effects, Position.newBuilder().setHistoryId(restore.historyId()).setCsn(startCsn).build());
    store.flush();
  }

  public AppliedState getApplied() {
    return applied;
  }

  public void publishApplied(AppliedState state) {
    if (!state.catalog().equals(catalogStart.catalog())) {
      catalogStart = new CatalogStart(state.catalog(), state.index());
    }
    applied = state;
    recordCallChanges(state);
  }

  /**
   * Publishes a state that skips entries, and so may have missed catalogs.
   *
   * @param hasSystemChanges whether to load its catalog, in place of the one that it has
   */
  public void publishImported(AppliedState state, boolean hasSystemChanges) {
    Catalog catalog = state.catalog();
    if (hasSystemChanges) {
      try (StateView view = new OverlayView(state, cache.getWindow(), store.openView())) {
        catalog = CommittedReads.loadCatalog(view);
      }
    }
    // The sender has checked only the durable position, which can precede the lost commits.
    if (!catalog.getRestores().containsCsn(applied.csn())) {
      throw new DamagedDataException(
          "the state is at CSN %d, which the group has lost".formatted(applied.csn()));
    }
    catalogStart = new CatalogStart(catalog, state.index());
    applied =
        new AppliedState(
            state.index(),
            state.csn(),
            catalog,
            state.cache(),
            state.unflushedAddress(),
            state.endAddress(),
            state.flushUnits());
    recordCallChanges(state);
  }

  public UnprotectedCsns getUnprotectedCsns() {
    return unprotectedCsns;
  }

  public CallChanges getCallChanges() {
    return callChanges;
  }

  private void recordCallChanges(AppliedState published) {
    for (FlushUnit flushUnit : published.flushUnits()) {
      flushUnit.takeChangedCallKeys().forEach(callChanges::recordChange);
    }
  }

  /**
   * Returns an index from which every entry through that of {@code state} ended with its catalog.
   */
  public long getFirstCatalogIndex(AppliedState state) {
    CatalogStart start = catalogStart;
    return start.catalog().equals(state.catalog()) ? start.index() : state.index();
  }

  /** Returns the rule for marks under {@code catalog}, which is computed once for each catalog. */
  public SessionMarks getSessionMarks(Catalog catalog) {
    SessionMarks marks = sessionMarks;
    if (!marks.getCatalog().equals(catalog)) {
      marks = new SessionMarks(catalog);
      sessionMarks = marks;
    }
    return marks;
  }

  public PeerDifferences getPeerDifferences() {
    return peerDifferences;
  }

  public SuppliedValues getSuppliedValues() {
    return suppliedValues;
  }

  /**
   * Returns the record that a member has supplied for {@code key}, as a deletion with version 0 if
   * it is absent, or null.
   *
   * @param missed the cache in which a lookup has just missed {@code key}
   */
  public @Nullable Effect takeSuppliedRecord(RecordKey key, RecordCache missed) {
    AppliedState state = applied;
    Effect record = suppliedValues.takeValue(key, state.getBranchId(), state.csn(), missed);
    if (record != null) {
      usedSuppliedRecords.increment();
    }
    return record;
  }

  /** Returns false once a checkpoint has replaced {@code earlier}, and with it the store. */
  public boolean hasCache(RecordCache earlier) {
    return cache.equals(earlier);
  }

  public RecordCache getCache() {
    return cache;
  }

  /** Returns the current store. Only the flush loop and its workers may use it without a lock. */
  public CommittedStore getStore() {
    return store;
  }

  /** Returns the current store's write log. Readers use it inside {@link #useStore}. */
  public WriteLog getWriteLog() {
    return writeLog;
  }

  public WriteLogSettings getWriteLogSettings() {
    return writeLogSettings;
  }

  /**
   * Opens a view of the flushed state. Unlike the store's own views, it shows every verdict run
   * whole.
   */
  public StateView openStoredView() {
    return useStore(current -> writeLog.openView(current));
  }

  /** Writes a checkpoint of the flushed state and its write log. Only the flush loop may. */
  public void createCheckpoint(String directory) {
    var _ = store.getKeyValueStore().createCheckpoint(directory);
    var _ = writeLog.addToCheckpoint(directory, 0);
  }

  public <T extends @Nullable Object> T useStore(Function<CommittedStore, T> action) {
    replacementLock.readLock().lock();
    try {
      return action.apply(store);
    } finally {
      replacementLock.readLock().unlock();
    }
  }

  /** Calls {@code reader} with a view of the latest applied state. It may block on the disk. */
  public <T extends @Nullable Object> T readView(Function<StateView, T> reader) {
    return readOverlay(current -> writeLog.openView(current), reader);
  }

  /**
   * Like {@link #readView}, but a verdict run may show as its {@link
   * io.oxbow.commit.log.RunReference}.
   */
  public <T extends @Nullable Object> T readUnresolvedView(Function<StateView, T> reader) {
    return readOverlay(CommittedStore::openView, reader);
  }

  /** Like {@link #readUnresolvedView}, and {@code reader} may resolve references itself. */
  public <T extends @Nullable Object> T readHeldView(Function<StateView, T> reader) {
    return useStore(
        _ -> {
          try (var _ = writeLog.holdReferences()) {
            return readUnresolvedView(reader);
          }
        });
  }

  private <T extends @Nullable Object> T readOverlay(
      Function<CommittedStore, StateView> openView, Function<StateView, T> reader) {
    return useStore(
        current -> {
          while (true) {
            AppliedState state = applied;
            CacheWindow window = state.cache().getWindow();
            StateView stored = openView.apply(current);
            try (StateView view = new OverlayView(state, window, stored)) {
              // Otherwise a later state was published and flushed between the reads above.
              if (stored.getPosition().getCsn() <= state.csn()
                  && window.getStartAddress() <= state.unflushedAddress()) {
                return reader.apply(view);
              }
            }
          }
        });
  }

  /** Replaces everything by a checkpoint. The executor and the flusher must be idle. */
  public void installCheckpoint(String directory) {
    replacementLock.writeLock().lock();
    try {
      writeLog.close();
      store.close();
      disk.installCheckpoint(directory, STORE_NAME);
      store = openStore(disk, settings);
      writeLog = openWriteLog();
      cache = new RecordCache(settings.cacheBytes(), store.getPosition().getCsn());
      applied = loadAppliedState(store, cache);
      catalogStart = new CatalogStart(applied.catalog(), applied.index());
      callChanges.recordStoreReplacement();
      suppliedValues.clear();
    } finally {
      replacementLock.writeLock().unlock();
    }
  }

  @Override
  public void close() {
    writeLog.close();
    store.close();
  }

  private WriteLog openWriteLog() {
    return new WriteLog(
        disk,
        STORE_NAME,
        writeLogSettings,
        StoreMetadata.decode(store.getMetadata()).writeLogRange(),
        metrics);
  }

  private static AppliedState loadAppliedState(CommittedStore store, RecordCache cache) {
    Catalog catalog;
    try (StateView view = store.openView()) {
      catalog = CommittedReads.loadCatalog(view);
    }
    return new AppliedState(
        StoreMetadata.decode(store.getMetadata()).appliedIndex(),
        store.getPosition().getCsn(),
        catalog,
        cache,
        cache.getEndAddress(),
        cache.getEndAddress(),
        List.of());
  }
}
