package io.oxbow.storage;

import java.util.List;

/** One directory of another disk, as a disk of its own. Closing it deletes the directory. */
public final class ScratchDisk implements Disk {
  private final Disk parent;
  private final String directory;

  /** Deletes what an earlier user left in {@code directory}. */
  public ScratchDisk(Disk parent, String directory) {
    this.parent = parent;
    this.directory = directory;
    parent.delete(directory);
  }

  @Override
  public DiskFile openFile(String path) {
    return parent.openFile(resolvePath(path));
  }

  @Override
  public DiskFile createScratchFile() {
    return parent.createScratchFile();
  }

  @Override
  public boolean exists(String path) {
    return parent.exists(resolvePath(path));
  }

  @Override
  public List<String> listFiles(String path) {
    return parent.listFiles(resolvePath(path));
  }

  @Override
  public void delete(String path) {
    parent.delete(resolvePath(path));
  }

  @Override
  public void rename(String source, String target) {
    parent.rename(resolvePath(source), resolvePath(target));
  }

  @Override
  public void linkFile(String source, String target) {
    parent.linkFile(resolvePath(source), resolvePath(target));
  }

  /** Does nothing, since no file is read after a restart. */
  @Override
  public void syncDirectory(String path) {}

  @Override
  public long getFreeBytes() {
    return parent.getFreeBytes();
  }

  @Override
  public long getCapacityBytes() {
    return parent.getCapacityBytes();
  }

  @Override
  public KeyValueStore openStore(String name, StoreOptions options) {
    return parent.openStore(resolvePath(name), options);
  }

  @Override
  public void verifyCheckpointFile(String path) {
    parent.verifyCheckpointFile(resolvePath(path));
  }

  @Override
  public KeyValueStore openCheckpoint(String path) {
    return parent.openCheckpoint(resolvePath(path));
  }

  @Override
  public void close() {
    parent.delete(directory);
  }

  private String resolvePath(String path) {
    return path.isEmpty() ? directory : directory + "/" + path;
  }
}
