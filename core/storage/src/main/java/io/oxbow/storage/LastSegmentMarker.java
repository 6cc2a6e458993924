package io.oxbow.storage;

import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * An empty file, {@code POSITION.last}, which shows that a {@link SegmentLog} has a segment at or
 * after that position. It advances only once that segment is durable, so it needs no sync of its
 * own: a crash leaves an earlier position. A log that has only had one segment has no marker.
 */
final class LastSegmentMarker {
  private static final Pattern FILE_NAME = Pattern.compile("[0-7][0-9a-f]{15}\\.last");

  private final Disk disk;
  private final String directory;

  /** Negative without a file. */
  private long position = -1;

  LastSegmentMarker(Disk disk, String directory) {
    this.disk = disk;
    this.directory = directory;
  }

  /** Takes the position from {@code fileName}, if that is a marker's name. */
  void loadPosition(String fileName) {
    if (FILE_NAME.matcher(fileName).matches()) {
      position = SegmentLog.parseStartPosition(fileName);
    }
  }

  /** Throws unless the log reaches the marker. {@code lastStartPosition} is -1 if it is empty. */
  void checkLastSegment(long lastStartPosition) {
    if (lastStartPosition < position) {
      throw new DamagedDataException(
          Segment.DAMAGE_MESSAGE_PREFIX
              + SegmentLog.getSegmentPath(directory, position)
              + " is missing");
    }
  }

  /** The change is durable after the directory's next sync. */
  void setPosition(long startPosition) {
    if (position < 0 && startPosition > 0) {
      disk.openFile(getPath(startPosition)).close();
      position = startPosition;
    } else if (position >= 0 && position != startPosition) {
      disk.rename(getPath(position), getPath(startPosition));
      position = startPosition;
    }
  }

  private String getPath(long startPosition) {
    return directory + "/" + HexFormat.of().toHexDigits(startPosition) + ".last";
  }
}
