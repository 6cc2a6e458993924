package io.oxbow.storage;

import java.nio.charset.StandardCharsets;

/** A file that says whom a data directory belongs to. Every call blocks on the disk. */
public enum DirectoryLabel {
  CLUSTER("cluster"),
  NODE("node");

  private static final int FORMAT_VERSION = 1;

  private final String ownerKind;
  private final String path;

  DirectoryLabel(String ownerKind) {
    this.ownerKind = ownerKind;
    this.path = "owner-" + ownerKind;
  }

  /** Returns the owner that the {@link #NODE} label holds. */
  public static String formatNode(String nodeName, String siteName) {
    return nodeName + " of site " + siteName;
  }

  /** Returns the error for a directory that belongs to {@code actualOwner}. */
  public static UnusableDirectoryException createOwnerError(
      String actualOwner, String expectedOwner) {
    return new UnusableDirectoryException(
        "the data directory belongs to %s, not to %s; start this node with its own directory or an empty one"
            .formatted(actualOwner, expectedOwner));
  }

  /**
   * Returns whether the label names {@code expectedOwner}, and false if it is absent or damaged.
   *
   * @throws UnusableDirectoryException if it names another owner
   */
  public boolean checkOwner(Disk disk, String expectedOwner) {
    byte[] stored;
    try {
      stored = disk.readSmallFile(path, FORMAT_VERSION);
    } catch (DamagedDataException _) {
      return false;
    }
    if (stored == null) {
      return false;
    }
    String owner = new String(stored, StandardCharsets.UTF_8);
    if (!owner.equals(expectedOwner)) {
      throw createOwnerError(ownerKind + " " + owner, ownerKind + " " + expectedOwner);
    }
    return true;
  }

  public void writeOwner(Disk disk, String owner) {
    disk.replaceSmallFile(path, FORMAT_VERSION, owner.getBytes(StandardCharsets.UTF_8));
  }
}
