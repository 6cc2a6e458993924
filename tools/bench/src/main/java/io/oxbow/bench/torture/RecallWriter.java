package io.oxbow.bench.torture;

import io.oxbow.api.ExceptionsReply;
import io.oxbow.api.Reason;
import io.oxbow.api.WriteReply;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.checker.Check;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.Session;
import io.oxbow.client.SubmittedWrite;
import io.oxbow.client.View;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.engine.builtin.RestrictionProcedures;
import io.oxbow.engine.write.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Checks {@code QuarantineBinds} on one new pallet after another. The pallet is recalled or
 * quarantined, and its site then tries to claim it and to hand it over. A site that is cut off has
 * not learned of a recall, so its writes must commit and be listed. All other attempts must be
 * rejected, at the destination too. Each site's writes go to one node, so each has one prediction.
 */
final class RecallWriter {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String CODE = "pallet_quarantined";
  private static final String HOLDER = "forklift";

  /** One site's client, session and owned partition. */
  private record Endpoint(OxbowClient client, Session session, String partition) {
    Freight getFreight() {
      return new Freight(partition);
    }
  }

  /** A claim or a shipment, whose node had applied {@code viewCsn} before it. */
  private record Attempt(
      Endpoint site, long viewCsn, WriteReply prediction, SubmittedWrite write) {}

  private final DepotChecks checks;
  private final LocalCluster cluster;
  private final String site;
  private final String destinationSite;
  private final SplittableRandom random;

  RecallWriter(
      DepotChecks checks,
      LocalCluster cluster,
      String site,
      String destinationSite,
      SplittableRandom random) {
    this.checks = checks;
    this.cluster = cluster;
    this.site = site;
    this.destinationSite = destinationSite;
    this.random = random;
  }

  static String getPartition(String site) {
    return "recall-" + site;
  }

  void runChecks(Path directory, BooleanSupplier isStopped) {
    OxbowClient sourceClient = createClient(site);
    OxbowClient destinationClient = createClient(destinationSite);
    try (Session admin = openSession(cluster.createAdminClient(), directory, "admin");
        Session source = openSession(sourceClient, directory, "source");
        Session destination = openSession(destinationClient, directory, "destination")) {
      for (int round = 0; !isStopped.getAsBoolean(); round++) {
        runRound(
            admin,
            new Endpoint(sourceClient, source, getPartition(site)),
            new Endpoint(destinationClient, destination, getPartition(destinationSite)),
            "recalled-" + site + "-" + round);
        WallClock.sleepSeconds(random.nextDouble(3));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (OxbowException | LoadException e) {
      checks.addViolation(Check.CONVERGENCE, "the recalls at " + site + " failed: " + e);
    }
  }

  /** {@code id} is also the pallet's SKU and the recall's name. */
  private void runRound(Session admin, Endpoint source, Endpoint destination, String id) {
    Freight freight = source.getFreight();
    var _ = source.session().submitWrite(freight.createPallet(id, "bay", id));
    boolean isRecall = random.nextInt(4) > 0;
    long placedCsn = 0;
    if (isRecall) {
      ProcedureCall call =
          ProcedureCall.of(RestrictionProcedures.PLACE, Map.of("name", id, "reason", "test"));
      placedCsn =
          commitCall(
              admin,
              random.nextBoolean()
                  ? call.withArgument("keys", List.of("pallet/" + id))
                  : call.withArgument("index", "pallets_by_sku")
                      .withArgument("equals", List.of(id)));
      // A connected site learns of the recall within this time.
      WallClock.sleepSeconds(random.nextBoolean() ? 0 : random.nextDouble(0.3));
    } else {
      var _ = source.session().submitWrite(freight.placeQuarantine(id, "test"));
    }
    Attempt claim = submitAttempt(source, id, freight.claimPallet(id, HOLDER));
    var _ = source.session().submitWrite(freight.releasePallet(id, HOLDER));
    Attempt shipment =
        submitAttempt(
            source,
            id,
            freight.shipPallet(id, id, destination.partition(), DepotWriter.POOL_PARTITION));
    boolean hasLeft = shipment.prediction().outcome() == WriteReply.Outcome.APPLIED;
    if (hasLeft) {
      var _ =
          destination
              .session()
              .submitWrite(
                  destination
                      .getFreight()
                      .receivePallet(id, id, "bay", DepotWriter.POOL_PARTITION));
    }
    checkAttempt(claim, placedCsn);
    checkAttempt(shipment, placedCsn);
    if (hasLeft) {
      checkAttempt(
          submitAttempt(destination, id, destination.getFreight().claimPallet(id, HOLDER)),
          placedCsn);
    }
    if (isRecall) {
      var _ = commitCall(admin, ProcedureCall.of(RestrictionProcedures.LIFT, Map.of("name", id)));
    }
  }

  private Attempt submitAttempt(Endpoint endpoint, String id, ProcedureCall call) {
    long viewCsn =
        retryRead(
            () ->
                endpoint
                    .client()
                    .scanPage(endpoint.partition(), "pallet/" + id, null, 1, View.TENTATIVE)
                    .csn());
    SubmittedWrite write = endpoint.session().submitWrite(call);
    return new Attempt(endpoint, viewCsn, write.awaitAcknowledgement(TIMEOUT), write);
  }

  private void checkAttempt(Attempt attempt, long placedCsn) {
    WriteReply prediction = attempt.prediction();
    WriteReply verdict = attempt.write().awaitVerdict(TIMEOUT);
    Reason reason = verdict.reason();
    String description =
        "%s, predicted at CSN %d or later as %s, of a pallet quarantined at CSN %d"
            .formatted(verdict, attempt.viewCsn(), prediction, placedCsn);
    if (reason == null) {
      checks.incrementCount("writes_before_recall");
      if (attempt.viewCsn() >= placedCsn) {
        checks.addViolation(Check.QUARANTINE_BINDS, "its node knew, but committed " + description);
      } else if (!isListed(attempt.site().client(), verdict)) {
        checks.addViolation(Check.QUARANTINE_BINDS, "no exception lists " + description);
      }
    } else if (reason.code().equals(CODE)) {
      checks.incrementCount("quarantine_rejections");
      // A write on a single disk may be lost with it, and be predicted again after the recall.
      if (prediction.outcome() == WriteReply.Outcome.APPLIED
          && prediction.durability() == WriteReply.Durability.REPLICATED) {
        checks.addViolation(Check.QUARANTINE_BINDS, "a later recall rejected " + description);
      }
    }
  }

  private static boolean isListed(OxbowClient client, WriteReply verdict) {
    long csn = Objects.requireNonNull(verdict.csn());
    ExceptionsReply page = retryRead(() -> client.getExceptions(csn - 1));
    return page.exceptions().stream()
        .filter(entry -> entry.verdictCsn() == csn)
        .flatMap(entry -> entry.causes().stream())
        .anyMatch(cause -> cause.code().equals(CODE));
  }

  private static long commitCall(Session session, ProcedureCall call) {
    WriteReply verdict = session.submitWrite(call).awaitVerdict(TIMEOUT);
    if (verdict.reason() != null) {
      throw new LoadException("headquarters rejected " + verdict);
    }
    return Objects.requireNonNull(verdict.csn());
  }

  private static <T> T retryRead(Supplier<T> read) {
    long deadlineMicros = WallClock.getMicros() + TIMEOUT.toMillis() * 1_000;
    while (true) {
      try {
        return read.get();
      } catch (OxbowException e) {
        if (WallClock.getMicros() > deadlineMicros) {
          throw e;
        }
        WallClock.sleepSeconds(0.2);
      }
    }
  }

  private OxbowClient createClient(String clientSite) {
    String token = cluster.getKeys().issueToken("recall", Role.SUPERVISOR, List.of(clientSite));
    return new OxbowClient(
        cluster.createClientOptions(cluster.getNodes(clientSite).getFirst().name(), token));
  }

  private Session openSession(OxbowClient client, Path directory, String role) throws IOException {
    String name = "recall-" + role + "-" + site;
    return client.openSession(name, directory.resolve(name + ".outbox"), (_, _) -> {});
  }
}
