package io.oxbow.fleet;

import io.oxbow.commit.Backups;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.replication.snapshot.SiteCopy;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.Progress;
import io.oxbow.service.CommittedReads;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/** Takes a {@link SiteCopy} from a backup, and puts it into a site node's data directory. */
public final class SiteCopies {
  private SiteCopies() {}

  public static SiteCopy exportSite(Path backupDirectory, String siteName, Path outputDirectory)
      throws IOException {
    try (Disk backup = LocalDisk.openReadOnly(backupDirectory);
        CommittedStore store = Backups.openStore(backup);
        StateView view = store.openView()) {
      SiteRecord site = CommittedReads.loadCatalog(view).getSite(siteName);
      if (site == null) {
        throw new ClusterException(
            "the backup has no site %s; use one that was taken after `oxbow admin apply-topology` added it"
                .formatted(siteName));
      }
      AtomicLong doneCount = new AtomicLong();
      long totalCount = estimateRecordCount(store, site);
      Progress progress =
          new Progress(
              "site copy",
              "records (estimated)",
              totalCount,
              () -> Math.min(doneCount.get(), totalCount),
              System::nanoTime);
      try (Disk output = LocalDisk.open(outputDirectory)) {
        return SiteCopy.writeCopy(
            view,
            site,
            output,
            count -> {
              doneCount.set(count);
              progress.logIfDue();
            });
      }
    }
  }

  public static SiteCopy stageCopy(Path copyDirectory, String replicaSet, Path dataDirectory)
      throws IOException {
    try (Disk source = LocalDisk.openReadOnly(copyDirectory);
        Disk node = LocalDisk.open(dataDirectory)) {
      return SiteCopy.stageCopy(source, replicaSet, node);
    }
  }

  private static long estimateRecordCount(CommittedStore store, SiteRecord site) {
    return site.subscriptions().getNames().stream()
        .map(KeyRange::ofPartition)
        .mapToLong(
            keys -> store.getKeyValueStore().estimateKeyCount(keys.startKey(), keys.endKey()))
        .sum();
  }
}
