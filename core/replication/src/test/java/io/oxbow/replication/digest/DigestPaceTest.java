package io.oxbow.replication.digest;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.Environment;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.StoreOptions;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The duration of a pass over stores that the configured interval would take years to cover. */
final class DigestPaceTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final List<String> MEMBERS = List.of("hq-1", "hq-2");

  /** One comparison covers one record. */
  private static final DigestSettings SETTINGS = new DigestSettings(DAY_MILLIS / 4, 1);

  private final Simulation simulation = new Simulation(1);

  @ParameterizedTest
  @ValueSource(ints = {500, 5_000})
  void passTakesAWeekWhateverTheRecordCount(int recordCount) {
    for (String name : MEMBERS) {
      startMember(simulation.addNode(name, "hq"), recordCount);
    }

    simulation.runFor(7 * DAY_MILLIS);

    assertThat(simulation.getNode("hq-1").getMetrics().getCount("digest_matches"))
        .isBetween(recordCount * 9L / 10, recordCount * 11L / 10);
  }

  @Test
  void siteNodeFindsTheWrongRecordOfASmallStore() {
    assertThat(runDivergedSiteNode(20, 14))
        .singleElement()
        .isInstanceOf(DamagedDataException.class);
  }

  @ParameterizedTest
  @CsvSource({"500, 14", "20, 1"})
  void siteNodeFindsTheWrongRecordDespiteALargeStoreOrRestarts(int recordCount, int uptimeDays) {
    assertThat(runDivergedSiteNode(recordCount, uptimeDays))
        .singleElement()
        .isInstanceOf(DamagedDataException.class);
  }

  @ParameterizedTest
  @EnumSource(SimulatedDisk.Damage.class)
  void damagedCursorFileIsIgnored(SimulatedDisk.Damage damage) {
    SimulatedDisk disk = new SimulatedDisk(1);
    DigestCursorFile file = new DigestCursorFile(disk);
    file.writeKey(createKey(123_456).getEncoded());
    file.writeKey(createKey(1).getEncoded());
    assertThat(file.readKey()).isEqualTo(createKey(1).getEncoded());

    disk.damageRandomFile("", damage);

    assertThat(file.readKey()).isNull();
  }

  /** Returns the failures of 14 days at a node whose last record is wrong. */
  private List<Throwable> runDivergedSiteNode(int recordCount, int uptimeDays) {
    for (String name : MEMBERS) {
      startMember(simulation.addNode(name, "hq"), recordCount);
    }
    SimulatedNode node = simulation.addNode("a-1", "a");
    List<Throwable> failures = new ArrayList<>();
    node.setFailureHandler(failures::add);
    for (int day = 0; day < 14 && failures.isEmpty(); day += uptimeDays) {
      startDivergedSiteNode(node, recordCount);
      simulation.runFor(uptimeDays * DAY_MILLIS);
      assertThat(node.getMetrics().getCount("digest_matches")).isPositive();
      node.kill();
    }
    return failures;
  }

  private static void startMember(SimulatedNode node, int recordCount) {
    Environment environment = node.start();
    DigestSource source = new StoreDigestSource(Runnable::run, createStore(node, recordCount));
    DigestServer.start(environment, SETTINGS, source, (_, _) -> true, _ -> {});
    startAuditor(environment, node, source);
  }

  private static void startDivergedSiteNode(SimulatedNode node, int recordCount) {
    Environment environment = node.start();
    CommittedStore store = createStore(node, recordCount);
    store.apply(
        List.of(new Effect(createKey(recordCount - 1), 1, new byte[] {1})), store.getPosition());
    startAuditor(environment, node, new StoreDigestSource(Runnable::run, store));
  }

  private static void startAuditor(
      Environment environment, SimulatedNode node, DigestSource source) {
    DigestAuditor.Subject subject =
        new DigestAuditor.Subject(node.getName(), source, _ -> List.of("global"), () -> true);
    new DigestAuditor(environment, node.getDisk(), SETTINGS, subject, () -> MEMBERS)
        .scheduleComparison();
  }

  private static CommittedStore createStore(SimulatedNode node, int recordCount) {
    CommittedStore store =
        new CommittedStore(node.getDisk().openStore("state", StoreOptions.forSiteNode()));
    store.apply(
        IntStream.range(0, recordCount)
            .mapToObj(index -> new Effect(createKey(index), 1, new byte[1]))
            .toList(),
        Position.newBuilder().setHistoryId(1).setCsn(1).build());
    return store;
  }

  private static RecordKey createKey(int index) {
    return RecordKey.of("global", "k%04d".formatted(index));
  }
}
