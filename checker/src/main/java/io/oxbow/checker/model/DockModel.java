package io.oxbow.checker.model;

import static io.oxbow.checker.model.Fields.createRejection;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The dock procedures. */
final class DockModel {
  static final String DOCK_PREFIX = "dock/";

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

  /** Parsing a time costs more than a whole write of another kind. */
  private final Map<String, Instant> timesByText = new HashMap<>();

  DockModel(ModelState state) {
    this.state = state;
  }

  static boolean hasOverlap(Fields day) {
    DockModel parser = new DockModel(new ModelState());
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

  ModelResult bookDock(Fields arguments) {
    String partition = arguments.getText("partition");
    String key = getBookingKey(arguments);
    return state.getValue(partition, key) != null
        ? createRejection("already_exists", partition, key)
        : grantFirstFreeSlot(arguments, null);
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
    freeSlot(arguments, current);
    return ModelResult.createApplied(current.toValue());
  }

  private ModelResult grantFirstFreeSlot(Fields arguments, @Nullable Slot current) {
    Slot requested = parseSlot(arguments);
    ModelResult conflict = findConflict(arguments, requested);
    if (conflict == null) {
      return ModelResult.createApplied(grantSlot(arguments, current, requested));
    }
    for (Fields alternative : arguments.getObjects("alternatives")) {
      Slot slot = parseSlot(alternative);
      if (findConflict(arguments, slot) == null) {
        return ModelResult.createGranted(false, grantSlot(arguments, current, slot));
      }
    }
    return conflict;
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
              booking.getText("end"));
        }
      }
    }
    return null;
  }

  private Map<String, Object> grantSlot(Fields arguments, @Nullable Slot current, Slot slot) {
    if (current != null) {
      freeSlot(arguments, current);
    }
    String partition = arguments.getText("partition");
    Map<String, Object> value = slot.toValue();
    Map<String, Object> entry = new HashMap<>(value);
    entry.remove("dock");
    entry.put("booking_id", arguments.getText("booking_id"));
    for (String dayKey : slot.getDayKeys()) {
      List<Fields> bookings = getBookings(partition, dayKey);
      bookings.add(new Fields(Map.copyOf(entry)));
      putBookings(partition, dayKey, bookings);
    }
    state.putValue(partition, getBookingKey(arguments), value);
    return value;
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
