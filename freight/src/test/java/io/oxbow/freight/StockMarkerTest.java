package io.oxbow.freight;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The invariant of the deletion marker: a deletion is a count of 0, and a SKU's latest count is
 * known whether or not its record exists. So the model has no marker, and no verdict depends on the
 * record's existence, except that a superseded deletion of an absent record is not rejected.
 */
class StockMarkerTest {
  private static final int SEED_COUNT = 300;
  private static final int MAX_SKU_BYTES = 128;

  private enum Kind {
    IMPORT,
    DELETE,
    COUNT,
    RECEIVE,
    RESERVE,
    ORDER,
    TRANSFER
  }

  private record Stock(boolean exists, long available, int countId, int additionCount) {}

  private record Operation(int id, Kind kind, long quantity, Stock observed) {}

  private record Result(Stock stock, String verdict) {}

  /** A cut site, with the model of its view and of its pending writes. */
  private static final class Site {
    final FreightStore store;
    final List<Operation> operations = new ArrayList<>();
    Stock view;

    Site(FreightStore fleet, String name, Stock view) {
      store = fleet.cutSite(name).connectCaller(name, Role.ADMIN);
      this.view = view;
    }
  }

  /** The SKUs lie on both sides of each limit, in characters and in bytes. */
  static Stream<String> listSkus() {
    return Stream.of(
        "A",
        "A".repeat(124),
        "A".repeat(MAX_SKU_BYTES),
        "A".repeat(506),
        "\uD83D\uDCE6".repeat(124),
        "\uD83D\uDCE6".repeat(126));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listSkus")
  void verdictsAndStockEqualThoseOfTheModel(String sku) throws Exception {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      runSeed(sku, seed);
    }
  }

  private static void runSeed(String sku, int seed) throws Exception {
    Random random = new Random(seed);
    int kindCount = sku.getBytes(UTF_8).length > MAX_SKU_BYTES ? 2 : Kind.values().length;
    FreightStore fleet = new FreightStore().connectCaller("hq", Role.ADMIN);
    Stock committed = new Stock(false, 0, 0, 0);
    List<String> names = List.of("site", "second");
    Site[] sites = {new Site(fleet, "site", committed), new Site(fleet, "second", committed)};
    for (int id = 1; id <= 24; id++) {
      String description = "seed " + seed + ", step " + id;
      int index = random.nextInt(sites.length);
      Site site = sites[index];
      Kind kind = random.nextInt(4) == 0 ? Kind.DELETE : Kind.values()[random.nextInt(kindCount)];
      long quantity = kind == Kind.DELETE ? 0 : 1 + random.nextInt(3);
      switch (random.nextInt(4)) {
        case 0 -> {
          List<String> expected = new ArrayList<>();
          for (Operation operation : site.operations) {
            Result result = applyOperation(committed, operation);
            committed = result.stock();
            expected.add(result.verdict());
          }
          assertThat(fleet.commitWrites(site.store))
              .as(description)
              .map(verdict -> verdict.replaceAll("@\\S+", ""))
              .isEqualTo(expected);
          sites[index] = new Site(fleet, names.get(index), committed);
        }
        case 1 -> committed = checkCall(fleet, sku, new Operation(id, kind, quantity, committed));
        default -> {
          Operation operation = new Operation(id, kind, quantity, site.view);
          site.operations.add(operation);
          site.view = checkCall(site.store, sku, operation);
        }
      }
      Map<String, Object> record = fleet.getRecord("site", "stock/" + sku);
      assertThat(record == null ? null : record.get("available"))
          .as(description)
          .isEqualTo(committed.exists() ? committed.available() : null);
    }
  }

  /** Runs {@code operation} on the state that it observes, and returns the model's next state. */
  private static Stock checkCall(FreightStore store, String sku, Operation operation)
      throws Exception {
    String[] call =
        (switch (operation.kind()) {
              case IMPORT -> "put_records|'records':{'stock/%s':{'available':%d}}";
              case DELETE -> "put_records|'records':{'stock/%s':null}";
              case COUNT -> "count_stock|'sku':'%s','counted':%d";
              case RECEIVE -> "receive_stock|'sku':'%s','quantity':%d";
              case RESERVE -> "reserve_stock|'sku':'%s','quantity':%d,'reservation_id':'r%d'";
              case ORDER ->
                  "reserve_order|'lines':[{'sku':'%s','quantity':%d}],'reservation_id':'r%d'";
              case TRANSFER -> "transfer_stock|'sku':'%s','quantity':%d,'to_partition':'region'";
            })
            .formatted(sku, operation.quantity(), operation.id())
            .split("\\|", -1);
    Result result = applyOperation(operation.observed(), operation);
    store.assertVerdict(call[0], call[1], result.verdict());
    return result.stock();
  }

  private static Result applyOperation(Stock stock, Operation operation) {
    return switch (operation.kind()) {
      case IMPORT, DELETE, COUNT -> applyCount(stock, operation);
      case RECEIVE -> applyChange(stock, operation, operation.quantity());
      case RESERVE, ORDER, TRANSFER -> applyChange(stock, operation, -operation.quantity());
    };
  }

  private static Result applyChange(Stock stock, Operation operation, long change) {
    if (stock.available() + change < 0) {
      return new Result(stock, "insufficient_stock");
    }
    return new Result(
        new Stock(
            true,
            stock.available() + change,
            stock.countId(),
            stock.additionCount() + (change > 0 ? 1 : 0)),
        stock.countId() == operation.observed().countId() ? "APPLIED" : "APPLIED concurrent_count");
  }

  private static Result applyCount(Stock stock, Operation operation) {
    Stock observed = operation.observed();
    boolean isDeletion = operation.kind() == Kind.DELETE;
    if (stock.countId() != observed.countId()) {
      return new Result(stock, isDeletion && !stock.exists() ? "APPLIED" : "count_superseded");
    }
    long change = stock.available() - observed.available();
    long available = operation.quantity() + change;
    String verdict = "APPLIED";
    if (available < 0) {
      verdict += " count_shortfall";
    } else if (change != 0 || stock.additionCount() != observed.additionCount()) {
      verdict += " concurrent_count";
    }
    return new Result(
        new Stock(!isDeletion || available > 0, Math.max(available, 0), operation.id(), 0),
        verdict);
  }
}
