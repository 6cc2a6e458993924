package io.oxbow.freight;

import io.oxbow.engine.Caller;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Execution;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.Role;
import io.oxbow.engine.SiteRecord;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteExecutor;
import io.oxbow.engine.WriteRefusedException;
import io.oxbow.engine.WriteRequest;
import io.oxbow.engine.WriteValidator;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.Invariants;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Loads the freight procedures, which are JSON definitions like any user's. Thread-safe. */
public final class FreightPack {
  public static final List<String> PROCEDURE_NAMES =
      List.of(
          "receive_stock",
          "reserve_stock",
          "reserve_order",
          "release_stock",
          "pick_stock",
          "transfer_stock",
          "create_pallet",
          "move_pallet",
          "claim_pallet",
          "release_pallet",
          "book_dock",
          "cancel_booking",
          "reschedule_booking");

  private static final Caller ADMIN =
      new Caller("admin", "freight-pack", Role.ADMIN, Caller.ANY_SITE);

  private FreightPack() {}

  /** Returns the canonical arguments of one {@code register_procedure} write per procedure. */
  public static List<byte[]> getRegistrationArgs() {
    return PROCEDURE_NAMES.stream()
        .map(name -> Values.fromJson("{\"definition\": " + readDefinition(name) + "}"))
        .toList();
  }

  /** Returns the registration writes, compiled once per process, as sequences 1 onwards. */
  public static List<WriteRequest> getRegistrationRequests() {
    return Registrations.REQUESTS;
  }

  /** Builds a catalog with the pack and {@code sites} in memory, for tests and benchmarks. */
  public static Catalog createCatalog(List<SiteRecord> sites) {
    Catalog catalog = Catalog.EMPTY;
    long csn = 0;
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

  private static Catalog applyRequest(Catalog catalog, WriteRequest request, long csn) {
    Write write = Write.create(request, ADMIN, Catalog.HEADQUARTERS, 0);
    Execution execution = WriteExecutor.createForCommitGroup().execute(catalog, write, _ -> null);
    Invariants.check(execution.getOutcome() == Outcome.APPLIED, "%s ended as %s", write, execution);
    return catalog.withEffects(execution, csn);
  }

  private static String readDefinition(String name) {
    try (InputStream stream = FreightPack.class.getResourceAsStream(name + ".json")) {
      return new String(
          Objects.requireNonNull(stream, name).readAllBytes(), StandardCharsets.UTF_8);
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
