package io.oxbow.bench.torture;

import io.oxbow.api.ApiJson;
import io.oxbow.api.Reason;
import io.oxbow.api.RecordReply;
import io.oxbow.api.WriteReply;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.checker.Check;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.Session;
import io.oxbow.client.SubmittedWrite;
import io.oxbow.client.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * The only writer of a <em>depot</em>, a partition that its site owns. It checks, through the Java
 * client and under the site's faults:
 *
 * <ul>
 *   <li>{@code OwnedOutcomeStands}, also for stock that comes from a pool which all sites share;
 *   <li>that range reads and index look-ups agree with its {@link DepotModel};
 *   <li>that every reservation with an expiry is either picked or returned exactly once, and is not
 *       returned while the site may have picked it.
 * </ul>
 */
final class DepotWriter {
  static final String POOL_PARTITION = "pool";
  static final String LOCATION_INDEX = "pallets_by_location";

  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final double PAUSE_SECONDS = 0.05;
  private static final String POOL_SKU = "pooled";
  private static final String SCARCE_SKU = "scarce";
  private static final String HOLD_SKU = "held";
  private static final long HOLD_STOCK = 1_000_000;
  private static final int MAX_EXPIRY_MILLIS = 3_000;

  private final DepotChecks checks;
  private final OxbowClient client;
  private final String depot;
  private final Freight freight;
  private final DepotModel model;
  private final SplittableRandom random;
  private final Deque<String> holdIds = new ArrayDeque<>();

  /** These run once every write has its verdict. */
  private final List<Runnable> verdictChecks = new ArrayList<>();

  private long writeCount;
  private long holdCount;
  private long scarceWriteCount;
  private long pickCount;

  DepotWriter(
      DepotChecks checks,
      OxbowClient client,
      String depot,
      DepotModel model,
      SplittableRandom random) {
    this.checks = checks;
    this.client = client;
    this.depot = depot;
    this.freight = new Freight(depot);
    this.model = model;
    this.random = random;
  }

  /** Writes until {@code isStopped}, and returns when the faults' repair has let all checks end. */
  void runChecks(Path outboxFile, BooleanSupplier isStopped) {
    try (Session session = client.openSession(depot, outboxFile, (_, _) -> {})) {
      var _ = submitCall(session, freight.receiveStock(HOLD_SKU, HOLD_STOCK));
      while (!isStopped.getAsBoolean()) {
        switch (random.nextInt(4)) {
          case 0 -> {
            writeStock(session);
            writeScarceStock(session);
          }
          case 1 -> writeHold(session);
          default -> writePallet(session);
        }
        WallClock.sleepSeconds(PAUSE_SECONDS);
      }
      verdictChecks.forEach(Runnable::run);
      checkExpiry();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (OxbowException e) {
      checks.addViolation(Check.CONVERGENCE, "the writer of " + depot + " failed: " + e);
    }
  }

  private void writePallet(Session session) {
    DepotModel.Step step = model.drawStep(random);
    SubmittedWrite write = submitCall(session, step.call());
    verdictChecks.add(() -> checkResult(step, write.awaitVerdict(TIMEOUT)));
    checkResult(step, write.awaitAcknowledgement(TIMEOUT));
    String bin = DepotModel.getBinName(random.nextInt(DepotModel.BIN_COUNT));
    List<String> keys;
    try {
      keys =
          client
              .lookUpRecords(depot, LOCATION_INDEX, List.of(bin), View.TENTATIVE)
              .map(RecordReply::key)
              .toList();
    } catch (OxbowException _) {
      checks.incrementCount("failed_lookups");
      return;
    }
    checks.incrementCount("lookups");
    if (!keys.equals(model.listKeysInBin(bin))) {
      checks.addViolation(
          Check.CONSISTENT_VIEW,
          "the look-up of %s in %s gave %s after write %d, expected %s"
              .formatted(bin, depot, keys, write.getSequence(), model.listKeysInBin(bin)));
    }
  }

  private void checkResult(DepotModel.Step step, WriteReply reply) {
    if (reply.outcome() != WriteReply.Outcome.DEFERRED
        && !ApiJson.MAPPER.valueToTree(step.expectedResult()).equals(reply.result())) {
      checks.addViolation(
          Check.SERIAL_EXECUTION,
          "a write in %s got %s, expected %s".formatted(depot, reply, step.expectedResult()));
    }
  }

  private void writeStock(Session session) {
    Freight pool = new Freight(POOL_PARTITION);
    var _ =
        submitCall(
            session,
            switch (random.nextInt(3)) {
              case 0 -> pool.receiveStock(POOL_SKU, 1);
              case 1 -> pool.transferStock(POOL_SKU, random.nextInt(1, 3), depot);
              default -> freight.reserveStock(POOL_SKU, "pooled-" + writeCount, 2, 1);
            });
  }

  /** Competes with the other sites under the default policy, in which a conflict binds. */
  private void writeScarceStock(Session session) {
    Freight pool = new Freight(POOL_PARTITION);
    SubmittedWrite write =
        session.submitWrite(
            ++scarceWriteCount % 3 == 0
                ? pool.receiveStock(SCARCE_SKU, 1)
                : pool.reserveStock(SCARCE_SKU, depot + "-scarce-" + scarceWriteCount, 1));
    if (write.awaitAcknowledgement(TIMEOUT).outcome() == WriteReply.Outcome.CONFLICT) {
      verdictChecks.add(() -> checkBindingConflict(write.awaitVerdict(TIMEOUT)));
    }
  }

  private void checkBindingConflict(WriteReply verdict) {
    checks.incrementCount("binding_conflicts");
    if (verdict.status() != WriteReply.Status.REJECTED) {
      checks.addViolation(
          Check.EXACTLY_ONE_VERDICT,
          "a write of %s was answered with a conflict, and took effect: %s"
              .formatted(depot, verdict));
    }
  }

  /** A pick comes a few holds later than its reservation, so it races with the expiry. */
  private void writeHold(Session session) {
    if (holdIds.size() < 4 || random.nextInt(3) > 0) {
      holdIds.add("hold-" + ++holdCount);
      Instant expiry = Instant.now().plusMillis(random.nextInt(MAX_EXPIRY_MILLIS));
      var _ =
          submitCall(
              session,
              Freight.withExpiry(freight.reserveStock(HOLD_SKU, holdIds.getLast(), 1), expiry));
      if (holdIds.size() > 8) {
        holdIds.removeFirst();
      }
      return;
    }
    SubmittedWrite pick =
        session.submitWrite(freight.pickStock(holdIds.removeFirst()).withSubmissionOnConflict());
    WriteReply prediction = pick.awaitAcknowledgement(TIMEOUT);
    verdictChecks.add(() -> checkPick(prediction, pick.awaitVerdict(TIMEOUT)));
  }

  /**
   * Another node's copy of a pick may have seen the notice of expiry, and commit first. A pick on a
   * single disk may be lost with it, and be sent again after the hold was returned.
   */
  private void checkPick(WriteReply prediction, WriteReply verdict) {
    Reason reason = verdict.reason();
    if (reason == null) {
      pickCount++;
    } else if (prediction.outcome() == WriteReply.Outcome.APPLIED
        && prediction.durability() == WriteReply.Durability.REPLICATED
        && !reason.code().equals("reservation_expired")) {
      checks.addViolation(
          Check.OWNED_OUTCOME_STANDS,
          "a hold in %s ended after its site had picked it: %s".formatted(depot, verdict));
    }
    checks.incrementCount(reason == null ? "picked_holds" : "late_picks");
  }

  private SubmittedWrite submitCall(Session session, ProcedureCall call) {
    writeCount++;
    SubmittedWrite write = session.submitWrite(call.withSubmissionOnConflict());
    WriteReply prediction = write.awaitAcknowledgement(TIMEOUT);
    verdictChecks.add(() -> checkScope(prediction, write.awaitVerdict(TIMEOUT)));
    return write;
  }

  private void checkScope(WriteReply prediction, WriteReply verdict) {
    boolean isChanged =
        prediction.outcome() != verdict.outcome()
            || !Objects.equals(prediction.result(), verdict.result());
    if (prediction.conflictScope() == WriteReply.ConflictScope.SITE) {
      checks.incrementCount("site_scope_verdicts");
      if (isChanged) {
        checks.addViolation(
            Check.OWNED_OUTCOME_STANDS,
            "a write in %s was predicted as %s, and decided as %s"
                .formatted(depot, prediction, verdict));
      }
    } else if (isChanged) {
      checks.incrementCount("changed_fleet_scope_verdicts");
    }
  }

  private void checkExpiry() {
    long deadlineMicros = WallClock.getMicros() + TIMEOUT.toMillis() * 1_000;
    while (hasHold() && WallClock.getMicros() < deadlineMicros) {
      WallClock.sleepSeconds(0.5);
    }
    long available =
        client
            .getRecord(depot, "stock/" + HOLD_SKU, View.COMMITTED)
            .map(stock -> stock.value().path("available").asLong())
            .orElse(0L);
    checks.addCount("expired_holds", holdCount - pickCount);
    if (available != HOLD_STOCK - pickCount) {
      checks.addViolation(
          Check.AT_MOST_ONCE,
          "%s has %d units after %d holds and %d picks, expected %d"
              .formatted(depot, available, holdCount, pickCount, HOLD_STOCK - pickCount));
    }
  }

  private boolean hasHold() {
    return client.scanRecords(depot, "reservation/hold-", View.COMMITTED).findAny().isPresent();
  }
}
