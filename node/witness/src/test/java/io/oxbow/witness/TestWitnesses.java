package io.oxbow.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.runtime.Environment;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Three simulated witnesses, and the commit nodes that a test adds. */
final class TestWitnesses {
  static final List<String> NAMES = List.of("witness-1", "witness-2", "witness-3");
  static final Lineage ROOT = Lineage.of(new Branch(0, 100, 0));
  static final long WAIT_MILLIS = 1_000;

  final Simulation simulation;
  private final WitnessSettings settings;
  private final WitnessNode[] witnesses = new WitnessNode[NAMES.size()];
  private int commitNodeCount;

  TestWitnesses(long seed, long maxLogBytes) {
    simulation = new Simulation(seed);
    settings = new WitnessSettings(maxLogBytes, 1_024);
    for (int index = 0; index < NAMES.size(); index++) {
      simulation.addNode(NAMES.get(index), WitnessNode.SITE);
      startWitness(index);
    }
  }

  SimulatedNode getNode(int index) {
    return simulation.getNode(NAMES.get(index));
  }

  WitnessStatus getStatus(int index) {
    return witnesses[index].getStatus();
  }

  void startWitness(int index) {
    SimulatedNode node = getNode(index);
    witnesses[index] = new WitnessNode(node.start(), node.getDisk(), node.getName(), settings);
  }

  void replaceDisk(int index) {
    getNode(index).crash();
    getNode(index).getDisk().wipe();
    startWitness(index);
  }

  /** Starts "hq-1", then "hq-2", and so on. */
  Environment startCommitNode() {
    return simulation.addNode("hq-" + ++commitNodeCount, "hq").start();
  }

  /** Returns a leader of generation 0 whose entries through {@code index} all three have. */
  TestLeader foundGroup(long index) {
    TestLeader leader = new TestLeader(startCommitNode(), ROOT, 0);
    leader.isFounding = true;
    leader.commitThrough(index);
    waitUntil(() -> hasCaughtUp(0, index) && hasCaughtUp(1, index) && hasCaughtUp(2, index));
    simulation.runFor(WAIT_MILLIS);
    leader.isFounding = false;
    return leader;
  }

  boolean hasCaughtUp(int witnessIndex, long index) {
    return getStatus(witnessIndex).isIntact() && getStatus(witnessIndex).lastIndex() == index;
  }

  void commitWitnessed(TestLeader leader, long index) {
    leader.commitThrough(index);
    waitUntil(() -> leader.shipper.getWitnessedIndex() == index);
  }

  WitnessClient startClient() {
    Environment environment = startCommitNode();
    return new WitnessClient(environment, environment.getMainLoop(), NAMES);
  }

  /** Claims {@code generation}, appends its start record, and returns its leader. */
  TestLeader restoreGroup(int generation) {
    WitnessClient client = startClient();
    WitnessSurvey survey = await(client.claim(generation, 100 + generation, WAIT_MILLIS));
    assertThat(survey.hasQuorum()).as(survey.describe()).isTrue();
    long startIndex = survey.getLastIndex() + 1;
    Lineage lineage =
        survey.getLineage().fork(new Branch(generation, 100 + generation, startIndex - 1));
    await(
        client.appendStartRecord(lineage, TestLeader.createCommand(generation, startIndex), false));
    client.close();
    return new TestLeader(startCommitNode(), lineage, startIndex);
  }

  /** Reads the entries after {@code afterIndex}, checks each, and returns the survey. */
  WitnessSurvey verifyLog(long afterIndex) {
    WitnessClient client = startClient();
    WitnessSurvey survey = await(client.inspect(WAIT_MILLIS));
    WitnessReader reader = client.openReader(survey, afterIndex, survey.getLastIndex());
    long index = afterIndex;
    for (var batch = await(reader.readNext()); !batch.isEmpty(); batch = await(reader.readNext())) {
      for (WitnessEntry entry : batch) {
        int generation = survey.getLineage().findBranch(++index).generation();
        assertThat(entry.index()).isEqualTo(index);
        assertThat(entry.command()).isEqualTo(TestLeader.createCommand(generation, index));
      }
    }
    assertThat(index).isEqualTo(survey.getLastIndex());
    client.close();
    return survey;
  }

  void waitUntil(BooleanSupplier condition) {
    simulation.runUntil(condition, 120_000);
  }

  <T> T await(CompletableFuture<T> future) {
    waitUntil(future::isDone);
    return future.join();
  }
}
