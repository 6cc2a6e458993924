package io.oxbow.bench.torture;

import io.oxbow.api.RecordReply;
import io.oxbow.client.Freight;
import io.oxbow.client.ProcedureCall;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The pallets of a partition with one writer, and the writes that it draws. Thread-safe. */
final class DepotModel {
  static final String SKU = "TEA";
  static final int BIN_COUNT = 3;
  private static final int MAX_PALLET_COUNT = 24;

  /** A write, and the result that both its prediction and its verdict must have. */
  record Step(ProcedureCall call, Map<String, String> expectedResult) {}

  record Pallet(String location, @Nullable String holder) {
    static Pallet fromRecord(RecordReply record) {
      return new Pallet(
          record.value().path("location").asText(), record.value().path("holder").textValue());
    }
  }

  private final Freight freight;

  /** By key. A pallet with a lower key has an earlier {@code received_at}. */
  private final SortedMap<String, Pallet> pallets = new TreeMap<>();

  private final Set<Map<String, Pallet>> states = new HashSet<>(Set.of(Map.of()));

  DepotModel(String partition) {
    freight = new Freight(partition);
  }

  /** Draws a write that succeeds, and applies it to the model. */
  synchronized Step drawStep(SplittableRandom random) {
    int number = random.nextInt(MAX_PALLET_COUNT);
    String id = "depot-%02d".formatted(number);
    String key = "pallet/" + id;
    String bin = getBinName(random.nextInt(BIN_COUNT));
    Pallet pallet = pallets.get(key);
    if (pallet == null) {
      String receivedAt = Instant.EPOCH.plusSeconds(number).toString();
      putPallet(key, new Pallet(bin, null));
      return createStep(
          freight.createPallet(id, bin, SKU).withArgument("received_at", receivedAt), id);
    }
    String holder = pallet.holder();
    if (holder != null) {
      putPallet(key, new Pallet(pallet.location(), null));
      return createStep(freight.releasePallet(id, holder), id);
    }
    if (random.nextBoolean()) {
      putPallet(key, new Pallet(bin, null));
      return new Step(freight.movePallet(id, pallet.location(), bin), Map.of("location", bin));
    }
    Map.Entry<String, Pallet> oldest =
        pallets.entrySet().stream()
            .filter(entry -> entry.getValue().holder() == null)
            .findFirst()
            .orElseThrow();
    String order = "order-" + states.size();
    putPallet(oldest.getKey(), new Pallet(oldest.getValue().location(), order));
    return createStep(
        freight.reserveOldestPallet(SKU, order), oldest.getKey().substring("pallet/".length()));
  }

  synchronized List<String> listKeysInBin(String bin) {
    return pallets.entrySet().stream()
        .filter(entry -> entry.getValue().location().equals(bin))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns whether some prefix of the drawn writes leaves {@code copy}. */
  synchronized boolean hasState(Map<String, Pallet> copy) {
    return states.contains(copy);
  }

  synchronized boolean isLatestState(Map<String, Pallet> copy) {
    return pallets.equals(copy);
  }

  static String getBinName(int index) {
    return "depot-bin-" + index;
  }

  private void putPallet(String key, Pallet pallet) {
    pallets.put(key, pallet);
    states.add(Map.copyOf(pallets));
  }

  private static Step createStep(ProcedureCall call, String palletId) {
    return new Step(call, Map.of("pallet_id", palletId));
  }
}
