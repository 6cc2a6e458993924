package io.oxbow.commit.settings;

import static io.oxbow.runtime.SettingRanges.checkRange;

import io.oxbow.runtime.Link;
import io.oxbow.runtime.Setting;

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
    @Setting("feed.frame_bytes") int frameBytes,
    @Setting("feed.max_frame_bytes") int maxFrameBytes,
    @Setting("feed.window_bytes") int windowBytes,
    @Setting("feed.pacing_millis") int pacingMillis,
    @Setting("feed.idle_millis") int idleMillis,
    @Setting("feed.recent_millis") int recentMillis,
    @Setting("feed.reader_thread_count") int readerThreadCount) {

  public static final FeedSettings DEFAULTS =
      new FeedSettings(256 << 10, 32 << 20, 512 << 10, 50, 1_000, 1_500, 4);

  public FeedSettings {
    checkRange("feed.frame_bytes", frameBytes, 1, 16 << 20);
    checkRange("feed.max_frame_bytes", maxFrameBytes, frameBytes, Link.MAX_MESSAGE_BYTES / 2);
    checkRange("feed.window_bytes", windowBytes, 1, 256 << 20);
    checkRange("feed.pacing_millis", pacingMillis, 1, 60_000);
    checkRange("feed.idle_millis", idleMillis, pacingMillis, 60_000);
    checkRange("feed.recent_millis", recentMillis, 0, 60_000);
    checkRange("feed.reader_thread_count", readerThreadCount, 1, 256);
  }
}
