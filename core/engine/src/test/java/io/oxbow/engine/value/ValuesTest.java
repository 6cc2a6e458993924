package io.oxbow.engine.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValuesTest {
  @Test
  void jsonRoundTripsInCanonicalOrder() {
    String canonical =
        "{\"\":[null,true,false,0,111,112,-1,9223372036854775807,-9223372036854775808,1.50,1e400],"
            + "\"aa\":\""
            + "é".repeat(64)
            + "\",\"b\":{},\"\uffff\":\"\\u0000\",\"😀\":[]}";
    byte[] value = Values.fromJson(canonical);
    Values.validate(value);
    assertThat(Values.toJson(value)).isEqualTo(canonical);
    assertThat(Values.fromJson("{\"b\":1, \"a\":-0}"))
        .isEqualTo(Values.fromJson("{\"\\u0061\":0,\"b\":1}"));
  }

  /** An execution that decodes a value and encodes it again must not fail on any valid one. */
  @Test
  void everyDecimalSurvivesDecodingAndEncoding() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      String exponent =
          List.of("", "e5", "e-7", "e999999999", "e-999999999").get(random.nextInt(5));
      int digitCount = random.nextBoolean() ? 2 : 98 - exponent.length();
      StringBuilder text = new StringBuilder("1");
      random.ints(digitCount - 1, 0, 10).forEach(text::append);
      if (exponent.isEmpty() || random.nextBoolean()) {
        text.insert(random.nextInt(1, digitCount), '.');
      } else {
        text.append('7');
      }
      Object number = Values.toJava(Values.fromJson("-" + text + exponent));

      assertThat(Values.toJava(Values.fromJava(number))).isEqualTo(number);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{\"a\":1,\"a\":1}",
        "\"\\ud800\"",
        "\"\\udc00\\ud800\"",
        "{\"\\ud800x\":1}",
        "9223372036854775808",
        "1e9999999999",
        "[1",
        "1 2",
        "NaN"
      })
  void badJsonIsRefused(String json) {
    assertThatThrownBy(() -> Values.fromJson(json)).isInstanceOf(MalformedDataException.class);
  }

  @Test
  void depthAndSizeAreLimited() {
    Values.validate(Values.fromJson("[".repeat(64) + "]".repeat(64)));
    assertThatThrownBy(() -> Values.fromJson("[".repeat(65) + "]".repeat(65)))
        .hasMessageContaining("deeper");
    String half = "x".repeat(Values.MAX_BYTES / 2);
    assertThatThrownBy(() -> Values.fromJava(List.of(half, half))).hasMessageContaining("exceeds");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "08",
        "0000",
        "0302",
        "03818000",
        "050161",
        "82c080",
        "83eda080",
        "040131",
        "060210",
        "0680000",
        "07021010",
        "07028161",
        "0706816210816110",
        "0706816110816110"
      })
  void nonCanonicalBytesAreRefused(String hex) {
    byte[] bytes = HexFormat.of().parseHex(hex, 0, hex.length() & ~1);
    assertThatThrownBy(() -> Values.validate(bytes)).isInstanceOf(MalformedDataException.class);
  }

  @Test
  void timestampsAgreeWithJavaTime() {
    Random random = new Random(1);
    for (int count = 0; count < 20_000; count++) {
      long nanos =
          random.nextLong(9_200_000_000L) * 1_000_000_000
              + (count % 2 == 0 ? 0 : random.nextInt(1_000_000_000));
      ZoneOffset offset = ZoneOffset.ofTotalSeconds(900 * random.nextInt(-72, 73));
      String text =
          DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
              Instant.ofEpochSecond(0, nanos).atOffset(offset));
      assertThat(parseTimestamp(text)).as(text).isEqualTo(nanos);
    }
    assertThat(parseTimestamp("1970-01-01t00:00:00.1000000000000z")).isEqualTo(100_000_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-01T00:00:00",
        "2027-01-01T00:00Z",
        "2027-13-01T00:00:00Z",
        "2027-04-31T00:00:00Z",
        "2027-01-00T00:00:00Z",
        "2027-01-01T24:00:00Z",
        "2027-01-01T00:00:60Z",
        "2027-01-01T00:00:00.Z",
        "2027-01-01T00:00:00.5",
        "2027-01-01T00:00:00+0100",
        "2027-01-01T00:00:00.0000000001Z",
        "1969-12-31T23:59:59Z",
        "2262-01-01T00:00:00Z",
        "2027-01-01T00:00:00Zx"
      })
  void badTimestampIsInvalid(String text) {
    assertThat(parseTimestamp(text)).isEqualTo(Timestamps.INVALID);
  }

  private static long parseTimestamp(String text) {
    return Timestamps.parseNanos(text.getBytes(StandardCharsets.UTF_8), 0, text.length());
  }
}
