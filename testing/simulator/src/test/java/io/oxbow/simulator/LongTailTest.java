package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replay.ReplaySettings;
import io.oxbow.replay.ScopedView;
import io.oxbow.replay.SpaceUsage;
import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.SiteSettings;
import io.oxbow.storage.LocalDisk;
import io.oxbow.testkit.SimulatedDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The memory and disk space of a site node that is cut off. */
final class LongTailTest {
  private static final int BATCH_SIZE = 1000;

  @TempDir private Path directory;
  private NodePair pair;

  private void startCutSite(SiteSettings settings) {
    pair = new NodePair(1, new SimulatedDisk(1), LocalDisk.open(directory));
    pair.siteSettings = settings;
    pair.createFleet(CommitSettings.DEFAULTS);
    pair.simulation.getNetwork().isolate(List.of(NodePair.SITE_NODE));
  }

  @AfterEach
  void closeNodes() {
    if (pair != null) {
      pair.close();
    }
  }

  /** In this JVM, what earlier tests have left could be freed between the two measurements. */
  @Test
  void heapDoesNotGrowWithSessionsOrKeys() throws Exception {
    try (OtherJvm jvm = new OtherJvm(LongTailTest.class, directory)) {
      // The lower bound fails if garbage in the first measurement could hide growth.
      assertThat(Long.parseLong(jvm.awaitResult())).isBetween(-4L, 4L);
    }
  }

  /** Writes the heap's growth in bytes per write to the file that {@code arguments} names. */
  public static void main(String[] arguments) throws IOException {
    Path resultFile = Path.of(arguments[0]);
    LongTailTest test = new LongTailTest();
    test.directory = Files.createDirectory(resultFile.resolveSibling("data"));
    Files.writeString(resultFile, Long.toString(test.measureHeapBytesPerWrite()));
    test.closeNodes();
  }

  private long measureHeapBytesPerWrite() {
    startCutSite(SiteSettings.DEFAULTS);
    // From this size on, the hash indexes are in pages.
    int initialCount = 50_000;
    int addedCount = 60_000;
    submitWrites(0, initialCount, LongTailTest::createOneWriteSession);
    long initialBytes = measureHeapBytes();

    submitWrites(initialCount, addedCount, LongTailTest::createOneWriteSession);

    return (measureHeapBytes() - initialBytes) / addedCount;
  }

  @Test
  void bookingsOfOneDayDoNotEachStoreTheDay() {
    startCutSite(SiteSettings.DEFAULTS);
    submitWrites(0, 10_000, LongTailTest::createBooking);

    long logBytes = getDetail("tentative_bytes");
    SpaceUsage usage = ((ScopedView) pair.siteNode.readPublishedView().view()).getSpaceUsage();
    assertThat(usage.tailBytes()).isLessThan(6 * logBytes);
  }

  @Test
  void quotaCountsScratchFilesUntilTheTailDrains() {
    long quotaBytes = 12 << 20;
    startCutSite(
        createSettings(quotaBytes, ReplaySettings.DEFAULTS.withCacheBytes(4 << 20, 4 << 20)));
    int writeCount = 0;
    for (; getDetail("scratch_bytes") < quotaBytes; writeCount += BATCH_SIZE) {
      submitWrites(writeCount, BATCH_SIZE, LongTailTest::createOneWriteSession);
    }
    WriteRequest next = createOneWriteSession(writeCount);

    List<ErrorCode> codes = new ArrayList<>();
    pair.siteNode.submitWrites(
        NodePair.CONTEXT,
        List.of(new WriteSubmission(next)),
        0,
        new Responder<>() {
          @Override
          public void respond(List<WriteResult> results, SessionToken token) {}

          @Override
          public void refuse(Refusal refusal) {
            codes.add(refusal.code());
          }
        });

    assertThat(codes).containsExactly(ErrorCode.DISK_FULL);
    assertThat(getDetail("tentative_bytes")).isLessThan(quotaBytes / 2);
    pair.simulation.getNetwork().healAll();
    pair.waitUntilDrained();
    pair.simulation.runUntil(
        () -> getDetail("scratch_bytes") < quotaBytes, NodePair.TIMEOUT_MILLIS);
    pair.submitWrite(pair.siteNode, next);
  }

  private long getDetail(String name) {
    return (Long) pair.siteNode.getStatus().details().get(name);
  }

  static SiteSettings createSettings(long quotaBytes, ReplaySettings replay) {
    SiteSettings defaults = SiteSettings.DEFAULTS;
    return new SiteSettings(
        defaults.logRetentionBytes(),
        defaults.logRetentionMillis(),
        defaults.logCatchUpBytes(),
        defaults.retentionTombstoneMillis(),
        defaults.retentionVerdictMillis(),
        quotaBytes,
        defaults.siteRetainedWriteBytes(),
        defaults.siteDiskReserveBytes(),
        defaults.siteFailureTimeoutMillis(),
        defaults.siteSessionWaitMillis(),
        defaults.siteRebaseWaitMillis(),
        defaults.siteAcknowledgeTimeoutMillis(),
        defaults.siteHedgeDelayMillis(),
        defaults.siteMaxPendingReplies(),
        defaults.siteBlockBytes(),
        defaults.sitePeerWindowBytes(),
        defaults.siteRebaseBytes(),
        defaults.siteRebaseWrites(),
        defaults.siteReplaySteps(),
        defaults.siteMaxRebaseDelayMillis(),
        defaults.siteIdleSessions(),
        defaults.siteFollowHistoryId(),
        defaults.snapshot(),
        replay,
        defaults.digest());
  }

  private void submitWrites(int firstIndex, int count, IntFunction<WriteRequest> createRequest) {
    for (int start = firstIndex; start < firstIndex + count; start += BATCH_SIZE) {
      List<WriteSubmission> batch =
          IntStream.range(start, start + BATCH_SIZE)
              .mapToObj(createRequest)
              .map(WriteSubmission::new)
              .toList();
      List<WriteResult> results =
          pair.sendRequest(
              responder -> pair.siteNode.submitWrites(NodePair.CONTEXT, batch, 0, responder));
      assertThat(results)
          .allMatch(
              result ->
                  result instanceof WriteStatus status && status.outcome() == Outcome.APPLIED);
    }
  }

  private static WriteRequest createOneWriteSession(int index) {
    return WriteRequest.createCall(
        "once-" + index,
        1,
        "receive_stock",
        Map.of("partition", NodePair.SITE, "sku", "S" + index, "quantity", 1));
  }

  /** Books five minutes, so that a dock's day holds 288 bookings. */
  private static WriteRequest createBooking(int index) {
    Instant start = Instant.parse("2027-03-01T00:00:00Z").plusSeconds(300L * index);
    return WriteRequest.createCall(
        "scanner",
        index + 1,
        "book_dock",
        Map.of(
            "partition",
            NodePair.SITE,
            "booking_id",
            "B" + index,
            "dock",
            "D1",
            "start",
            start.toString(),
            "end",
            start.plusSeconds(300).toString()));
  }

  /**
   * The heap's current usage would include the allocation buffers that threads have taken since.
   */
  private static long measureHeapBytes() {
    // Soft references and objects with a cleaner need two collections.
    System.gc();
    System.gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .mapToLong(pool -> pool.getCollectionUsage().getUsed())
        .sum();
  }
}
