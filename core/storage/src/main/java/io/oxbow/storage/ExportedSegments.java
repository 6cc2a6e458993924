package io.oxbow.storage;

import java.util.HexFormat;
import java.util.List;

/**
 * The finished segments of a {@link SegmentLog} as files of a checkpoint, named {@code
 * PREFIX-POSITION.segment}. Any thread may use it, and every call blocks on the disk.
 */
public final class ExportedSegments {
  private static final String SUFFIX = ".segment";
  private static final int READ_AHEAD_BYTES = 256 << 10;

  private ExportedSegments() {}

  /**
   * Moves the segments that were exported as {@code pathPrefix} into {@code directory}, whose log
   * has never been opened. After a crash, another call completes the move.
   */
  public static void importSegments(Disk disk, String pathPrefix, String directory) {
    String parent = Disk.getParent(pathPrefix);
    List<String> paths =
        disk.listFiles(parent).stream()
            .map(name -> parent + "/" + name)
            .filter(path -> path.startsWith(pathPrefix + "-") && path.endsWith(SUFFIX))
            .toList();
    if (paths.isEmpty()) {
      return;
    }
    for (String path : paths) {
      String target = SegmentLog.getSegmentPath(directory, parseStartPosition(path));
      if (!disk.exists(target)) {
        disk.linkFile(path, target);
      }
    }
    disk.syncDirectory(directory);
    paths.forEach(disk::delete);
    disk.syncDirectory(parent);
  }

  /**
   * Reads every record of the file at {@code path}, if it is an exported segment.
   *
   * @throws DamagedDataException if one is invalid or missing
   */
  public static void verifyFile(Disk disk, String path) {
    if (path.endsWith(SUFFIX)) {
      try (Segment segment = Segment.open(disk, path, parseStartPosition(path))) {
        segment.verifyRecords(READ_AHEAD_BYTES);
      }
    }
  }

  /**
   * Returns whether a damage marker's {@code reason} names a segment that was exported to any
   * directory, under a file name that starts with {@code namePrefix}.
   */
  public static boolean isDamageOf(String reason, String namePrefix) {
    if (!reason.startsWith(Segment.DAMAGE_MESSAGE_PREFIX)) {
      return false;
    }
    String path = reason.substring(Segment.DAMAGE_MESSAGE_PREFIX.length()).split(" ", 2)[0];
    return path.endsWith(SUFFIX) && path.startsWith(namePrefix, path.lastIndexOf('/') + 1);
  }

  static String getPath(String pathPrefix, long startPosition) {
    return pathPrefix + "-" + HexFormat.of().toHexDigits(startPosition) + SUFFIX;
  }

  private static long parseStartPosition(String path) {
    return SegmentLog.parseStartPosition(path.substring(path.lastIndexOf('-') + 1));
  }
}
