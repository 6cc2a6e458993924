package io.oxbow.site.recovery;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.log.LogDirectories;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.site.replica.SiteStorage;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.DirectoryLabel;
import io.oxbow.storage.Disk;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.LogPrefixReader;
import io.oxbow.storage.StoreOptions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a data directory that is not this site node's, before the node changes it or uploads its
 * writes. A directory without a label, as release 0.1.0 wrote it, is judged by its content.
 */
public final class DirectoryOwnership {
  private static final String COMMIT_NODE_DIRECTORY = "raft";

  private DirectoryOwnership() {}

  /** Labels the directory as this node's, or throws {@code UnusableDirectoryException}. */
  public static void claimDirectory(Disk disk, SiteIdentity identity) {
    String owner = DirectoryLabel.formatNode(identity.nodeName(), identity.siteName());
    if (DirectoryLabel.NODE.checkOwner(disk, owner)) {
      return;
    }
    String otherOwner = findOtherOwner(disk, identity);
    if (otherOwner != null) {
      throw DirectoryLabel.createOwnerError(otherOwner, "node " + owner);
    }
    DirectoryLabel.NODE.writeOwner(disk, owner);
  }

  private static @Nullable String findOtherOwner(Disk disk, SiteIdentity identity) {
    if (disk.exists(COMMIT_NODE_DIRECTORY)) {
      return "a commit node";
    }
    if (disk.exists(SiteStorage.STORE_NAME)) {
      try (KeyValueStore files =
              disk.openStore(SiteStorage.STORE_NAME, StoreOptions.forSiteNode());
          CommittedStore store = new CommittedStore(files)) {
        if (store.getPosition().getHistoryId() != 0 && store.getUnfinishedInstallation() == null) {
          return findOtherReplicaSet(store, identity.siteName());
        }
      } catch (DamagedDataException e) {
        DamageMarker.writeMarker(disk, e);
      }
    }
    return findOtherSite(disk, identity);
  }

  private static @Nullable String findOtherReplicaSet(CommittedStore store, String siteName) {
    try (CommittedPrefix prefix = CommittedPrefix.load(store.openView())) {
      SiteRecord site = prefix.getCatalog().getSite(siteName);
      String partition = prefix.getSetRecords().getPartition();
      return site != null && Catalog.getSetPartition(site.replicaSet()).equals(partition)
          ? null
          : "replica set " + partition.substring(Catalog.getSetPartition("").length());
    }
  }

  /** Names a site that accepted the logged writes, unless this replica set accepted any. */
  private static @Nullable String findOtherSite(Disk disk, SiteIdentity identity) {
    Set<String> ownSites = new HashSet<>(List.of(identity.siteName()));
    identity.peers().forEach(peer -> ownSites.add(peer.site()));
    List<String> directories = new ArrayList<>(SiteRepair.listSalvageDirectories(disk));
    directories.add(LogDirectories.TAIL_DIRECTORY);
    String otherSite = null;
    for (String directory : directories) {
      try (LogPrefixReader reader = new LogPrefixReader(disk, directory)) {
        for (byte[] record = reader.readNext(); record != null; record = reader.readNext()) {
          String site = TentativeLog.decodeEntry(record).decodeWrites().getFirst().getSite();
          if (ownSites.contains(site)) {
            return null;
          }
          otherSite = "site " + site;
        }
      }
    }
    return otherSite;
  }
}
