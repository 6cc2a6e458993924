package io.oxbow.replication.snapshot;

import static io.oxbow.replication.snapshot.SnapshotCluster.createPosition;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.replication.snapshot.SnapshotCluster.Receiver;
import io.oxbow.replication.snapshot.SnapshotCluster.Sender;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Position;
import io.oxbow.testkit.SimulatedCrash;
import io.oxbow.testkit.Simulation;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Whatever happens to links, senders and the receiver, its store equals the history's prefix. */
final class SnapshotFaultTest {
  private static final int SEED_COUNT = Integer.getInteger("oxbow.seeds", 60);
  private static final int STEP_COUNT = 120;
  private static final List<String> PARTITIONS = List.of("a", "ab", "b");

  @Test
  void keepsTheStoreAtACommittedPrefixAndFinishesAfterFaults() {
    long installedCount = 0;
    long recoveredCount = 0;
    long resumedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Scenario scenario = new Scenario(seed);
      scenario.runScenario();
      installedCount += scenario.receiver.installed.size();
      recoveredCount += scenario.receiver.recoveredInstallationCount;
      resumedCount += scenario.simulation.getCounterTotal("snapshot_resumed_rounds");
    }
    assertThat(installedCount).isGreaterThan(2L * SEED_COUNT);
    assertThat(resumedCount).isGreaterThan(2L * SEED_COUNT);
    assertThat(recoveredCount).isPositive();
  }

  @Test
  void replaysASeedExactly() {
    Scenario first = new Scenario(3);
    Scenario second = new Scenario(3);
    first.runScenario();
    second.runScenario();
    assertThat(first.simulation.getTraceHash()).isEqualTo(second.simulation.getTraceHash());
  }

  private static final class Scenario {
    final SnapshotCluster cluster;
    final Simulation simulation;
    final RandomGenerator random;
    final Receiver receiver;
    final List<Sender> senders;
    String[] subscription = {"a"};
    long durableCsn;
    StateView heldView;

    Scenario(int seed) {
      cluster = new SnapshotCluster(seed, SnapshotSettings.DEFAULTS.withChunkBytes(16 << seed % 4));
      simulation = cluster.simulation;
      random = simulation.getRandom();
      receiver = cluster.receiver;
      senders = List.of(cluster.addSender("first"), cluster.addSender("second"));
      simulation.getNetwork().setDelayMillis("first", "receiver", 20);
      simulation.getNetwork().setDelayMillis("second", "receiver", 5);
    }

    void runScenario() {
      commitWrites(100);
      for (int step = 0; step < STEP_COUNT; step++) {
        try {
          takeRandomAction();
        } catch (SimulatedCrash e) {
          assertThat(receiver.node.isRunning()).isFalse();
        }
        simulation.runFor(random.nextInt(20) == 0 ? 6000 : random.nextInt(80));
        checkReceiver();
      }
      simulation.getNetwork().healAll();
      receiver.node.getDisk().clearFaults();
      receiver.disconnect();
      simulation.runFor(1000);
      Sender sender = senders.getFirst();
      sender.advanceTo(cluster.history.size());
      Position target = createPosition(sender.getCsn(), subscription);
      // The first transfer may end at the CSN of chunks that were staged earlier.
      receiver.runTransfer(sender, target);
      receiver.runTransfer(sender, target);
      assertThat(receiver.store.getPosition())
          .as("seed %d", simulation.getSeed())
          .isEqualTo(target);
      checkReceiver();

      receiver.disconnect();
      simulation.runFor(2 * cluster.settings.idleTimeoutMillis());
      for (Sender idle : senders) {
        idle.advanceTo(idle.getCsn());
        assertThat(idle.node.getDisk().getOpenSnapshotCount()).isEqualTo(1);
      }
    }

    private void takeRandomAction() {
      Sender sender = senders.get(random.nextInt(senders.size()));
      switch (random.nextInt(16)) {
        case 0, 1, 2 -> commitWrites(random.nextInt(40));
        case 3, 4, 5, 6 -> receiver.connect(sender, createPosition(sender.getCsn(), subscription));
        case 7 -> sender.store.sweepTombstones(sender.getCsn() - random.nextInt(50), 10);
        case 8 ->
            subscription =
                PARTITIONS.stream()
                    .filter(name -> name.equals("a") || random.nextBoolean())
                    .toArray(String[]::new);
        case 9 -> simulation.getNetwork().cutOneWay(sender.node.getName(), "receiver");
        case 10, 11 -> simulation.getNetwork().healAll();
        case 12 -> receiver.node.getDisk().crashAfterOperations(1 + random.nextInt(40));
        case 13 -> {
          if (random.nextBoolean()) {
            receiver.node.crash();
          } else {
            receiver.node.kill();
          }
        }
        case 14 -> receiver.store.sweepTombstones(random.nextInt(cluster.history.size()), 10);
        default -> applyFrame();
      }
    }

    private void commitWrites(int count) {
      for (int index = 0; index < count; index++) {
        byte[] value = random.nextInt(3) == 0 ? null : new byte[random.nextInt(8)];
        cluster.commit(
            PARTITIONS.get(random.nextInt(PARTITIONS.size())), "k" + random.nextInt(40), value);
      }
      for (Sender sender : senders) {
        sender.advanceTo(Math.max(sender.getCsn(), cluster.history.size() - random.nextInt(10)));
      }
    }

    /** Advances the store between attempts, without a flush, as frames from a peer do. */
    private void applyFrame() {
      receiver.disconnect();
      Position position = receiver.store.getPosition();
      if (!receiver.snapshots.isActive() && position.getHistoryId() != 0) {
        long csn = Math.min(cluster.history.size(), position.getCsn() + random.nextInt(30));
        Position next = position.toBuilder().setCsn(csn).build();
        receiver.store.apply(cluster.listEffects(position.getCsn(), next), next);
      }
    }

    private void checkReceiver() {
      if (!receiver.node.isRunning()) {
        heldView = null;
        receiver.startProcess();
      }
      if (!receiver.installed.isEmpty()) {
        durableCsn = Math.max(durableCsn, receiver.installed.getLast().getCsn());
      }
      assertThat(receiver.store.getPosition().getCsn()).isGreaterThanOrEqualTo(durableCsn);
      if (heldView != null) {
        cluster.checkView(heldView);
        heldView.close();
      }
      heldView = receiver.store.openView();
      cluster.checkView(heldView);
    }
  }
}
