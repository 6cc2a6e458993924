package io.oxbow.simulator;

import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** What the participants of one run share. {@code trace} gets a line for each fault. */
record RunContext(
    SimulatedCluster cluster,
    Recorder recorder,
    WriteLedger ledger,
    WriteApi api,
    Consumer<String> trace) {
  RandomGenerator getRandom() {
    return cluster.getSimulation().getRandom();
  }

  /** Returns whether most writes of this run update one stock record. */
  boolean hasHotKey() {
    return cluster.getSimulation().getSeed() % 7 == 2;
  }

  /** Returns whether the scanners of this run also submit invalid calls. */
  boolean hasInvalidCalls() {
    return cluster.getSimulation().getSeed() % 5 == 3;
  }

  long getNowMillis() {
    return cluster.getSimulation().getNowMillis();
  }

  void scheduleTask(long delayMillis, Runnable task) {
    cluster.getSimulation().schedule(delayMillis, task);
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(getRandom().nextInt(elements.size()));
  }

  String drawSite() {
    return drawElement(SimulatedCluster.SITES);
  }

  String drawSiteNode(String site) {
    return drawElement(SimulatedCluster.getNodeNames(site));
  }

  static Caller createCaller(String principal) {
    return new Caller(principal, "credential-" + principal, Role.SCANNER, Caller.ANY_SITE);
  }
}
