package io.oxbow.commit.execution;

import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.commit.execution.records.StoreFetcher;
import io.oxbow.commit.execution.supply.ColdKeySearch;
import io.oxbow.commit.execution.supply.UnpredictedReads;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.testkit.SimulatedDisk;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a member keeps between two uses must not keep the cache's evicted segments on the heap. */
final class CacheRetentionTest {
  private final TestMember member =
      new TestMember(new SimulatedDisk(1), TestBlocks.CATALOG, Runnable::run, Runnable::run);
  private final TestBlocks site = new TestBlocks("a");
  private long lastIndex = 1;

  @Test
  void anOutdatedStateRetainsNoEvictedSegment() {
    applyReceipts(0);
    AppliedState outdated = member.state.getApplied();
    WeakReference<CacheWindow> window = new WeakReference<>(member.state.getCache().getWindow());

    range(1, 10).forEach(this::applyReceipts);

    assertCollected(window, outdated);
  }

  @Test
  void anIdleExecutorRetainsNoSearch() {
    WriteExecutor executor = WriteExecutor.createForCommitGroup();

    assertCollected(runSearch(executor), executor);
  }

  private WeakReference<ColdKeySearch> runSearch(WriteExecutor executor) {
    ColdKeySearch search =
        new ColdKeySearch(
            member.state,
            new StoreFetcher(member.state, Runnable::run, 1),
            executor,
            new UnpredictedReads());
    search.findValues(site.buildReceipts(range(0, 10)).decodeWrites(), _ -> {});
    return new WeakReference<>(search);
  }

  private void applyReceipts(int blockIndex) {
    Command.Section block = site.buildReceipts(range(100 * blockIndex, 100 * (blockIndex + 1)));
    member.applyWithoutSpeculation(++lastIndex, new Command(0, 64 << 20, List.of(block)));
  }

  private static void assertCollected(WeakReference<?> reference, Object holder) {
    try {
      System.gc();
      assertThat(reference.get()).isNull();
    } finally {
      Reference.reachabilityFence(holder);
    }
  }
}
