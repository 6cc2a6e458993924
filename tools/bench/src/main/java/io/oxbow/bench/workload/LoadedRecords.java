package io.oxbow.bench.workload;

import io.oxbow.checker.model.FreightModel;
import io.oxbow.engine.value.Values;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The pallets and stock with which a warehouse's own partition starts. They equal what {@link
 * SiteWorkload#createInitialWrites} creates. Each is computed from its key, so none is kept in
 * memory. Immutable.
 */
public final class LoadedRecords {
  private static final String PALLET_PREFIX = "pallet/";
  private static final String STOCK_PREFIX = "stock/";
  private static final Map<String, Object> STOCK =
      Map.of("available", StockWorkload.INITIAL_OWN_QUANTITY, "addition_count", 1L);
  private static final byte[] ENCODED_STOCK = Values.fromJava(STOCK);

  /** By location index. */
  private static final List<Map<String, Object>> PLAIN_PALLETS =
      PalletWorkload.LOCATIONS.stream().map(LoadedRecords::createPlainPallet).toList();

  private static final List<byte[]> ENCODED_PLAIN_PALLETS =
      PLAIN_PALLETS.stream().map(Values::fromJava).toList();

  private final WorkloadShape shape;
  private final Inventory inventory;

  public LoadedRecords(WorkloadShape shape, String site) {
    this.shape = shape;
    inventory = Inventory.createForSite(shape, site, "P");
  }

  /** Visits each key with its whole encoded record. The keys are in no order. */
  public void visitRecords(BiConsumer<String, byte[]> visitor) {
    for (int rank = 0; rank < inventory.getPalletCount(); rank++) {
      visitor.accept(getPalletKey(rank), encodePallet(rank));
    }
    for (int rank = 0; rank < inventory.getSkuCount(); rank++) {
      visitor.accept(STOCK_PREFIX + inventory.getSku(rank), ENCODED_STOCK);
    }
  }

  public Stream<String> streamKeys() {
    return Stream.concat(
        IntStream.range(0, inventory.getPalletCount()).mapToObj(this::getPalletKey),
        IntStream.range(0, inventory.getSkuCount())
            .mapToObj(rank -> STOCK_PREFIX + inventory.getSku(rank)));
  }

  public String getPalletKey(int rank) {
    return PALLET_PREFIX + inventory.getPalletId(rank);
  }

  /** Returns the encoded record without any details, which no prediction depends on. */
  public byte @Nullable [] findPlainValue(String key) {
    int rank = findPalletRank(key);
    if (rank >= 0) {
      return ENCODED_PLAIN_PALLETS.get(inventory.getInitialLocationIndex(rank));
    }
    return isStockKey(key) ? ENCODED_STOCK : null;
  }

  /** Returns the record as the checker's model has it. */
  public @Nullable Map<String, Object> findModelRecord(String key) {
    int rank = findPalletRank(key);
    if (rank < 0) {
      return isStockKey(key) ? STOCK : null;
    }
    Map<String, Object> pallet = PLAIN_PALLETS.get(inventory.getInitialLocationIndex(rank));
    if (shape.hasBody(getId(key))) {
      pallet = new HashMap<>(pallet);
      pallet.put(FreightModel.DETAILS_MARKER, true);
    }
    return pallet;
  }

  /** Returns the row with a pallet's details, which the feed omits when only the head changes. */
  public byte @Nullable [] findBody(String key) {
    return findPalletRank(key) >= 0 && shape.hasBody(getId(key))
        ? Values.fromJava(PalletDetails.generateFields(getId(key)))
        : null;
  }

  private byte[] encodePallet(int rank) {
    String id = inventory.getPalletId(rank);
    int locationIndex = inventory.getInitialLocationIndex(rank);
    if (!shape.hasBody(id)) {
      return ENCODED_PLAIN_PALLETS.get(locationIndex);
    }
    Map<String, Object> fields = PalletDetails.generateFields(id);
    fields.putAll(PLAIN_PALLETS.get(locationIndex));
    return Values.fromJava(fields);
  }

  private int findPalletRank(String key) {
    return key.startsWith(PALLET_PREFIX) ? inventory.findPalletRank(getId(key)) : -1;
  }

  private boolean isStockKey(String key) {
    return key.startsWith(STOCK_PREFIX) && inventory.hasSku(getId(key));
  }

  private static String getId(String key) {
    return key.substring(key.indexOf('/') + 1);
  }

  private static Map<String, Object> createPlainPallet(String location) {
    Map<String, Object> pallet = new HashMap<>(Map.of("location", location));
    pallet.put("holder", null);
    return Collections.unmodifiableMap(pallet);
  }
}
