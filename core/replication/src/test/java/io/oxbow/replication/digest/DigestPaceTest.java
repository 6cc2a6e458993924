package io.oxbow.replication.digest;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.Environment;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.StoreOptions;
import io.oxbow.testkit.ExpectedFailure;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The duration of a pass over stores that the configured interval would take years to cover. */
final class DigestPaceTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final List<String> MEMBERS = List.of("hq-1", "hq-2");

  /** One comparison covers one record. */
  private static final DigestSettings SETTINGS = new DigestSettings(DAY_MILLIS / 4, 1);

  private record StoreSource(CommittedStore store, boolean hasEstimate) implements DigestSource {
    @Override
    public void readState(Consumer<StateView> reader) {
      try (StateView view = store.openView()) {
        reader.accept(view);
      }
    }

    @Override
    public long estimateRecordCount() {
      return hasEstimate ? store.getKeyValueStore().estimateKeyCount() : 0;
    }
  }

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
    List<Throwable> failures = runDivergedSiteNode(recordCount, uptimeDays);

    ExpectedFailure.expectFailure(
        "divergence-is-found-late", () -> assertThat(failures).isNotEmpty());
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
    StoreSource source = new StoreSource(createStore(node, recordCount), /* hasEstimate= */ true);
    DigestServer.start(environment, SETTINGS, source, (_, _) -> true, _ -> {});
    startAuditor(environment, node.getName(), source);
  }

  /** A site node's source has no estimate of its record count. */
  private static void startDivergedSiteNode(SimulatedNode node, int recordCount) {
    Environment environment = node.start();
    CommittedStore store = createStore(node, recordCount);
    store.apply(
        List.of(new Effect(createKey(recordCount - 1), 1, new byte[] {1})), store.getPosition());
    startAuditor(environment, node.getName(), new StoreSource(store, /* hasEstimate= */ false));
  }

  private static void startAuditor(Environment environment, String name, DigestSource source) {
    DigestAuditor.Subject subject =
        new DigestAuditor.Subject(name, source, _ -> List.of("global"), () -> true);
    new DigestAuditor(environment, SETTINGS, subject, () -> MEMBERS).scheduleComparison();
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
