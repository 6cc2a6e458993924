package io.oxbow.cli;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Parses option values that consist of a number and a unit. */
public final class Quantities {
  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9})?) ?([a-z/]*)");
  private static final Map<String, Long> MICROS_BY_UNIT =
      Map.of(
          "ms", 1_000L,
          "s", 1_000_000L,
          "m", 60_000_000L,
          "h", 3_600_000_000L,
          "d", 86_400_000_000L);
  private static final Map<String, Long> BITS_BY_UNIT =
      Map.of("bit", 1L, "kbit", 1_000L, "mbit", 1_000_000L, "gbit", 1_000_000_000L);

  private Quantities() {}

  public static Duration parseDuration(String text) {
    long micros =
        parseQuantity(text, MICROS_BY_UNIT, "a duration such as 250ms, 30s, 3m, 2h or 90d");
    return Duration.of(micros, ChronoUnit.MICROS);
  }

  public static long parseBitsPerSecond(String text) {
    return parseQuantity(
        text.replaceFirst("/s$", ""), BITS_BY_UNIT, "a rate such as 512kbit, 20mbit or 1gbit");
  }

  private static long parseQuantity(String text, Map<String, Long> factors, String expected) {
    if (text.equals("0")) {
      return 0;
    }
    Matcher matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
    Long factor = matcher.matches() ? factors.get(matcher.group(2)) : null;
    if (factor != null) {
      BigDecimal value = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(factor));
      if (value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) <= 0) {
        return value.longValue();
      }
    }
    throw new TypeConversionException("expected " + expected + ", but got '" + text + "'");
  }
}
