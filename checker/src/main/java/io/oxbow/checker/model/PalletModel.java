package io.oxbow.checker.model;

import static io.oxbow.checker.model.Fields.createMap;
import static io.oxbow.checker.model.Fields.createRejection;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The pallet procedures. */
final class PalletModel {
  private static final String PALLET_PREFIX = "pallet/";

  private final ModelState state;

  PalletModel(ModelState state) {
    this.state = state;
  }

  ModelResult createPallet(Fields arguments) {
    String partition = arguments.getText("partition");
    String palletId = arguments.getText("pallet_id");
    String key = PALLET_PREFIX + palletId;
    if (findPallet(partition, key) != null) {
      return createRejection("already_exists", partition, key);
    }
    putPallet(partition, key, arguments.getText("location"), null);
    return ModelResult.createApplied(Map.of("pallet_id", palletId));
  }

  ModelResult movePallet(Fields arguments) {
    String partition = arguments.getText("partition");
    String key = PALLET_PREFIX + arguments.getText("pallet_id");
    Fields pallet = findPallet(partition, key);
    String location = pallet == null ? null : pallet.getText("location");
    if (pallet == null || !arguments.getText("from").equals(location)) {
      return createRejection("wrong_location", partition, key, "location", location);
    }
    String holder = pallet.findText("holder");
    if (holder != null && !holder.equals(arguments.findText("holder"))) {
      return createRejection("pallet_held", partition, key, "holder", holder);
    }
    String targetPartition = arguments.getText("to_partition", partition);
    if (!targetPartition.equals(partition)) {
      if (findPallet(targetPartition, key) != null) {
        return createRejection("already_exists", targetPartition, key);
      }
      state.putValue(partition, key, null);
    }
    putPallet(targetPartition, key, arguments.getText("to"), holder);
    return ModelResult.createApplied(Map.of("location", arguments.getText("to")));
  }

  /** Claims or releases the first candidate that {@code oldHolder} holds. Null means free. */
  ModelResult changeHolder(
      Fields arguments, @Nullable String oldHolder, @Nullable String newHolder) {
    String partition = arguments.getText("partition");
    List<Object> palletIds = new ArrayList<>(arguments.getList("alternatives"));
    palletIds.addFirst(arguments.getText("pallet_id"));
    for (int index = 0; index < palletIds.size(); index++) {
      String key = PALLET_PREFIX + palletIds.get(index);
      Fields pallet = findPallet(partition, key);
      if (pallet != null && Objects.equals(pallet.findText("holder"), oldHolder)) {
        putPallet(partition, key, pallet.getText("location"), newHolder);
        return ModelResult.createGranted(index == 0, Map.of("pallet_id", palletIds.get(index)));
      }
    }
    String key = PALLET_PREFIX + palletIds.getFirst();
    Fields pallet = findPallet(partition, key);
    if (pallet == null) {
      return createRejection("unknown_pallet", partition, key);
    }
    String holder = pallet.findText("holder");
    return holder == null
        ? createRejection("pallet_not_held", partition, key)
        : createRejection("pallet_held", partition, key, "holder", holder);
  }

  private @Nullable Fields findPallet(String partition, String key) {
    Map<String, Object> value = state.getValue(partition, key);
    return value == null ? null : new Fields(value);
  }

  private void putPallet(String partition, String key, String location, @Nullable String holder) {
    state.putValue(partition, key, createMap("location", location, "holder", holder));
  }
}
