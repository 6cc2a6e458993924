package io.oxbow.simulator;

import io.oxbow.checker.history.Operation;
import io.oxbow.checker.model.FreightModel;
import io.oxbow.engine.builtin.RestrictionProcedures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Draws headquarters' quarantines and recalls of the pallets that {@link ContendedWorkload} and
 * {@link OwnedWriter} claim, move and hand over. Each is lifted after a few draws, so that those
 * workloads still reach their other paths.
 */
final class QuarantineWorkload {
  static final Map<String, ?> CARRIER_INDEX_ARGUMENTS =
      Map.of(
          "name",
          FreightModel.CARRIER_INDEX,
          "prefix",
          "pallet/",
          "fields",
          List.of("value.attributes.carrier"));

  private final RunContext run;
  private final List<String> sitePartitions;
  private final List<Operation> pendingLiftings = new ArrayList<>();

  QuarantineWorkload(RunContext run) {
    this.run = run;
    sitePartitions = SimulatedCluster.SITES.stream().map(run.cluster()::getReplicaSet).toList();
  }

  Operation drawOperation() {
    if (run.getRandom().nextInt(4) < pendingLiftings.size()) {
      return pendingLiftings.remove(run.getRandom().nextInt(pendingLiftings.size()));
    }
    return run.getRandom().nextBoolean() ? drawRecall() : drawQuarantine();
  }

  private Operation drawRecall() {
    String name = "recall-" + run.getRandom().nextInt(3);
    Map<String, Object> arguments = new HashMap<>(Map.of("name", name, "reason", "of " + name));
    switch (run.getRandom().nextInt(4)) {
      case 0 -> {
        arguments.put("index", "pallets_by_sku");
        arguments.put("equals", List.of(run.drawElement(List.of("handover", "sku-0", "sku-1"))));
      }
      case 1 -> {
        arguments.put("index", FreightModel.CARRIER_INDEX);
        arguments.put("equals", List.of(run.drawElement(List.of("c-0", "c-1", "holder-0"))));
      }
      default -> {
        List<String> keys = new ArrayList<>();
        keys.add("pallet/h-" + run.drawElement(sitePartitions));
        keys.add("pallet/p-" + run.getRandom().nextInt(4));
        keys.add("pallet/" + OwnedWriter.drawRecalledId(run.getRandom()));
        arguments.put("keys", keys);
      }
    }
    pendingLiftings.add(new Operation(RestrictionProcedures.LIFT, Map.of("name", name)));
    return new Operation(RestrictionProcedures.PLACE, arguments);
  }

  private Operation drawQuarantine() {
    boolean isHandover = run.getRandom().nextBoolean();
    String partition =
        isHandover ? run.drawElement(sitePartitions) : SimulatedCluster.SHARED_PARTITION;
    String id =
        isHandover ? "h-" + run.drawElement(sitePartitions) : "p-" + run.getRandom().nextInt(4);
    pendingLiftings.add(ContendedWorkload.create("lift_quarantine", partition, "pallet_id", id));
    return ContendedWorkload.create(
        "place_quarantine",
        partition,
        "pallet_id",
        id,
        "reason",
        "damage-" + run.getRandom().nextInt(9));
  }
}
