package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RequestContext;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.testkit.SimulatedProcess;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Reserves single units that expire, and picks some of them at about that time, through any node of
 * the site. Every hold must end, a pick that was acknowledged as applied must keep its unit, and an
 * expiry must return its unit exactly once.
 */
final class ExpiringHolds implements Participant {
  private static final String PARTITION = OwnedWriter.POOL_PARTITION;
  private static final String PREFIX = "expiring-";
  private static final int MAX_PAUSE_MILLIS = 200;
  private static final int MAX_HOLD_MILLIS = 1000;
  private static final int MAX_PICK_DELAY_MILLIS = 5000;
  private static final RequestContext CONTEXT =
      new RequestContext(RunContext.createCaller("holds"), SessionToken.EMPTY);

  /** The name is that of the reservation, its SKU and its session. */
  private static final class Hold {
    final String name;
    final String site;
    int reservationCopyCount;
    boolean isPickSent;
    boolean isPickApplied;

    Hold(String name, String site) {
      this.name = name;
      this.site = site;
    }
  }

  private final RunContext run;
  private final List<Hold> holds = new ArrayList<>();
  private int openHoldCount = Integer.MAX_VALUE;
  private boolean isStopped;

  ExpiringHolds(RunContext run) {
    this.run = run;
    addHold();
  }

  @Override
  public void stop() {
    isStopped = true;
    countOpenHolds();
  }

  @Override
  public boolean isFinished() {
    return openHoldCount == 0;
  }

  @Override
  public void checkFinalState() {
    scanRecords("stock/", this::checkStock);
  }

  @Override
  public String toString() {
    return openHoldCount + " holds that have not expired";
  }

  private void addHold() {
    if (isStopped) {
      return;
    }
    Hold hold = new Hold(PREFIX + holds.size(), run.drawSite());
    holds.add(hold);
    int holdMillis = run.getRandom().nextInt(MAX_HOLD_MILLIS);
    Instant expiry =
        Instant.ofEpochMilli(
            SimulatedProcess.WALL_CLOCK_START_MILLIS + run.getNowMillis() + holdMillis);
    Map<String, Object> receipt = Map.of("partition", PARTITION, "sku", hold.name, "quantity", 1);
    Map<String, Object> reservation = new HashMap<>(receipt);
    reservation.putAll(Map.of("reservation_id", hold.name, "expires_at", expiry.toString()));
    submitWrites(
        hold,
        List.of(
            WriteRequest.createCall(hold.name, 1, "receive_stock", receipt),
            WriteRequest.createCall(hold.name, 2, "reserve_stock", reservation)),
        status -> hold.reservationCopyCount = status.singleDisk() ? 1 : 2);
    int pickMillis = run.getRandom().nextInt(MAX_PICK_DELAY_MILLIS);
    run.scheduleTask(pickMillis, () -> pickHold(hold, pickMillis > holdMillis));
    run.scheduleTask(run.getRandom().nextInt(MAX_PAUSE_MILLIS), this::addHold);
  }

  private void pickHold(Hold hold, boolean isLate) {
    if (isStopped || run.getRandom().nextInt(4) == 0) {
      return;
    }
    hold.isPickSent = true;
    Map<String, ?> arguments = Map.of("partition", PARTITION, "reservation_id", hold.name);
    submitWrites(
        hold,
        List.of(WriteRequest.createCall(hold.name, 3, "pick_stock", arguments)),
        status -> {
          hold.isPickApplied = status.outcome() == Outcome.APPLIED;
          if (hold.isPickApplied && isLate) {
            run.recorder().incrementCount("picks_after_expiry_time");
          }
        });
  }

  private void submitWrites(
      Hold hold, List<WriteRequest> requests, Consumer<WriteStatus> onLastStatus) {
    List<WriteSubmission> submissions = requests.stream().map(WriteSubmission::new).toList();
    run.cluster()
        .<List<WriteResult>>sendRequest(
            run.drawSiteNode(hold.site),
            WriteApi.TIMEOUT_MILLIS,
            (service, responder) -> service.submitWrites(CONTEXT, submissions, 0, responder),
            answer -> {
              List<WriteResult> results = answer.value();
              if (results != null && results.getLast() instanceof WriteStatus status) {
                onLastStatus.accept(status);
              }
            });
  }

  /** Repeats until the run ends, since a site's tail may still bring new holds. */
  private void countOpenHolds() {
    scanRecords(
        "reservation/",
        page -> {
          openHoldCount = page.records().size();
          run.scheduleTask(MAX_PAUSE_MILLIS / 4, this::countOpenHolds);
        });
  }

  private void scanRecords(String kind, Consumer<RecordPage> onPage) {
    ScanRequest scan =
        new ScanRequest(PARTITION, kind + PREFIX, null, holds.size(), ReadView.LATEST);
    run.cluster()
        .<RecordPage>sendRequest(
            run.drawElement(run.cluster().getMemberNames()),
            MAX_PAUSE_MILLIS,
            (service, responder) -> service.scanRecords(CONTEXT, scan, responder),
            answer -> {
              RecordPage page = answer.value();
              if (page == null) {
                run.scheduleTask(MAX_PAUSE_MILLIS / 4, () -> scanRecords(kind, onPage));
              } else {
                onPage.accept(page);
              }
            });
  }

  private void checkStock(RecordPage page) {
    Map<String, Object> availableByKey = new HashMap<>();
    Recorder.toReadRecords(page.records())
        .forEach(record -> availableByKey.put(record.key(), record.value().get("available")));
    for (Hold hold : holds) {
      long available = (Long) availableByKey.getOrDefault("stock/" + hold.name, 0L);
      long lostDiskCount = run.recorder().getLostDiskCount(run.cluster().getReplicaSet(hold.site));
      if (available > 1) {
        reportViolation(Check.AT_MOST_ONCE, hold, "returned " + available + " units");
      } else if (available == 1 && hold.isPickApplied && lostDiskCount == 0) {
        reportViolation(
            Check.ACKNOWLEDGED_WRITE_SURVIVES, hold, "expired after its pick was applied");
      } else if (available == 1) {
        run.recorder().incrementCount("expired_holds");
      } else if (!hold.isPickSent && lostDiskCount < hold.reservationCopyCount) {
        reportViolation(
            Check.ACKNOWLEDGED_WRITE_SURVIVES, hold, "ended without returning its unit");
      }
    }
  }

  private void reportViolation(Check check, Hold hold, String problem) {
    run.recorder().addViolation(check, "hold " + hold.name + " of " + hold.site + " " + problem);
  }
}
