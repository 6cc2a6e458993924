package io.oxbow.commit.state;

import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.EffectBatch;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Position;
import io.oxbow.service.CommittedReads;
import io.oxbow.storage.Disk;

/**
 * Where the store of a stopped member stands, in the commit order and in the log. Every call opens
 * the store, and blocks on the disk.
 */
public record StoredPosition(long historyId, long csn, long index, Catalog catalog) {
  public static StoredPosition read(Disk disk) {
    try (CommittedStore store = CommitState.openStore(disk, PipelineSettings.DEFAULTS);
        StateView view = store.openView()) {
      return new StoredPosition(
          store.getPosition().getHistoryId(),
          store.getPosition().getCsn(),
          StoreMetadata.decode(store.getMetadata()).appliedIndex(),
          CommittedReads.loadCatalog(view));
    }
  }

  /** Records that the state is the result of entry {@code index}, which no archive tells. */
  public static void writeIndex(Disk disk, long index) {
    try (CommittedStore store = CommitState.openStore(disk, PipelineSettings.DEFAULTS)) {
      StoreMetadata old = StoreMetadata.decode(store.getMetadata());
      store.apply(
          new EffectBatch(16),
          store.getPosition(),
          new StoreMetadata(index, old.samples(), old.writeLogRange()).encode());
      store.flush();
    }
  }

  public int getGeneration() {
    return Histories.getGeneration(csn);
  }

  public Position toPosition() {
    return Position.newBuilder().setHistoryId(historyId).setCsn(csn).build();
  }
}
