package io.oxbow.bench.load;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.oxbow.api.ApiJson;
import io.oxbow.api.WriteReference;
import io.oxbow.api.WriteReply;
import io.oxbow.bench.http.HttpReply;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.Operation;
import io.oxbow.client.core.Cancellable;
import io.oxbow.cluster.ClusterNames;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Lets all sites pick or release a few reservations, which headquarters makes again under the same
 * ids. A cut site's pick must not consume the later reservation. They and headquarters also book
 * the next slot of one dock, and a cut site must keep its slots. The checker can tell that only of
 * a write that was sent once, so none is retried. Its state belongs to one event loop; the public
 * methods are for a script's thread.
 */
public final class HoldingRaces {
  private static final String NAME = "race";
  private static final int RESERVATION_COUNT = 16;
  private static final long STEP_MICROS = 200_000;
  private static final long REQUEST_TIMEOUT_MICROS = 10_000_000;
  private static final double RECEIPT_RATIO = 0.1;
  private static final long RECEIPT_QUANTITY = 100;
  private static final Instant FIRST_WINDOW_START = Instant.parse("2040-01-01T00:00:00Z");
  private static final int BOOKINGS_PER_WINDOW = 10;
  private static final double HEADQUARTERS_BOOKING_RATIO = 0.2;

  private final LoadDriver driver;
  private final LoadWorker worker;
  private final SiteContext headquarters;
  private final List<SiteContext> sites;
  private final OpenWrites openWrites = new OpenWrites();
  private long writeCount;
  private long bookingCount;
  private boolean isStopped;

  public HoldingRaces(LoadDriver driver, List<String> siteNames) {
    this.driver = driver;
    worker = driver.getFirstWorker();
    headquarters =
        driver.createContext(ClusterNames.HEADQUARTERS, NAME, ClientKind.RETRYING, worker);
    sites =
        siteNames.stream()
            .map(site -> driver.createContext(site, NAME, ClientKind.RETRYING, worker))
            .toList();
  }

  public void start() {
    worker.runAfterMicros(0, this::runStep);
  }

  /** Returns once no request can reach a node any more. */
  public void stop() {
    worker.runTask(() -> isStopped = true);
    driver.sleepUntil(WallClock.getMicros() + REQUEST_TIMEOUT_MICROS);
  }

  /** Records the writes' verdicts. No site may have a tail. */
  public void auditOpenWrites() {
    openWrites.auditWrites(driver);
  }

  private void runStep() {
    if (isStopped) {
      return;
    }
    worker.runAfterMicros(STEP_MICROS, this::runStep);
    SplittableRandom random = worker.random();
    String partition = WorkloadShape.GLOBAL_PARTITION;
    if (random.nextDouble() < RECEIPT_RATIO) {
      sendWrite(
          headquarters,
          "receive_stock",
          Map.of("partition", partition, "sku", NAME, "quantity", RECEIPT_QUANTITY));
    }
    sendWrite(
        headquarters,
        "reserve_stock",
        Map.of(
            "partition",
            partition,
            "reservation_id",
            chooseReservationId(),
            "sku",
            NAME,
            "quantity",
            random.nextLong(1, 10)));
    sendWrite(
        sites.get(random.nextInt(sites.size())),
        random.nextBoolean() ? "pick_stock" : "release_stock",
        Map.of("partition", partition, "reservation_id", chooseReservationId()));
    bookNextSlot(random);
  }

  /** Headquarters books rarely, so that a cut site loses some of its slots and keeps the others. */
  private void bookNextSlot(SplittableRandom random) {
    Instant start = FIRST_WINDOW_START.plus(Duration.ofDays(bookingCount / BOOKINGS_PER_WINDOW));
    sendWrite(
        random.nextDouble() < HEADQUARTERS_BOOKING_RATIO
            ? headquarters
            : sites.get((int) (bookingCount / BOOKINGS_PER_WINDOW % sites.size())),
        "book_next_slot",
        Map.of(
            "partition",
            WorkloadShape.GLOBAL_PARTITION,
            "booking_id",
            NAME + "-" + bookingCount++,
            "earliest_start",
            start.toString(),
            "latest_end",
            start.plus(Duration.ofDays(1)).toString(),
            "minutes",
            60L,
            "docks",
            List.of(NAME)));
  }

  private String chooseReservationId() {
    return NAME + "-" + worker.random().nextInt(RESERVATION_COUNT);
  }

  private void sendWrite(SiteContext site, String procedure, Map<String, Object> arguments) {
    String session = NAME + "-" + ++writeCount;
    WorkloadWrite write =
        new WorkloadWrite(0, session, 1, new Operation(procedure, arguments), 0, false);
    site.recordEvent(new HistoryEvent.SessionSite(session, site.name(), false));
    site.recordEvent(ApiMessages.toEvent(write, session));
    site.recordEvent(new HistoryEvent.Submission(session, 1, WallClock.getMicros()));
    openWrites.addWrite(new WriteReference(session, 1), site);
    try {
      Cancellable request =
          site.endpoints()
              .get(worker.random().nextInt(site.endpoints().size()))
              .startRequest(
                  "/v1/writes",
                  ApiJson.MAPPER.writeValueAsBytes(ApiMessages.toBody(write, session, 0)),
                  List.of(),
                  reply -> recordReply(site, session, reply));
      worker.runAfterMicros(REQUEST_TIMEOUT_MICROS, request::cancel);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void recordReply(SiteContext site, String session, HttpReply reply) {
    WriteReply status = reply.toResponse(WriteReply.class).value();
    if (status == null) {
      return;
    }
    WriteReference id = new WriteReference(session, 1);
    openWrites.recordAcceptance(id, site, status);
    if (status.hasVerdict()) {
      site.recordIfVerdict(status, /* isRetryResponse= */ false);
      openWrites.removeWrite(id);
      return;
    }
    site.recordEvent(ApiMessages.toPrediction(status));
    if (status.outcome() == WriteReply.Outcome.APPLIED) {
      site.recordEvent(new HistoryEvent.PredictedSuccess(session, 1, WallClock.getMicros()));
    }
  }
}
