package io.oxbow.server.process;

import io.oxbow.runtime.EventLoop;
import java.util.List;

/**
 * Lets a live write pass a storm's work at a commit member. It crosses about twenty threads between
 * the members, and would wait at each for a CPU that decodes or prepares backlog. Threads are found
 * by name and repeatedly, since pools, the JVM and RocksDB start theirs on demand. See
 * journal/busy-members.md.
 */
public final class MemberScheduling {
  private static final long SCAN_INTERVAL_MILLIS = 1_000;

  /** The loops that only pass messages on, and whose tasks are shorter than this slice. */
  private static final long RELAY_SLICE_NANOS = 500_000;

  private static final List<String> RELAY_PREFIXES =
      List.of(
          "main-loop",
          "links",
          "raft",
          "commit-executor",
          "commit-feed",
          "commit-hints",
          "commit-stall");

  /** Shorter than the default, so that ordered commands preempt the background pools. */
  private static final long WORKER_SLICE_NANOS = 1_500_000;

  private static final List<String> WORKER_PREFIXES = List.of("commit-worker", "commit-supply");

  private static final List<String> BACKGROUND_PREFIXES = List.of("C2 Compiler", "rocksdb:");

  private MemberScheduling() {}

  /** Schedules the threads of this process from now on. {@code loop} may block. */
  public static void startScans(EventLoop loop) {
    loop.execute(() -> scanThreads(loop));
  }

  private static void scanThreads(EventLoop loop) {
    ThreadPriority.visitThreads(MemberScheduling::scheduleThread);
    loop.schedule(SCAN_INTERVAL_MILLIS, () -> scanThreads(loop));
  }

  static void scheduleThread(String name, int threadId) {
    if (RELAY_PREFIXES.stream().anyMatch(name::startsWith)) {
      TimeSlices.setForThread(threadId, RELAY_SLICE_NANOS);
    } else if (WORKER_PREFIXES.stream().anyMatch(name::startsWith)) {
      TimeSlices.setForThread(threadId, WORKER_SLICE_NANOS);
    } else if (BACKGROUND_PREFIXES.stream().anyMatch(name::startsWith)) {
      ThreadPriority.lowerThread(threadId);
    }
  }
}
