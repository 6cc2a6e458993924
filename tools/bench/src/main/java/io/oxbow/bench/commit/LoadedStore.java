package io.oxbow.bench.commit;

import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.workload.LoadedRecords;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.checker.model.InitialRecords;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.value.Values;
import io.oxbow.fleet.GroupFounder;
import io.oxbow.fleet.load.LoadCatalog;
import io.oxbow.fleet.load.OfflineLoader;
import io.oxbow.fleet.load.PartitionLoader;
import io.oxbow.freight.FreightPack;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The records with which the commit group starts: each site's {@link LoadedRecords} in the
 * warehouse workload, and otherwise none. Thread-safe.
 */
public final class LoadedStore implements InitialRecords {
  private static final int MIN_RECORD_BYTES = 50;
  private static final int PROGRESS_SITE_COUNT = 20;

  private final WorkloadShape shape;
  private final Map<String, LoadedRecords> recordsBySite = new LinkedHashMap<>();

  public LoadedStore(WorkloadShape shape) {
    this.shape = shape;
    for (int index = 0; shape.isWarehouse() && index < shape.siteCount(); index++) {
      String site = WorkloadShape.getSiteName(index);
      recordsBySite.put(site, new LoadedRecords(shape, site));
    }
  }

  /**
   * Returns a name that differs for stores with other rows. The freight pack decides how a record
   * is split into rows.
   */
  public String getName() {
    int packHash = Arrays.deepHashCode(FreightPack.getRegistrationArgs().toArray());
    return "warehouse-sites%d-records%d-bodies%s-seed%d-pack%08x"
        .formatted(
            shape.siteCount(),
            shape.palletsPerSite(),
            shape.bodyShare(),
            shape.recordSeed(),
            packHash);
  }

  /** Returns an id that members get on separate machines if their stores have equal records. */
  public long getHistoryId() {
    return GroupFounder.LOADED_HISTORY_ID + 1 + Integer.toUnsignedLong(getName().hashCode());
  }

  public long getRecordCount() {
    return (long) recordsBySite.size() * (shape.palletsPerSite() + shape.skusPerSite());
  }

  /**
   * Returns the store's backup in {@code parentDirectory}, and first builds it unless an earlier
   * run has.
   */
  public Path prepareBackup(Path parentDirectory) throws IOException {
    Path backup = parentDirectory.toAbsolutePath().resolve(getName());
    if (Files.exists(backup)) {
      return backup;
    }
    ProgressLog.printMessage("loading %d records into %s".formatted(getRecordCount(), backup));
    Map<String, String> inputIds =
        recordsBySite.keySet().stream().collect(Collectors.toMap(site -> site, _ -> getName()));
    try (OfflineLoader loader =
        new OfflineLoader(
            backup, new LoadCatalog(), createLayoutCatalog().getCatalog(), inputIds)) {
      List<String> sites =
          recordsBySite.keySet().stream()
              .filter(site -> loader.findLoadedCount(site).isEmpty())
              .toList();
      long bufferBytes = PartitionLoader.computeBufferBytes(sites.size());
      AtomicInteger finishedCount = new AtomicInteger();
      ParallelTasks.runOnProcessors(
          sites,
          site -> {
            PartitionLoader partition =
                new PartitionLoader(
                    loader, site, (long) MIN_RECORD_BYTES * shape.palletsPerSite(), bufferBytes);
            new LoadedRecords(shape, site).visitRecords(partition::addRecord);
            var _ = partition.finishPartition();
            int count = finishedCount.incrementAndGet();
            if (count % PROGRESS_SITE_COUNT == 0 || count == sites.size()) {
              ProgressLog.printMessage("loaded %d of %d sites".formatted(count, sites.size()));
            }
          });
      loader.finishBackup();
    }
    return backup;
  }

  @Override
  public @Nullable Map<String, Object> findValue(String partition, String key) {
    LoadedRecords records = recordsBySite.get(partition);
    return records == null ? null : records.findModelRecord(key);
  }

  @Override
  public boolean hasDetails(String palletId) {
    return shape.hasBody(palletId);
  }

  /** Returns null if nothing is loaded into {@code partition}. */
  public @Nullable LoadedRecords findRecords(String partition) {
    return recordsBySite.get(partition);
  }

  /** Returns the loaded body of the record {@code key}, which {@link SplitRecords} would read. */
  byte @Nullable [] findBody(RecordKey key) {
    LoadedRecords records = recordsBySite.get(key.getPartition());
    return records == null ? null : records.findBody(key.getKey());
  }

  /**
   * The procedures decide which fields a head has. The record rules are left out, since they would
   * store each stock record as a count, with an id and a time that the seed does not determine.
   */
  private static LoadCatalog createLayoutCatalog() {
    LoadCatalog catalog = new LoadCatalog();
    for (byte[] arguments : FreightPack.getRegistrationArgs()) {
      if (Values.toJavaMap(arguments).get("definition") instanceof Map<?, ?> definition
          && !definition.containsKey("rule")) {
        catalog.commitCall("the freight pack", "register_procedure", arguments);
      }
    }
    return catalog;
  }
}
