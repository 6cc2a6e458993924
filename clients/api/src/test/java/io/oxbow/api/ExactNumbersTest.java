package io.oxbow.api;

import static io.oxbow.api.ApiJson.MAPPER;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ExactNumbersTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"20.00", "1e2", "5e0", "-0.0", "0.0000001", "12345678901234567.89", "1E400", "7"})
  void numberKeepsItsTextInTreesAndReplies(String number) throws Exception {
    String value = "{\"n\":[" + number + "]}";
    JsonNode tree = MAPPER.readTree(value);
    JsonNode converted = MAPPER.valueToTree(tree);
    BatchReply batch =
        MAPPER.readValue("{\"results\":[{\"result\":" + value + "}]}", BatchReply.class);

    assertThat(MAPPER.writeValueAsString(tree)).isEqualTo(value);
    assertThat(converted).hasToString(value);
    assertThat(batch.results().get(0).write().result()).hasToString(value);
  }

  @Test
  void wholeBigDecimalIsAnIntegerAndScaleIsKept() {
    JsonNode tree =
        MAPPER.valueToTree(
            List.of(
                new BigDecimal("510"),
                new BigDecimal("510").stripTrailingZeros(),
                new BigDecimal("20.00"),
                20.0,
                0.1f));

    assertThat(tree).hasToString("[510,510,20.00,20.0,0.1]");
  }
}
