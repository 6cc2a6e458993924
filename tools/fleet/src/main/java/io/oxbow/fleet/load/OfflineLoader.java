package io.oxbow.fleet.load;

import io.oxbow.commit.Backups;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.fleet.ClusterException;
import io.oxbow.fleet.GroupFounder;
import io.oxbow.fleet.NodeDirectory;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectRuns;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import io.oxbow.storage.StoreOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects the records of a new fleet in a store beside the backup that it will become. Threads
 * load different partitions at once. A later run keeps the partitions whose input is complete and
 * unchanged.
 */
public final class OfflineLoader implements AutoCloseable {
  private static final long STORE_MEMORY_BYTES = 256 << 20;

  private static final String CHECKPOINT_DIRECTORY = "checkpoint";
  private static final String COPY_DIRECTORY = "copy";
  private static final String MARKER_FILE = "bulk-load";
  private static final String BACKUP_DIRECTORY = "backup";
  private static final String INTERNAL_FILE_PREFIX = "internal-";
  private static final int INTERNAL_FILE_VERSION = 1;

  private final Path backupDirectory;
  private final Path workDirectory;
  private final Catalog catalog;
  private final Position position;
  private final Map<String, String> inputIds;
  private final LocalDisk disk;
  private CommittedStore store;
  private LoadProgress progress;
  private boolean isFinished;

  /**
   * @param catalog that of {@code storedCatalog}, with any sites
   * @param inputIds for each partition, a text that changes with its rows
   */
  public OfflineLoader(
      Path backupDirectory,
      LoadCatalog storedCatalog,
      Catalog catalog,
      Map<String, String> inputIds) {
    if (Files.exists(backupDirectory)) {
      throw new ClusterException(backupDirectory + " exists; a finished load is not repeated");
    }
    this.backupDirectory = backupDirectory;
    this.catalog = catalog;
    this.inputIds = inputIds;
    workDirectory = backupDirectory.resolveSibling(backupDirectory.getFileName() + ".partial");
    position =
        Position.newBuilder()
            .setHistoryId(GroupFounder.LOADED_HISTORY_ID)
            .setCsn(storedCatalog.getCsn() + 1)
            .build();
    disk = LocalDisk.open(workDirectory);
    store = openStore(disk, CommitState.STORE_NAME);
    progress = LoadProgress.decode(store.getMetadata());
    List<String> outdated =
        progress.partitions().keySet().stream()
            .filter(name -> findLoadedCount(name).isEmpty())
            .toList();
    String catalogDigest = storedCatalog.computeDigest();
    if (!progress.catalogDigest().equals(catalogDigest)) {
      store.close();
      disk.delete(CommitState.STORE_NAME);
      store = openStore(disk, CommitState.STORE_NAME);
      progress = new LoadProgress(catalogDigest, new TreeMap<>());
      store.apply(storedCatalog.listRecords(), position, progress.encode());
    } else if (!outdated.isEmpty() || store.getUnfinishedInstallation() != null) {
      deletePartitions(outdated);
    }
  }

  /** Returns whether a load has written {@code backupDirectory}, and no fleet. */
  public static boolean isLoadedBackup(Path backupDirectory) {
    return Files.exists(backupDirectory.resolve(MARKER_FILE));
  }

  /** Returns the number of records of {@code partition}, if its current input has been loaded. */
  public synchronized OptionalLong findLoadedCount(String partition) {
    LoadProgress.Partition loaded = progress.partitions().get(partition);
    return loaded != null && loaded.inputId().equals(inputIds.get(partition))
        ? OptionalLong.of(loaded.recordCount())
        : OptionalLong.empty();
  }

  /** Writes the backup, which appears only when it is complete. Closing then deletes the store. */
  public void finishBackup() throws IOException {
    inputIds.keySet().forEach(this::applyInternalEffects);
    disk.delete(BACKUP_DIRECTORY);
    createCheckpointWithoutProgress();
    Backups.writeLinkedBackup(disk, CHECKPOINT_DIRECTORY, workDirectory.resolve(BACKUP_DIRECTORY));
    Files.createFile(workDirectory.resolve(BACKUP_DIRECTORY).resolve(MARKER_FILE));
    LocalDisk.moveDurably(workDirectory.resolve(BACKUP_DIRECTORY), backupDirectory);
    isFinished = true;
  }

  @Override
  public void close() throws IOException {
    store.close();
    disk.close();
    if (isFinished) {
      NodeDirectory.deleteRecursively(workDirectory);
    }
  }

  Catalog getCatalog() {
    return catalog;
  }

  /** Returns the version of every loaded record. */
  long getCsn() {
    return position.getCsn();
  }

  byte @Nullable [] readStored(RecordKey key) {
    Effect record = store.get(key);
    return record == null ? null : record.value();
  }

  EffectRuns createRuns() {
    return EffectRuns.createForInstallation(store);
  }

  /** {@code recordCount} is present with the partition's last runs. */
  synchronized void ingestRuns(String partition, EffectRuns runs, OptionalLong recordCount) {
    progress
        .partitions()
        .put(
            partition,
            recordCount.isPresent()
                ? new LoadProgress.Partition(
                    Objects.requireNonNull(inputIds.get(partition)), recordCount.getAsLong())
                : LoadProgress.Partition.INCOMPLETE);
    store.ingest(List.of(runs), position, progress.encode());
  }

  /**
   * Keeps a partition's effects on internal partitions, such as its scheduled calls, in a file, so
   * that loading it again replaces them.
   */
  synchronized void saveInternalEffects(String partition, Collection<Effect> effects) {
    ByteWriter output = new ByteWriter(1024);
    for (Effect effect : effects) {
      if (!effect.isDeletion()) {
        output.writeBytes(effect.key().getEncoded());
        boolean isCall = effect.key().getPartition().equals(ScheduledCalls.PARTITION);
        output.writeBytes(
            isCall
                ? ScheduledCalls.markLoaded(effect.getLiveValue(), partition)
                : effect.getLiveValue());
      }
    }
    disk.replaceSmallFile(
        INTERNAL_FILE_PREFIX + partition, INTERNAL_FILE_VERSION, output.toByteArray());
  }

  /** A member has metadata of another format. The store keeps its own, in case of a crash. */
  private void createCheckpointWithoutProgress() {
    var _ = store.getKeyValueStore().createCheckpoint(COPY_DIRECTORY);
    try (CommittedStore copy = openStore(disk, COPY_DIRECTORY)) {
      copy.apply(List.of(), position, new byte[0]);
      var _ = copy.getKeyValueStore().createCheckpoint(CHECKPOINT_DIRECTORY);
    }
  }

  /** Their partitions count as incomplete, so a later run deletes them first. */
  private void applyInternalEffects(String partition) {
    ByteReader input =
        new ByteReader(
            Objects.requireNonNull(
                disk.readSmallFile(INTERNAL_FILE_PREFIX + partition, INTERNAL_FILE_VERSION)));
    List<Effect> effects = new ArrayList<>();
    while (input.hasRemaining()) {
      Effect effect = new Effect(RecordKey.wrap(input.readBytes()), getCsn(), input.readBytes());
      byte[] stored = readStored(effect.key());
      if (stored != null && !Arrays.equals(stored, effect.value())) {
        throw new ClusterException(
            "the record rules of %s and another partition both change %s, which needs a running fleet"
                .formatted(partition, effect.key()));
      }
      progress.partitions().put(effect.key().getPartition(), LoadProgress.Partition.INCOMPLETE);
      effects.add(effect);
    }
    store.apply(effects, position, progress.encode());
  }

  /** They count as incomplete first, since their inputs may be restored after a crash here. */
  private void deletePartitions(List<String> partitions) {
    if (store.getUnfinishedInstallation() == null) {
      partitions.forEach(
          name -> progress.partitions().put(name, LoadProgress.Partition.INCOMPLETE));
      store.apply(List.of(), position, progress.encode());
    }
    CommittedStore.Installation installation = store.startInstallation(new byte[1]);
    partitions.forEach(name -> installation.deleteRange(KeyRange.ofPartition(name)));
    installation.finish(position, 0);
  }

  private static CommittedStore openStore(Disk disk, String name) {
    return new CommittedStore(
        disk.openStore(
            name,
            StoreOptions.forCommitNode(
                STORE_MEMORY_BYTES, Runtime.getRuntime().availableProcessors())));
  }
}
