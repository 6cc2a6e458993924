package io.oxbow.testkit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * The virtual clock and the event queue of a set of nodes. The thread that calls the {@code run}
 * methods executes everything; between those calls, a test may use any node's objects directly.
 */
public final class Simulation {
  static final long NANOS_PER_MILLI = 1_000_000;

  private final long seed;
  private final SplittableRandom random;
  private final SplittableRandom scenarioRandom;
  private final SimulatedNetwork network;
  private final Map<String, SimulatedNode> nodes = new LinkedHashMap<>();
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long nextSequence;
  private long traceHash;

  public Simulation(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    scenarioRandom = random.split();
    network = new SimulatedNetwork(this, random.split());
  }

  public long getSeed() {
    return seed;
  }

  /** Returns the random source for the test's own choices. */
  public RandomGenerator getRandom() {
    return scenarioRandom;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public long getNowNanos() {
    return nowNanos;
  }

  public long getNowMillis() {
    return nowNanos / NANOS_PER_MILLI;
  }

  /** Returns a hash of every event time and message so far. Equal runs have equal hashes. */
  public long getTraceHash() {
    return traceHash;
  }

  /** Adds a stopped node with an empty disk. {@code site} is "hq" for a commit node. */
  @CanIgnoreReturnValue
  public SimulatedNode addNode(String name, String site) {
    if (nodes.containsKey(name)) {
      throw new IllegalArgumentException("node " + name + " exists already");
    }
    SimulatedNode node = new SimulatedNode(this, name, site, random.split());
    nodes.put(name, node);
    return node;
  }

  public SimulatedNode getNode(String name) {
    SimulatedNode node = nodes.get(name);
    if (node == null) {
      throw new IllegalArgumentException("there is no node " + name);
    }
    return node;
  }

  public List<SimulatedNode> getNodes() {
    return List.copyOf(nodes.values());
  }

  /** Returns the sum of a counter over all nodes and their restarts. */
  public long getCounterTotal(String name) {
    return nodes.values().stream().mapToLong(node -> node.getMetrics().getCount(name)).sum();
  }

  /** Runs {@code task} after {@code delayMillis}, outside any node, as a client or a fault does. */
  public void schedule(long delayMillis, Runnable task) {
    scheduleNanos(delayMillis * NANOS_PER_MILLI, task);
  }

  public void runFor(long durationMillis) {
    var _ = tryRunUntil(() -> false, durationMillis);
  }

  /** Runs until {@code condition} holds, and fails if that takes over {@code timeoutMillis}. */
  public void runUntil(BooleanSupplier condition, long timeoutMillis) {
    if (!tryRunUntil(condition, timeoutMillis)) {
      throw new AssertionError(
          "condition is still false after " + timeoutMillis + " ms, " + describeRun());
    }
  }

  /** Checks {@code condition} after every event, and returns whether it held in time. */
  public boolean tryRunUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineNanos = nowNanos + timeoutMillis * NANOS_PER_MILLI;
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return condition.getAsBoolean();
      }
      events.remove();
      nowNanos = event.timeNanos();
      addToTrace(nowNanos);
      event.task().run();
    }
    return true;
  }

  void scheduleNanos(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), nextSequence++, task));
  }

  void addToTrace(long value) {
    traceHash = Long.rotateLeft((traceHash ^ value) * 0x9e3779b97f4a7c15L, 31);
  }

  boolean hasNode(String name) {
    return nodes.containsKey(name);
  }

  String describeRun() {
    return "at " + getNowMillis() + " ms of seed " + seed;
  }

  private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }
}
