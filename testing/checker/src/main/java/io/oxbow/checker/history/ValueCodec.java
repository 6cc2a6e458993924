package io.oxbow.checker.history;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The binary form of JSON values in a history. Frequent strings take one byte. */
final class ValueCodec {
  private static final int MAX_DEPTH = 64;
  private static final int NULL = 0;
  private static final int FALSE = 1;
  private static final int TRUE = 2;
  private static final int INTEGER = 3;
  private static final int DOUBLE = 4;
  private static final int STRING = 5;
  private static final int LIST = 6;
  private static final int MAP = 7;
  private static final int FIRST_WORD = 8;

  /** Part of the file format: append only. */
  private static final String[] WORDS =
      """
      partition sku quantity min_quantity reservation_id lines to_partition pallet_id location from \
      to holder alternatives booking_id dock start end available code details key record global \
      receive_stock reserve_stock reserve_order release_stock pick_stock transfer_stock \
      create_pallet move_pallet claim_pallet release_pallet book_dock cancel_booking \
      reschedule_booking noop insufficient_stock unknown_reservation already_exists wrong_location \
      pallet_held dock_unavailable unknown_booking requested\
      """
          .split(" ", -1);

  private static final Map<String, Integer> TAGS_BY_WORD = new HashMap<>();

  static {
    for (int index = 0; index < WORDS.length; index++) {
      TAGS_BY_WORD.put(WORDS[index], FIRST_WORD + index);
    }
  }

  private ValueCodec() {}

  static void writeValue(ByteWriter output, @Nullable Object value) {
    switch (value) {
      case null -> output.writeByte(NULL);
      case String text -> {
        int tag = TAGS_BY_WORD.getOrDefault(text, STRING);
        output.writeByte(tag);
        if (tag == STRING) {
          output.writeString(text);
        }
      }
      case Long number -> {
        output.writeByte(INTEGER);
        output.writeSignedVarint(number);
      }
      case Double number -> {
        output.writeByte(DOUBLE);
        output.writeLong(Double.doubleToLongBits(number));
      }
      case Boolean flag -> output.writeByte(flag ? TRUE : FALSE);
      case List<?> list -> {
        output.writeByte(LIST);
        output.writeVarint(list.size());
        list.forEach(element -> writeValue(output, element));
      }
      case Map<?, ?> map -> {
        output.writeByte(MAP);
        writeMap(output, map);
      }
      default -> throw new IllegalArgumentException("not a JSON value: " + value.getClass());
    }
  }

  static void writeMap(ByteWriter output, Map<?, ?> map) {
    output.writeVarint(map.size());
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      writeValue(output, entry.getKey());
      writeValue(output, entry.getValue());
    }
  }

  static String readText(ByteReader input) {
    return readText(input, input.readByte());
  }

  static Map<String, Object> readMap(ByteReader input) {
    return readMap(input, 0);
  }

  private static String readText(ByteReader input, int tag) {
    if (tag == STRING) {
      return input.readString();
    }
    if (tag < FIRST_WORD || tag >= FIRST_WORD + WORDS.length) {
      throw new MalformedDataException("history has value tag " + tag + " in place of a string");
    }
    return WORDS[tag - FIRST_WORD];
  }

  private static Map<String, Object> readMap(ByteReader input, int depth) {
    Map<String, Object> map = new LinkedHashMap<>(8);
    for (int remaining = input.readLength(); remaining > 0; remaining--) {
      map.put(readText(input), readValue(input, depth + 1));
    }
    return map;
  }

  private static @Nullable Object readValue(ByteReader input, int depth) {
    if (depth > MAX_DEPTH) {
      throw new MalformedDataException("history has a value nested deeper than " + MAX_DEPTH);
    }
    int tag = input.readByte();
    return switch (tag) {
      case NULL -> null;
      case FALSE, TRUE -> tag == TRUE;
      case INTEGER -> input.readSignedVarint();
      case DOUBLE -> Double.longBitsToDouble(input.readLong());
      case MAP -> readMap(input, depth);
      case LIST -> {
        List<@Nullable Object> list = new ArrayList<>();
        for (int remaining = input.readLength(); remaining > 0; remaining--) {
          list.add(readValue(input, depth + 1));
        }
        yield list;
      }
      default -> readText(input, tag);
    };
  }
}
