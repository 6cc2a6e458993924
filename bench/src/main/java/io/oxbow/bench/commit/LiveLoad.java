package io.oxbow.bench.commit;

import io.oxbow.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Recorder;

/**
 * Uploads one site's writes at a fixed rate, and times each from its scheduled send to its verdict.
 * Owned by the site's loop.
 */
final class LiveLoad {
  private record SentWrite(long timestamp, long scheduledNanos) {}

  private final EventLoop loop;
  private final StandInSite site;
  private final BlockSource source;
  private final long intervalNanos;
  private final Recorder latencyMicros;
  private final Queue<SentWrite> pending = new ArrayDeque<>();
  private long nextSendNanos;
  private long lastTimestamp;
  private int writeCount;
  private boolean stopped;

  LiveLoad(
      EventLoop loop,
      StandInSite site,
      BlockSource source,
      int writesPerSecond,
      Recorder latencyMicros) {
    this.loop = loop;
    this.site = site;
    this.source = source;
    this.intervalNanos = TimeUnit.SECONDS.toNanos(1) / writesPerSecond;
    this.latencyMicros = latencyMicros;
  }

  int getWriteCount() {
    return writeCount;
  }

  void start() {
    site.setCommitListener(this::recordVerdicts);
    nextSendNanos = System.nanoTime();
    sendDueWrites();
  }

  /** Returns the timestamp of the last write. */
  long stop() {
    stopped = true;
    return lastTimestamp;
  }

  private void sendDueWrites() {
    if (stopped) {
      return;
    }
    for (; nextSendNanos - System.nanoTime() <= 0; nextSendNanos += intervalNanos) {
      List<BlockSource.StampedBlock> blocks = source.buildBlocks(1);
      lastTimestamp = blocks.getFirst().timestamp();
      writeCount++;
      pending.add(new SentWrite(lastTimestamp, nextSendNanos));
      site.addBlocks(blocks);
    }
    loop.schedule(
        1 + TimeUnit.NANOSECONDS.toMillis(nextSendNanos - System.nanoTime()), this::sendDueWrites);
  }

  private void recordVerdicts(long committedTimestamp) {
    while (!pending.isEmpty() && pending.peek().timestamp() <= committedTimestamp) {
      latencyMicros.recordValue(
          TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - pending.remove().scheduledNanos()));
    }
  }
}
