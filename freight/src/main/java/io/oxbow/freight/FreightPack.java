package io.oxbow.freight;

import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.runtime.Invariants;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Loads the freight procedures, which are JSON definitions like any user's once their shared
 * fragments are included. Thread-safe.
 */
public final class FreightPack {
  /**
   * In the order of registration. An upgrade is not atomic, so whatever protects a holding or a
   * marker precedes the procedures that create one. A scheduled procedure precedes its callers.
   */
  public static final List<String> PROCEDURE_NAMES =
      List.of(
          "stock_rule",
          "expire_reservation",
          "announce_expiry",
          "reservation_rule",
          "pallet_rule",
          "pallet_guard",
          "title_guard",
          "handover_guard",
          "pallet_audit",
          "handover_audit",
          "audit_pallets",
          "booking_rule",
          "dock_rule_hours_00",
          "dock_rule_hours_04",
          "dock_rule_hours_08",
          "dock_rule_hours_12",
          "dock_rule_hours_16",
          "dock_rule_hours_20",
          "dock_rule",
          "handover_rule",
          "title_rule",
          "config_rule",
          "stock_inverse",
          "dock_inverse",
          "reservation_inverse",
          "pick_inverse",
          "handover_inverse",
          "release_stock",
          "pick_stock",
          "create_pallet",
          "move_pallet",
          "release_pallet",
          "cancel_booking",
          "reschedule_booking",
          "receive_stock",
          "transfer_stock",
          "reserve_stock",
          "reserve_order",
          "claim_pallet",
          "book_dock",
          "count_stock",
          "reserve_oldest_pallet",
          "book_next_slot",
          "set_attributes",
          "redirect_shipment",
          "ship_pallet",
          "receive_pallet",
          "set_docks",
          "lift_quarantine",
          "place_quarantine");

  private static final Caller ADMIN =
      new Caller("admin", "freight-pack", Role.ADMIN, Caller.ANY_SITE);

  private FreightPack() {}

  /** Returns the canonical arguments of one {@code register_procedure} write per procedure. */
  public static List<byte[]> getRegistrationArgs() {
    return PROCEDURE_NAMES.stream()
        .map(name -> Values.fromJava(Map.of("definition", expandObject(readResource(name)))))
        .toList();
  }

  /**
   * Returns the arguments of {@code register_index} for each index that {@code
   * reserve_oldest_pallet} needs. They are not registered with the procedures, because they make
   * every write of a pallet costlier (journal/indexes.md). Register them where that procedure is
   * used.
   */
  public static List<Map<String, ?>> getIndexArgs() {
    return List.of(readResource("titles_by_sku"), readResource("pallets_by_sku"));
  }

  /** Returns the registration writes, compiled once per process, as sequences 1 onwards. */
  public static List<WriteRequest> getRegistrationRequests() {
    return Registrations.REQUESTS;
  }

  /** Builds a catalog with the pack and {@code sites} in memory, for tests and benchmarks. */
  public static Catalog createCatalog(List<SiteRecord> sites) {
    Catalog catalog = FeatureVersion.createFinalizedCatalog();
    long csn = 1;
    for (WriteRequest request : getRegistrationRequests()) {
      catalog = applyRequest(catalog, request, ++csn);
    }
    for (SiteRecord site : sites) {
      csn++;
      catalog =
          applyRequest(
              catalog,
              WriteRequest.createCall("freight-pack", csn, "put_site", site.encode()),
              csn);
    }
    return catalog;
  }

  /** Returns {@code catalog} after an admin's compiled {@code request}, which must commit. */
  public static Catalog applyRequest(Catalog catalog, WriteRequest request, long csn) {
    Write write = Write.create(request, ADMIN, Catalog.HEADQUARTERS, 0);
    Execution execution = WriteExecutor.createForCommitGroup().execute(catalog, write, _ -> null);
    Invariants.check(execution.getOutcome() == Outcome.APPLIED, "%s ended as %s", write, execution);
    return catalog.withEffects(execution, csn);
  }

  private static Map<Object, @Nullable Object> expandObject(Map<?, ?> object) {
    Map<Object, @Nullable Object> expanded = new LinkedHashMap<>();
    object.forEach((name, value) -> expanded.put(name, expandValue(value)));
    return expanded;
  }

  private static @Nullable Object expandValue(@Nullable Object value) {
    if (value instanceof Map<?, ?> object) {
      return expandObject(object);
    }
    return value instanceof List<?> list ? expandList(list) : value;
  }

  /** Replaces each element {@code {"include": NAME}} with the elements of that fragment. */
  private static List<@Nullable Object> expandList(List<?> list) {
    List<@Nullable Object> expanded = new ArrayList<>();
    for (Object element : list) {
      if (element instanceof Map<?, ?> object && object.get("include") instanceof String name) {
        expanded.addAll(
            expandList(
                (List<?>)
                    Objects.requireNonNull(readResource("fragments/" + name).get("elements"))));
      } else {
        expanded.add(expandValue(element));
      }
    }
    return expanded;
  }

  private static Map<String, ?> readResource(String name) {
    try (InputStream stream = FreightPack.class.getResourceAsStream(name + ".json")) {
      return Values.toJavaMap(
          Values.fromJson(
              new String(
                  Objects.requireNonNull(stream, name).readAllBytes(), StandardCharsets.UTF_8)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Initialized on first use, so that callers who only need the JSON do not load cel-java. */
  private static final class Registrations {
    static final List<WriteRequest> REQUESTS = compileRequests();

    private static List<WriteRequest> compileRequests() {
      List<WriteRequest> requests = new ArrayList<>();
      for (byte[] args : getRegistrationArgs()) {
        try {
          requests.add(
              WriteValidator.compile(
                  WriteRequest.createCall(
                      "freight-pack", requests.size() + 1L, "register_procedure", args)));
        } catch (WriteRefusedException e) {
          throw new IllegalStateException(
              PROCEDURE_NAMES.get(requests.size()) + " does not compile", e);
        }
      }
      return List.copyOf(requests);
    }
  }
}
