package io.oxbow.engine.value;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.util.Arrays;

/** RFC 3339 timestamps as UTF-8 bytes. Instants are nanoseconds since the epoch, never negative. */
public final class Timestamps {
  public static final long INVALID = -1;
  public static final long NANOS_PER_DAY = 86_400_000_000_000L;
  public static final String DESCRIPTION =
      "an RFC 3339 timestamp from 1970 to 2261 with at most nanosecond precision";

  private static final long NANOS_PER_SECOND = 1_000_000_000L;
  private static final long END_SECONDS = LocalDate.of(2262, 1, 1).toEpochDay() * 86_400;
  private static final int SECONDS_END = "2027-03-01T08:00:00".length();

  private Timestamps() {}

  /** Returns the instant in {@code text[start, end)}, or {@link #INVALID}. */
  public static long parseNanos(byte[] text, int start, int end) {
    if (end - start <= SECONDS_END) {
      return INVALID;
    }
    int position = start + SECONDS_END;
    long nanos = 0;
    if (text[position] == '.') {
      int fractionStart = ++position;
      for (long weight = NANOS_PER_SECOND / 10;
          position < end && isDigit(text[position]);
          weight /= 10) {
        int digit = text[position++] - '0';
        if (weight == 0 && digit != 0) {
          return INVALID;
        }
        nanos += digit * weight;
      }
      if (position == fractionStart) {
        return INVALID;
      }
    }
    long seconds = applyOffset(parseLocalSeconds(text, start), text, position, end);
    return seconds < 0 || seconds >= END_SECONDS ? INVALID : seconds * NANOS_PER_SECOND + nanos;
  }

  /** Returns whether a valid timestamp is in whole seconds and as {@link #format} writes it. */
  public static boolean isNormalized(byte[] text, int start) {
    return text[start + 10] == 'T' && text[start + SECONDS_END] == 'Z';
  }

  /**
   * Compares the whole seconds of two valid timestamps in {@code text}, without parsing them.
   * Returns 0 if those are equal, or if the offsets or the separators are spelled differently.
   */
  public static int compareSeconds(
      byte[] text, int leftStart, int leftEnd, int rightStart, int rightEnd) {
    if (Math.min(leftEnd - leftStart, rightEnd - rightStart) <= SECONDS_END
        || text[leftStart + 10] != text[rightStart + 10]) {
      return 0;
    }
    int offsetLength = isDigit(text[leftEnd - 1]) ? "+00:00".length() : 1;
    return Arrays.equals(
            text, leftEnd - offsetLength, leftEnd, text, rightEnd - offsetLength, rightEnd)
        ? Arrays.compare(
            text, leftStart, leftStart + SECONDS_END, text, rightStart, rightStart + SECONDS_END)
        : 0;
  }

  /** Formats in UTC, with 0, 3, 6 or 9 fraction digits. */
  public static byte[] format(long nanos) {
    return Instant.ofEpochSecond(0, nanos).toString().getBytes(StandardCharsets.US_ASCII);
  }

  /** Formats as {@code YYYY-MM-DD}. */
  public static byte[] formatDay(long epochDay) {
    LocalDate date = LocalDate.ofEpochDay(epochDay);
    int digits = date.getYear() * 10_000 + date.getMonthValue() * 100 + date.getDayOfMonth();
    byte[] text = new byte[10];
    for (int index = text.length - 1; index >= 0; index--) {
      if (index == 4 || index == 7) {
        text[index] = '-';
      } else {
        text[index] = (byte) ('0' + digits % 10);
        digits /= 10;
      }
    }
    return text;
  }

  /** Returns a number below any offset's reach if the date or the time of day is invalid. */
  private static long parseLocalSeconds(byte[] text, int start) {
    int century = parseTwoDigits(text, start, 22);
    int yearOfCentury = parseTwoDigits(text, start + 2, 99);
    int month = parseTwoDigits(text, start + 5, 12);
    int day = parseTwoDigits(text, start + 8, 31);
    int hour = parseTwoDigits(text, start + 11, 23);
    int minute = parseTwoDigits(text, start + 14, 59);
    int second = parseTwoDigits(text, start + 17, 59);
    int year = century * 100 + yearOfCentury;
    boolean isValid =
        (century | yearOfCentury | (month - 1) | (day - 1) | hour | minute | second) >= 0
            && text[start + 4] == '-'
            && text[start + 7] == '-'
            && (text[start + 10] == 'T' || text[start + 10] == 't')
            && text[start + 13] == ':'
            && text[start + 16] == ':'
            && (day <= 28 || day <= Month.of(month).length(Year.isLeap(year)));
    return isValid
        ? LocalDate.of(year, month, day).toEpochDay() * 86_400
            + hour * 3600L
            + minute * 60L
            + second
        : Integer.MIN_VALUE;
  }

  private static long applyOffset(long localSeconds, byte[] text, int start, int end) {
    if (end - start == 1 && (text[start] == 'Z' || text[start] == 'z')) {
      return localSeconds;
    }
    if (end - start != 6 || (text[start] != '+' && text[start] != '-') || text[start + 3] != ':') {
      return INVALID;
    }
    int hours = parseTwoDigits(text, start + 1, 23);
    int minutes = parseTwoDigits(text, start + 4, 59);
    long offsetSeconds = hours * 3600L + minutes * 60L;
    return (hours | minutes) < 0
        ? INVALID
        : localSeconds + (text[start] == '+' ? -offsetSeconds : offsetSeconds);
  }

  /** Returns -1 unless both bytes are digits and their number is at most {@code max}. */
  private static int parseTwoDigits(byte[] text, int start, int max) {
    int number = (text[start] - '0') * 10 + text[start + 1] - '0';
    return isDigit(text[start]) && isDigit(text[start + 1]) && number <= max ? number : -1;
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }
}
