package io.oxbow.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.engine.value.Values;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a node accepts, its readers read and can send again. */
final class RequestJsonTest {
  private static final List<String> NAME_PARTS =
      List.of("x", "é", "\0", "\"", "\\", "\uFFFF", "\uD83D\uDE9A", "__proto__", " ", "\u2028");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void storedValueSurvivesTheRoundTripThroughAClient(int seed) throws IOException {
    Random random = new Random(seed);
    Map<String, Object> record = new HashMap<>();
    for (int index = 0; index < 20_000; index++) {
      record.put(
          "location/DC%d-A%02d-B%02d-L%02d"
              .formatted(seed, index / 500, index / 10 % 50, index % 10),
          index);
    }
    for (int length : List.of(1, 100, 9_000, 60_000)) {
      StringBuilder name = new StringBuilder();
      random.ints(length, 0, NAME_PARTS.size()).mapToObj(NAME_PARTS::get).forEach(name::append);
      record.put(name.toString(), name.toString());
    }
    byte[] stored = Values.fromJava(record);

    JsonNode atClient = ApiJson.MAPPER.readTree(Values.toJson(stored).getBytes(UTF_8));
    byte[] request = ApiJson.MAPPER.writeValueAsBytes(atClient);

    assertThat(RequestJson.readObject(request, request.length, Values::readJson)).isEqualTo(stored);
    assertThat(Values.fromJson(atClient.toString())).isEqualTo(stored);
  }

  @Test
  void malformedUtf8IsRefused() {
    byte[] request = {'{', '"', (byte) 0xe9, '"', ':', '1', '}'};

    assertThatThrownBy(() -> RequestJson.readObject(request, request.length, Values::readJson))
        .isInstanceOf(ProblemException.class)
        .hasMessageContaining("malformed JSON");
  }
}
