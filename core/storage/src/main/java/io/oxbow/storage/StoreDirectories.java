package io.oxbow.storage;

/** Replaces a store's directory by a checkpoint, for every implementation of {@link Disk}. */
public final class StoreDirectories {
  private static final String INCOMING_SUFFIX = ".incoming";

  private StoreDirectories() {}

  /** The first rename is the commit point: from then on, recovery completes the replacement. */
  static void installCheckpoint(Disk disk, String checkpointDirectory, String name) {
    completeInstallation(disk, name);
    disk.syncDirectory(checkpointDirectory);
    disk.rename(checkpointDirectory, name + INCOMING_SUFFIX);
    disk.syncDirectory("");
    disk.syncDirectory(Disk.getParent(checkpointDirectory));
    completeInstallation(disk, name);
  }

  /** Completes an interrupted installation, if any. Call it before opening store {@code name}. */
  public static void completeInstallation(Disk disk, String name) {
    if (disk.exists(name + INCOMING_SUFFIX)) {
      disk.delete(name);
      disk.rename(name + INCOMING_SUFFIX, name);
      disk.syncDirectory("");
    }
  }
}
