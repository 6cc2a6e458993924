package io.oxbow.bench.commit;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.snapshot.SnapshotReceiver;
import io.oxbow.replication.snapshot.SnapshotSettings;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.Environment;
import io.oxbow.storage.LocalDisk;
import io.oxbow.storage.StoreOptions;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Receives a stand-in's snapshots with a site's own {@link SnapshotReceiver}, into a store that has
 * only the site's position and earlier snapshots. Owned by the site's loop.
 */
final class StandInSnapshots implements AutoCloseable {
  private final LocalDisk disk;
  private final CommittedStore store;
  private final SnapshotReceiver receiver;

  StandInSnapshots(Environment environment, Path directory, SnapshotReceiver.Listener listener) {
    disk = LocalDisk.open(directory);
    store = new CommittedStore(disk.openStore("state", StoreOptions.forSiteNode()));
    receiver =
        new SnapshotReceiver(
            environment,
            disk,
            store,
            environment.getMainLoop(),
            environment.createLoop("snapshot"),
            SnapshotSettings.DEFAULTS,
            listener);
  }

  SnapshotReceiver getReceiver() {
    return receiver;
  }

  void startTransfer(MessageLink link, Position current, Position target) {
    store.apply(List.of(), current);
    receiver.startTransfer(
        target, request -> link.send(Envelope.newBuilder().setSnapshotRequest(request)));
  }

  /** Returns a record that some snapshot had, or null. */
  @Nullable Effect findRecord(RecordKey key) {
    return store.get(key);
  }

  /** Call it once the loops have stopped. */
  @Override
  public void close() {
    store.close();
    disk.close();
  }
}
