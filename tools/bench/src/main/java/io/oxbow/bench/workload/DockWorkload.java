package io.oxbow.bench.workload;

import static io.oxbow.bench.workload.SessionSet.createMap;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Dock bookings of one hour within a 30-day calendar, each with one alternative, and cancellations.
 */
final class DockWorkload {
  private static final int DOCK_COUNT = 24;
  private static final int HOUR_COUNT = 30 * 24;
  private static final Instant CALENDAR_START = Instant.parse("2030-03-01T00:00:00Z");
  private static final ZipfSampler DOCK_SAMPLER = new ZipfSampler(DOCK_COUNT);
  private static final String[] HOURS =
      IntStream.rangeClosed(0, HOUR_COUNT)
          .mapToObj(hour -> CALENDAR_START.plusSeconds(hour * 3_600L).toString())
          .toArray(String[]::new);

  private record Booking(int sessionIndex, String partition, String id) {}

  private final RandomGenerator random;
  private final SessionSet sessions;
  private final Inventory own;
  private final FollowUpPool<Booking> ownBookings = new FollowUpPool<>(500);
  private final FollowUpPool<Booking> sharedBookings = new FollowUpPool<>(25);

  DockWorkload(RandomGenerator random, SessionSet sessions, Inventory own) {
    this.random = random;
    this.sessions = sessions;
    this.own = own;
  }

  /** Returns a booking, or the cancellation of an earlier one. */
  WorkloadWrite nextBooking(Inventory inventory) {
    FollowUpPool<Booking> pool = inventory == own ? ownBookings : sharedBookings;
    Booking open = pool.pollItem(random);
    if (open != null) {
      return sessions.createWrite(
          open.sessionIndex(),
          "cancel_booking",
          createMap("partition", open.partition(), "booking_id", open.id()),
          false);
    }
    int sessionIndex = random.nextInt(sessions.getCount());
    String id = sessions.nextId('B');
    pool.addItem(new Booking(sessionIndex, inventory.getPartition(), id));
    Map<String, Object> arguments =
        createMap("partition", inventory.getPartition(), "booking_id", id);
    int hour = random.nextInt(HOUR_COUNT);
    arguments.putAll(nextSlot(hour));
    arguments.put("alternatives", List.of(nextSlot((hour + 1) % HOUR_COUNT)));
    return sessions.createWrite(sessionIndex, "book_dock", arguments, false);
  }

  private Map<String, Object> nextSlot(int hour) {
    String dock = "D" + (DOCK_SAMPLER.nextRank(random) + 1);
    return createMap("dock", dock, "start", HOURS[hour], "end", HOURS[hour + 1]);
  }
}
