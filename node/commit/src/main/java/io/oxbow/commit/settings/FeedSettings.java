package io.oxbow.commit.settings;

import static io.oxbow.runtime.SettingRanges.checkRange;

import io.oxbow.runtime.Link;

/**
 * The pacing and flow control of the commit feed.
 *
 * @param frameBytes a frame ends at the first boundary past this size
 * @param maxFrameBytes a subscriber gets a snapshot in place of a larger frame
 * @param windowBytes no frame starts while this many bytes are unacknowledged
 * @param pacingMillis the least interval between frames that hold only other sites' changes
 * @param idleMillis the longest interval between frames
 * @param recentMillis how long fine-grained changes stay in memory after they reach the log
 * @param readerThreadCount threads that read the log, snapshots and records from disk
 */
public record FeedSettings(
    int frameBytes,
    int maxFrameBytes,
    int windowBytes,
    int pacingMillis,
    int idleMillis,
    int recentMillis,
    int readerThreadCount) {

  public static final FeedSettings DEFAULTS =
      new FeedSettings(256 << 10, 32 << 20, 512 << 10, 50, 1_000, 1_500, 4);

  public FeedSettings {
    checkRange("frameBytes", frameBytes, 1, 16 << 20);
    checkRange("maxFrameBytes", maxFrameBytes, frameBytes, Link.MAX_MESSAGE_BYTES / 2);
    checkRange("windowBytes", windowBytes, 1, 256 << 20);
    checkRange("pacingMillis", pacingMillis, 1, 60_000);
    checkRange("idleMillis", idleMillis, pacingMillis, 60_000);
    checkRange("recentMillis", recentMillis, 0, 60_000);
    checkRange("readerThreadCount", readerThreadCount, 1, 256);
  }
}
