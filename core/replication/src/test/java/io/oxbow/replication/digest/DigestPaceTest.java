package io.oxbow.replication.digest;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.Environment;
import io.oxbow.storage.StoreOptions;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The duration of a pass over stores that the configured interval would take years to cover. */
final class DigestPaceTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final List<String> MEMBERS = List.of("hq-1", "hq-2");

  /** One comparison covers one record. */
  private static final DigestSettings SETTINGS = new DigestSettings(DAY_MILLIS / 4, 1);

  private record StoreSource(CommittedStore store) implements DigestSource {
    @Override
    public void readState(Consumer<StateView> reader) {
      try (StateView view = store.openView()) {
        reader.accept(view);
      }
    }

    @Override
    public long estimateRecordCount() {
      return store.getKeyValueStore().estimateKeyCount();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 5_000})
  void passTakesAWeekWhateverTheRecordCount(int recordCount) {
    Simulation simulation = new Simulation(1);
    for (String name : MEMBERS) {
      SimulatedNode node = simulation.addNode(name, "hq");
      Environment environment = node.start();
      CommittedStore store =
          new CommittedStore(node.getDisk().openStore("state", StoreOptions.forSiteNode()));
      store.apply(
          IntStream.range(0, recordCount)
              .mapToObj(index -> new Effect(RecordKey.of("global", "k" + index), 1, new byte[1]))
              .toList(),
          Position.newBuilder().setHistoryId(1).setCsn(1).build());
      StoreSource source = new StoreSource(store);
      DigestServer.start(environment, SETTINGS, source, (_, _) -> true, _ -> {});
      DigestAuditor.Subject subject =
          new DigestAuditor.Subject(name, source, _ -> List.of("global"), () -> true);
      new DigestAuditor(environment, SETTINGS, subject, () -> MEMBERS).scheduleComparison();
    }

    simulation.runFor(7 * DAY_MILLIS);

    assertThat(simulation.getNode("hq-1").getMetrics().getCount("digest_matches"))
        .isBetween(recordCount * 9L / 10, recordCount * 11L / 10);
  }
}
