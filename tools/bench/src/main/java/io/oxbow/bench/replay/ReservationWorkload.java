package io.oxbow.bench.replay;

import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.freight.FreightPack;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a run, computed from their index so that the benchmark's own memory does not grow
 * with the tail. Each reserves {@link #QUANTITY} units, or what is left. Owned by one thread.
 */
final class ReservationWorkload {
  static final int QUANTITY = 3;
  static final long ORIGIN_ID = 1;

  private static final String PARTITION = "region-01";
  private static final String SITE = "site-001";
  private static final String HOT_SKU = "hot";
  private static final int MERGE_SKU_COUNT = 1000;
  private static final int SESSION_COUNT = 30;
  private static final int COLD_STOCK = 100;
  private static final byte[] COLD_STOCK_VALUE = encodeStock(COLD_STOCK);
  private static final RecordKey STOCK_PREFIX = RecordKey.of(PARTITION, "stock/");
  private static final Caller CALLER = new Caller("scanners", "benchmark", Role.ADMIN, SITE);
  private static final PartitionSet PARTITIONS = new PartitionSet(List.of(PARTITION));

  static final RecordKey HOT_KEY = RecordKey.of(PARTITION, "stock/" + HOT_SKU);
  static final Catalog CATALOG =
      FreightPack.createCatalog(List.of(new SiteRecord(SITE, SITE, PARTITIONS, PARTITIONS, 1)));

  private final WriteValidator validator = new WriteValidator();
  private final ReplayOptions options;

  /**
   * A committed prefix. Only the hot SKU is stored: any other record is used by one write, which
   * never reads a prefix that includes itself.
   */
  record Base(byte[] hotStock) implements RecordReader {
    @Override
    public byte @Nullable [] read(RecordKey key) {
      if (key.startsWith(HOT_KEY)) {
        return hotStock;
      }
      return key.startsWith(STOCK_PREFIX) ? COLD_STOCK_VALUE : null;
    }
  }

  ReservationWorkload(ReplayOptions options) {
    this.options = options;
  }

  /** The hot SKU runs out near the end of the tail, so that foreign commits change outcomes. */
  Base createInitialBase() {
    return new Base(encodeStock(QUANTITY * (options.tailLength() * 99L / 100) + 1));
  }

  Write createWrite(int index) {
    return createReservation("scanner-" + index % SESSION_COUNT, index, getId(index), QUANTITY);
  }

  /** Returns another site's reservation or receipt. */
  Write createForeignWrite(int index, SplittableRandom random) {
    String id = "foreign-" + index;
    long quantity = random.nextInt(1, 6);
    return random.nextBoolean()
        ? createReservation("foreign", index, id, quantity)
        : createCall(
            "foreign",
            index,
            "receive_stock",
            Map.of("partition", PARTITION, "sku", getSku(id), "quantity", quantity));
  }

  RecordKey getStockKey(int index) {
    return RecordKey.of(PARTITION, "stock/" + getSku(getId(index)));
  }

  RecordKey getReservationKey(int index) {
    return RecordKey.of(PARTITION, "reservation/" + getId(index));
  }

  /** Returns the stock that a write finds with {@code precedingCount} tentative ones before it. */
  long computeAvailableStock(long committedHotStock, int precedingCount) {
    return isHotKey()
        ? Math.max(0, committedHotStock - (long) QUANTITY * precedingCount)
        : COLD_STOCK;
  }

  boolean isHotKey() {
    return options.shape() == ReplayOptions.Shape.HOT_KEY;
  }

  /** Returns an id that is unique per index and falls anywhere in the key order. */
  private String getId(int index) {
    return Integer.toHexString((index + (int) options.seed()) * 0x9e3779b1);
  }

  private String getSku(String id) {
    return switch (options.shape()) {
      case DISJOINT -> id;
      case HOT_KEY -> HOT_SKU;
      case MERGE -> HOT_SKU + Math.floorMod(id.hashCode(), MERGE_SKU_COUNT);
    };
  }

  private Write createReservation(String session, int index, String id, long quantity) {
    return createCall(
        session,
        index,
        "reserve_stock",
        Map.of(
            "partition", PARTITION,
            "sku", getSku(id),
            "reservation_id", id,
            "quantity", quantity,
            "min_quantity", 1L));
  }

  private Write createCall(String session, int index, String procedure, Map<String, ?> args) {
    try {
      WriteRequest request = WriteRequest.createCall(session, index + 1L, procedure, args);
      return validator.validate(CATALOG, request, CALLER, SITE, index);
    } catch (WriteRefusedException refusal) {
      throw new IllegalStateException(procedure + " refused the arguments " + args, refusal);
    }
  }

  private static byte[] encodeStock(long available) {
    return Values.fromJava(Map.of("available", available));
  }
}
