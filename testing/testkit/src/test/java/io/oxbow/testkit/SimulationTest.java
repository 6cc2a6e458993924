package io.oxbow.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Link;
import io.oxbow.runtime.LinkListener;
import io.oxbow.storage.DamagedDataException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SimulationTest {
  private final Pair pair = new Pair(1);
  private final Simulation simulation = pair.simulation;

  @Test
  void deliversMessagesInOrderAndThenTheClose() {
    Link link = pair.connect();
    sendText(link, "1", "2", "3");
    link.close();
    simulation.runFor(100);
    assertThat(pair.server.events).containsExactly("open", "1", "2", "3", "close");
    assertThat(pair.client.events).containsExactly("open", "close");
  }

  @Test
  void stallsOneDirectionDuringACutAndResumesAfterIt() {
    Link link = pair.connect();
    simulation.getNetwork().cutOneWay("a", "b");
    sendText(link, "stalled");
    sendText(pair.server.link, "passes");
    simulation.runFor(5000);
    assertThat(pair.server.events).containsExactly("open");
    assertThat(pair.client.events).containsExactly("open", "passes");
    simulation.getNetwork().healAll();
    simulation.runFor(1000);
    assertThat(pair.server.events).containsExactly("open", "stalled");
  }

  @Test
  void resetsLinksOnKillButNotOnPowerLoss() {
    Link link = pair.connect();
    simulation.getNode("b").crash();
    sendText(link, "lost");
    simulation.runFor(1000);
    assertThat(pair.client.events).containsExactly("open");
    simulation.getNode("b").start();
    sendText(link, "refused");
    simulation.runFor(1000);
    assertThat(pair.client.events).containsExactly("open", "close");

    Pair killed = new Pair(2);
    killed.connect();
    killed.simulation.getNode("b").kill();
    killed.simulation.runFor(10);
    assertThat(killed.client.events).containsExactly("open", "close");
    assertThat(killed.server.events).containsExactly("open");
  }

  @Test
  void limitsBandwidthAndReportsQueuedAndPartialBytes() {
    Link link = pair.connect();
    simulation.getNetwork().setBandwidth("a", "b", 1_000_000);
    link.send(new byte[2_000_000]);
    simulation.runFor(1000);
    assertThat(link.getQueuedBytes()).isPositive();
    assertThat(pair.server.link.getPartialMessageBytes()).isBetween(990_000L, 1_000_000L);
    simulation.runFor(1010);
    assertThat(pair.server.events).hasSize(2);
    assertThat(link.getQueuedBytes()).isZero();
  }

  @Test
  void holdsTasksAndTimersDuringAPause() {
    SimulatedNode node = simulation.getNode("a");
    EventLoop loop = node.getEnvironment().createLoop("test");
    List<String> order = new ArrayList<>();
    loop.schedule(20, () -> order.add("late"));
    loop.schedule(10, () -> order.add("early"));
    loop.schedule(15, () -> order.add("cancelled")).cancel();
    loop.execute(() -> order.add("task"));
    node.pause();
    simulation.runFor(100);
    assertThat(order).isEmpty();
    node.resume();
    simulation.runFor(100);
    assertThat(order).containsExactly("task", "early", "late");
  }

  @Test
  void blockedDiskStallsOnlyTheLoopThatSyncs() {
    SimulatedNode node = simulation.getNode("a");
    EventLoop mainLoop = node.getEnvironment().getMainLoop();
    EventLoop syncLoop = node.getEnvironment().createLoop("sync");
    List<String> events = new ArrayList<>();
    node.setDiskBlocked(true);
    syncLoop.execute(
        () -> {
          node.getDisk().openFile("file").sync();
          mainLoop.execute(() -> events.add("synced"));
        });
    syncLoop.execute(() -> events.add("next task"));
    mainLoop.schedule(50, () -> events.add("timer"));
    simulation.runFor(1000);
    assertThat(events).containsExactly("timer");

    node.setDiskBlocked(false);
    simulation.runFor(100);
    assertThat(events).containsExactlyInAnyOrder("timer", "synced", "next task");
  }

  @Test
  void badSectorFailsReadsAlsoAfterAPowerLoss() {
    SimulatedDisk disk = simulation.getNode("a").getDisk();
    disk.replaceSmallFile("file", 1, new byte[100]);
    disk.damageRandomFile("", SimulatedDisk.Damage.BAD_SECTOR);
    disk.crash();
    assertThatThrownBy(() -> disk.readSmallFile("file", 1))
        .isInstanceOf(DamagedDataException.class)
        .hasMessageContaining("Input/output error");
  }

  @Test
  void failsTheRunWhenATaskThrows() {
    Environment environment = simulation.getNode("a").getEnvironment();
    environment.getMainLoop().execute(() -> List.of().getFirst());
    assertThatThrownBy(() -> simulation.runFor(10))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("node a failed")
        .hasMessageContaining("seed 1");
    assertThat(simulation.getNode("a").isRunning()).isFalse();
  }

  @Test
  void endsTheProcessWithoutAFailureWhenItsDiskLosesPower() {
    SimulatedNode node = simulation.getNode("a");
    node.getDisk().crashAfterOperations(2);
    node.getEnvironment()
        .getMainLoop()
        .execute(() -> node.getDisk().replaceSmallFile("file", 1, new byte[1]));
    simulation.runFor(10);
    assertThat(node.isRunning()).isFalse();
    node.start();
    assertThat(node.getDisk().readSmallFile("file", 1)).isNull();
  }

  @Test
  void replaysASeedExactly() {
    assertThat(runRandomTraffic(7))
        .isEqualTo(runRandomTraffic(7))
        .isNotEqualTo(runRandomTraffic(8));
  }

  private static long runRandomTraffic(long seed) {
    Pair pair = new Pair(seed);
    Link link = pair.connect();
    Environment environment = pair.simulation.getNode("a").getEnvironment();
    for (int index = 0; index < 100; index++) {
      environment
          .createWorkerPool("test", 2)
          .execute(() -> sendText(link, "" + environment.getRandom().nextLong()));
    }
    pair.simulation.runFor(100);
    return pair.simulation.getTraceHash();
  }

  private static void sendText(Link link, String... messages) {
    for (String message : messages) {
      link.send(message.getBytes(UTF_8));
    }
  }

  private static final class Pair {
    final Simulation simulation;
    final Recorder client = new Recorder();
    final Recorder server = new Recorder();

    Pair(long seed) {
      simulation = new Simulation(seed);
      simulation.addNode("a", "site").start();
      Environment listening = simulation.addNode("b", "hq").start();
      listening.getNetwork().listen(Channel.FEED, listening.getMainLoop(), server);
    }

    Link connect() {
      Environment connecting = simulation.getNode("a").getEnvironment();
      Link link =
          connecting.getNetwork().connect("b", Channel.FEED, connecting.getMainLoop(), client);
      simulation.runFor(10);
      return link;
    }
  }

  private static final class Recorder implements LinkListener {
    final List<String> events = new ArrayList<>();
    Link link;

    @Override
    public void onOpen(Link link) {
      this.link = link;
      events.add("open");
    }

    @Override
    public void onMessage(Link link, byte[] message) {
      events.add(new String(message, UTF_8));
    }

    @Override
    public void onClose(Link link) {
      events.add("close");
    }
  }
}
