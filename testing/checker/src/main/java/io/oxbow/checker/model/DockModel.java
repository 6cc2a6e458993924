package io.oxbow.checker.model;

import static io.oxbow.checker.model.Fields.createRejection;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The dock procedures. */
final class DockModel {
  static final String DOCK_PREFIX = "dock/";

  private static final String DOCK_LIST_KEY = "config/docks";
  private static final int MAX_CACHED_TIMES = 1 << 16;

  private record Interval(Instant start, Instant end) {
    boolean overlapsInterval(Interval other) {
      return start.isBefore(other.end) && other.start.isBefore(end);
    }
  }

  private record Slot(String dock, Interval interval) {
    Map<String, Object> toValue() {
      return Map.of(
          "dock", dock, "start", interval.start.toString(), "end", interval.end.toString());
    }

    List<String> getDayKeys() {
      LocalDate lastDay = LocalDate.ofInstant(interval.end.minusNanos(1), ZoneOffset.UTC);
      return LocalDate.ofInstant(interval.start, ZoneOffset.UTC)
          .datesUntil(lastDay.plusDays(1))
          .map(day -> DOCK_PREFIX + dock + "/" + day)
          .toList();
    }
  }

  private final ModelState state;
  private final HolderModel holders;

  /** Parsing a time costs more than a whole write of another kind. */
  private final Map<String, Instant> timesByText = new HashMap<>();

  DockModel(ModelState state, HolderModel holders) {
    this.state = state;
    this.holders = holders;
  }

  static boolean hasOverlap(Fields day) {
    ModelState state = new ModelState();
    DockModel parser = new DockModel(state, new HolderModel(state));
    List<Interval> earlier = new ArrayList<>();
    for (Fields booking : day.getObjects("bookings")) {
      Interval interval = parser.parseInterval(booking);
      if (earlier.stream().anyMatch(interval::overlapsInterval)) {
        return true;
      }
      earlier.add(interval);
    }
    return false;
  }

  ModelResult setDocks(Fields arguments) {
    List<?> docks = arguments.getList("docks");
    state.putValue(
        arguments.getText("partition"),
        DOCK_LIST_KEY,
        docks.isEmpty() ? null : Map.of("docks", docks));
    return ModelResult.createApplied(Map.of("count", (long) docks.size()));
  }

  ModelResult bookDock(Fields arguments) {
    String partition = arguments.getText("partition");
    String key = getBookingKey(arguments);
    return state.getValue(partition, key) != null
        ? holders.rejectExisting(partition, key)
        : grantFirstFreeSlot(arguments, null);
  }

  /** Tries the window's start and the end of every booking, at which a gap can begin. */
  ModelResult bookNextSlot(Fields arguments) {
    String partition = arguments.getText("partition");
    if (state.getValue(partition, getBookingKey(arguments)) != null) {
      return holders.rejectExisting(partition, getBookingKey(arguments));
    }
    Map<String, Object> list = state.getValue(partition, DOCK_LIST_KEY);
    List<?> listedDocks = list == null ? List.of() : new Fields(list).getList("docks");
    List<?> docks = arguments.getList("docks").isEmpty() ? listedDocks : arguments.getList("docks");
    Interval window =
        new Interval(
            parseTime(arguments.getText("earliest_start")),
            parseTime(arguments.getText("latest_end")));
    for (Object dock : docks) {
      if (list != null && !listedDocks.contains(dock)) {
        return createRejection("unknown_dock", partition, DOCK_LIST_KEY, "dock", dock);
      }
    }
    // A rejection has the interval of the booking in the way, which is in its own way too.
    Fields choice = holders.findChoice("dock_unavailable");
    if (choice != null && choice.findText("dock") != null) {
      return bookChosenSlot(arguments, docks, window, clipToReportedDay(choice));
    }
    Slot best = null;
    for (Object dock : docks) {
      List<Instant> starts = new ArrayList<>(List.of(window.start()));
      for (String dayKey : new Slot((String) dock, window).getDayKeys()) {
        getBookings(partition, dayKey).forEach(booking -> starts.add(parseInterval(booking).end()));
      }
      for (Instant start : starts) {
        Instant end = start.plus(Duration.ofMinutes(arguments.getInteger("minutes")));
        Slot slot = new Slot((String) dock, new Interval(start, end));
        if (!start.isBefore(window.start())
            && !end.isAfter(window.end())
            && (best == null || start.isBefore(best.interval().start()))
            && findConflict(arguments, slot) == null) {
          best = slot;
        }
      }
    }
    return best == null
        ? createRejection("no_free_slot", partition, DOCK_PREFIX, "dock_count", (long) docks.size())
        : grantSlot(arguments, null, best, true);
  }

  /** A booking that spans midnight may be in the way only on the day that a rejection names. */
  private Slot clipToReportedDay(Fields choice) {
    Slot slot = parseSlot(choice);
    int dayIndex = slot.getDayKeys().indexOf(String.valueOf(choice.findText("key")));
    Instant start = slot.interval().start();
    return dayIndex <= 0
        ? slot
        : new Slot(
            slot.dock(),
            new Interval(
                start.truncatedTo(ChronoUnit.DAYS).plus(Duration.ofDays(dayIndex)),
                slot.interval().end()));
  }

  private ModelResult bookChosenSlot(Fields arguments, List<?> docks, Interval window, Slot slot) {
    String partition = arguments.getText("partition");
    if (!docks.contains(slot.dock())) {
      return createRejection("unknown_dock", partition, DOCK_LIST_KEY, "dock", slot.dock());
    }
    ModelResult conflict = findConflict(arguments, slot);
    if (conflict != null) {
      return conflict;
    }
    Instant start = slot.interval().start();
    Instant end = start.plus(Duration.ofMinutes(arguments.getInteger("minutes")));
    return start.isBefore(window.start()) || end.isAfter(window.end())
        ? createRejection("no_free_slot", partition, DOCK_PREFIX, "dock_count", (long) docks.size())
        : grantSlot(arguments, null, new Slot(slot.dock(), new Interval(start, end)), true);
  }

  ModelResult rescheduleBooking(Fields arguments) {
    Slot current = findBookedSlot(arguments);
    return current == null ? rejectUnknown(arguments) : grantFirstFreeSlot(arguments, current);
  }

  ModelResult cancelBooking(Fields arguments) {
    Slot current = findBookedSlot(arguments);
    if (current == null) {
      return rejectUnknown(arguments);
    }
    String partition = arguments.getText("partition");
    ModelResult rejection = holders.findRejection(partition, getBookingKey(arguments));
    if (rejection != null) {
      return rejection;
    }
    freeSlot(arguments, current);
    state.setHolderSite(partition, getBookingKey(arguments), null);
    return ModelResult.createApplied(current.toValue());
  }

  private ModelResult grantFirstFreeSlot(Fields arguments, @Nullable Slot current) {
    String unknownDock = findUnknownDock(arguments);
    if (unknownDock != null) {
      return createRejection(
          "unknown_dock", arguments.getText("partition"), DOCK_LIST_KEY, "dock", unknownDock);
    }
    Slot requested = parseSlot(arguments);
    ModelResult conflict = findConflict(arguments, requested);
    if (conflict == null) {
      return grantSlot(arguments, current, requested, true);
    }
    for (Fields alternative : arguments.getObjects("alternatives")) {
      Slot slot = parseSlot(alternative);
      if (findConflict(arguments, slot) == null) {
        return grantSlot(arguments, current, slot, false);
      }
    }
    return conflict;
  }

  private @Nullable String findUnknownDock(Fields arguments) {
    Map<String, Object> list = state.getValue(arguments.getText("partition"), DOCK_LIST_KEY);
    if (list == null) {
      return null;
    }
    return Stream.concat(Stream.of(arguments), arguments.getObjects("alternatives").stream())
        .map(slot -> slot.getText("dock"))
        .filter(dock -> !new Fields(list).getList("docks").contains(dock))
        .findFirst()
        .orElse(null);
  }

  private @Nullable ModelResult findConflict(Fields arguments, Slot slot) {
    String partition = arguments.getText("partition");
    for (String dayKey : slot.getDayKeys()) {
      for (Fields booking : getBookings(partition, dayKey)) {
        String holder = booking.getText("booking_id");
        if (!holder.equals(arguments.getText("booking_id"))
            && parseInterval(booking).overlapsInterval(slot.interval())) {
          return createRejection(
              "dock_unavailable",
              partition,
              dayKey,
              "dock",
              slot.dock(),
              "holder",
              holder,
              "start",
              booking.getText("start"),
              "end",
              booking.getText("end"),
              "site",
              holders.getWinningSite(partition, "booking/" + holder));
        }
      }
    }
    return null;
  }

  private ModelResult grantSlot(
      Fields arguments, @Nullable Slot current, Slot slot, boolean isAsRequested) {
    String partition = arguments.getText("partition");
    Map<String, Object> booking =
        new HashMap<>(
            Objects.requireNonNullElse(
                state.getValue(partition, getBookingKey(arguments)), Map.of()));
    if (current == null) {
      holders.addHolding(arguments, getBookingKey(arguments));
    } else {
      ModelResult rejection = holders.findRejection(partition, getBookingKey(arguments));
      if (rejection != null) {
        return rejection;
      }
      freeSlot(arguments, current);
    }
    Map<String, Object> value = slot.toValue();
    Map<String, Object> entry = new HashMap<>(value);
    entry.remove("dock");
    entry.put("booking_id", arguments.getText("booking_id"));
    for (String dayKey : slot.getDayKeys()) {
      List<Fields> bookings = getBookings(partition, dayKey);
      bookings.add(new Fields(Map.copyOf(entry)));
      putBookings(partition, dayKey, bookings);
    }
    booking.putAll(value);
    state.putValue(partition, getBookingKey(arguments), booking);
    return ModelResult.createGranted(isAsRequested, value);
  }

  private void freeSlot(Fields arguments, Slot slot) {
    String partition = arguments.getText("partition");
    String bookingId = arguments.getText("booking_id");
    for (String dayKey : slot.getDayKeys()) {
      List<Fields> bookings = getBookings(partition, dayKey);
      bookings.removeIf(booking -> booking.getText("booking_id").equals(bookingId));
      putBookings(partition, dayKey, bookings);
    }
    state.putValue(partition, getBookingKey(arguments), null);
  }

  private List<Fields> getBookings(String partition, String dayKey) {
    Map<String, Object> day = state.getValue(partition, dayKey);
    return new ArrayList<>(day == null ? List.of() : new Fields(day).getObjects("bookings"));
  }

  private void putBookings(String partition, String dayKey, List<Fields> bookings) {
    state.putValue(
        partition,
        dayKey,
        bookings.isEmpty()
            ? null
            : Map.of("bookings", bookings.stream().map(Fields::map).toList()));
  }

  private @Nullable Slot findBookedSlot(Fields arguments) {
    Map<String, Object> value =
        state.getValue(arguments.getText("partition"), getBookingKey(arguments));
    return value == null ? null : parseSlot(new Fields(value));
  }

  private Slot parseSlot(Fields fields) {
    return new Slot(fields.getText("dock"), parseInterval(fields));
  }

  private Interval parseInterval(Fields fields) {
    return new Interval(parseTime(fields.getText("start")), parseTime(fields.getText("end")));
  }

  private Instant parseTime(String text) {
    if (timesByText.size() >= MAX_CACHED_TIMES) {
      timesByText.clear();
    }
    return timesByText.computeIfAbsent(text, _ -> OffsetDateTime.parse(text).toInstant());
  }

  private static String getBookingKey(Fields arguments) {
    return "booking/" + arguments.getText("booking_id");
  }

  private static ModelResult rejectUnknown(Fields arguments) {
    return createRejection(
        "unknown_booking", arguments.getText("partition"), getBookingKey(arguments));
  }
}
