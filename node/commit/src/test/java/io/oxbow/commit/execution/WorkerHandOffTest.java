package io.oxbow.commit.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.execution.prepare.HintProducer;
import io.oxbow.commit.execution.records.Predecessor;
import io.oxbow.commit.hints.HintConfirmation;
import io.oxbow.commit.hints.HintStore.HeldHint;
import io.oxbow.commit.log.Command;
import io.oxbow.storage.LocalDisk;
import io.oxbow.testkit.SimulatedDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The simulator's tasks are atomic. Here preparers, workers and fetchers run on real threads while
 * the executor changes, flushes and evicts the cache, and the result must equal one thread's.
 */
final class WorkerHandOffTest {
  private static final int ROUND_COUNT = 150;
  private static final int MAX_UNAPPLIED_COUNT = 6;

  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final ThreadFactory threads =
      Thread.ofPlatform()
          .uncaughtExceptionHandler((_, error) -> failure.completeExceptionally(error))
          .factory();
  private final Random random = new Random(1);
  private final List<Command.Section> log = new ArrayList<>();

  @Test
  @Timeout(120)
  void concurrentStagesGiveTheSerialResult(@TempDir Path directory) throws Exception {
    try (LocalDisk disk = LocalDisk.open(directory);
        TestMember serial =
            new TestMember(
                new SimulatedDisk(1), TestBlocks.CATALOG, Runnable::run, Runnable::run)) {
      ExecutorService loop = Executors.newSingleThreadExecutor(threads);
      ExecutorService workers = Executors.newFixedThreadPool(6, threads);
      try (TestMember member = new TestMember(disk, TestBlocks.CATALOG, loop, workers)) {
        try (loop;
            workers) {
          runRounds(member);
        }
        failure.getNow(null);
        for (int index = 0; index < log.size(); index++) {
          serial.addEntry(index + 2L, log.get(index));
        }

        assertThat(member.listRecords()).isNotEmpty().isEqualTo(serial.listRecords());
        assertThat(member.takeCount("commit_used_hints")).isEqualTo(log.size());
        assertThat(member.takeCount("commit_hinted_reads")).isPositive();
        assertThat(member.takeCount("commit_audited_hints")).isPositive();
        assertThat(member.takeCount("commit_peer_differences")).isZero();
      }
    }
  }

  private void runRounds(TestMember member) throws Exception {
    HintProducer producer =
        member.createProducer(
            hint -> {
              member.hints.addHint(
                  new HeldHint(hint, "hq-1", hint.getBlockDigest().byteAt(0) % 4 == 0));
              // Half of the hints have no confirmed base.
              BitSet unconfirmedKeys = new BitSet();
              unconfirmedKeys.set(
                  0, hint.getBlockDigest().byteAt(1) % 2 == 0 ? 0 : hint.getBodyBytes());
              member
                  .hints
                  .getConfirmations()
                  .addConfirmation(
                      new HintConfirmation(
                          hint.getBlockDigest(),
                          hint.getBodyChecksum(),
                          /* hasSameBody= */ true,
                          Long.MAX_VALUE,
                          unconfirmedKeys));
            });
    List<TestBlocks> sites = TestBlocks.SITES.stream().map(TestBlocks::new).toList();
    List<List<Predecessor>> predecessors = List.of(new ArrayList<>(), new ArrayList<>());
    for (int round = 0; round < ROUND_COUNT; round++) {
      List<Command.Section> blocks = new ArrayList<>();
      List<CompletableFuture<HintProducer.Preparation>> preparations = new ArrayList<>();
      for (int index = 0; index < sites.size(); index++) {
        Command.Section block =
            sites.get(index).buildReceipts(random.ints(30, 1, 600).map(random::nextInt));
        List<Predecessor> earlier = predecessors.get(index).stream().limit(3).toList();
        CompletableFuture<HintProducer.Preparation> preparation = new CompletableFuture<>();
        threads
            .newThread(
                () ->
                    producer.prepareBlock(
                        block, earlier, /* keepsChanges= */ true, preparation::complete))
            .start();
        blocks.add(block);
        preparations.add(preparation);
      }
      for (int index = 0; index < sites.size(); index++) {
        CompletableFuture.anyOf(preparations.get(index), failure).get();
        predecessors.get(index).addFirst(preparations.get(index).get().changes());
        log.add(blocks.get(index));
        member.addEntry(log.size() + 1L, blocks.get(index));
      }
      waitUntilApplied(member, log.size() + 1L - MAX_UNAPPLIED_COUNT);
    }
    waitUntilApplied(member, log.size() + 1L);
  }

  private void waitUntilApplied(TestMember member, long index) throws InterruptedException {
    while (member.state.getApplied().index() < index) {
      failure.getNow(null);
      TimeUnit.MICROSECONDS.sleep(100);
    }
  }
}
