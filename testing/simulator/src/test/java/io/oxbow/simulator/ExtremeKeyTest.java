package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.WriteStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys, prefixes and bounds at and beyond their limits, in the tentative view of a cut site. */
final class ExtremeKeyTest extends SessionTestBase {
  private static final Map<String, String> STEPS_BY_PROCEDURE =
      Map.of(
          "list_range",
          "{`result`: `lookup_range(partition, 'by_group', [group], low, high, 3).map(r, r.key)`}",
          "list_equal",
          "{`result`: `lookup(partition, 'by_group', [group, low], 3).map(r, r.key)`}",
          "list_prefix",
          "{`result`: `scan(partition, 'item/' + low, 3).map(r, r.key)`}",
          "list_partition",
          "{`result`: `scan(group, low, 3).map(r, r.key)`}",
          "put_item",
          """
          {`put`: {`partition`: `partition`, `key`: `'item/' + high`,
                   `value`: `{'group': group, 'rank': low}`}}
          """);
  private static final List<Integer> LENGTHS = List.of(1, 64, 180, 190, 300, 370, 507, 508, 1100);

  private final List<WriteRequest> accepted = new ArrayList<>();

  @Test
  void rangeWhoseBoundsShareMoreBytesThanAnyKeyHasIsPredictedAndCommits() {
    startCutSite();
    String prefix = "\0".repeat(370);

    submitCall("list_range", "g".repeat(300), prefix + "a", prefix + "b");

    assertThat(accepted).hasSize(1);
    restartHealAndCompare();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noCallStopsANode(int seed) {
    startCutSite();
    Random random = new Random(seed);
    List<String> procedures = STEPS_BY_PROCEDURE.keySet().stream().sorted().toList();
    for (int index = 0; index < 300; index++) {
      String prefix = drawText(random);
      submitCall(
          procedures.get(random.nextInt(procedures.size())),
          drawText(random),
          prefix + random.nextInt(3),
          prefix + random.nextInt(1, 4));
    }

    assertThat(accepted).hasSizeGreaterThan(200);
    restartHealAndCompare();
  }

  private static String drawText(Random random) {
    String character = List.of("\0", "\0", "x", "é").get(random.nextInt(4));
    return character.repeat(LENGTHS.get(random.nextInt(LENGTHS.size())));
  }

  private void startCutSite() {
    startCluster(CommitSettings.DEFAULTS);
    commitAtHeadquarters(
        "register_index",
        Map.of(
            "name", "by_group", "prefix", "item/", "fields", List.of("value.group", "value.rank")));
    STEPS_BY_PROCEDURE.keySet().stream().sorted().forEach(this::registerProcedure);
    isolateNodes(SITE_NODES);
  }

  private void registerProcedure(String name) {
    String definition =
        """
        {`name`: `%s`, `update`: [%s],
         `parameters`: {`partition`: `partition`, `group`: `string`, `low`: `string`, `high`: `string`}}
        """
            .formatted(name, STEPS_BY_PROCEDURE.get(name));
    commitAtHeadquarters(
        "register_procedure",
        Map.of("definition", Values.toJavaMap(Values.fromJson(definition.replace('`', '"')))));
  }

  private void submitCall(String procedure, String group, String low, String high) {
    WriteRequest call =
        WriteRequest.createCall(
            "s",
            accepted.size() + 1,
            procedure,
            Map.of("partition", PARTITION, "group", group, "low", low, "high", high));
    if (scanner.submitWrite(NODE_A, call) instanceof WriteStatus) {
      accepted.add(call);
    }
  }

  /** No other write competes, so each verdict must equal its prediction. */
  private void restartHealAndCompare() {
    cluster.getSimulation().getNode(NODE_B).kill();
    cluster.startNode(NODE_B);
    cluster.getSimulation().runUntil(() -> cluster.isReady(NODE_B), NodePair.TIMEOUT_MILLIS);
    healNetwork();

    for (WriteRequest call : accepted) {
      scanner.awaitVerdict(NODE_B, call);
    }
    assertThat(scanner.listExceptions(NODE_B)).isEmpty();
  }
}
