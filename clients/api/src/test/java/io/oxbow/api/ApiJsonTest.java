package io.oxbow.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.junit.jupiter.api.Test;

final class ApiJsonTest {
  @Test
  void writesOnlyTheFieldsThatAreSet() throws Exception {
    WriteBody body = WriteBody.of("s", 2, "noop", ApiJson.MAPPER.createObjectNode());

    assertThat(ApiJson.MAPPER.writeValueAsString(body))
        .isEqualTo("{\"session\":\"s\",\"sequence\":2,\"procedure\":\"noop\",\"args\":{}}");
  }

  @Test
  void readsSimilarKeysAndLongNamesAsFields() throws Exception {
    ObjectNode record = ApiJson.MAPPER.createObjectNode().put("\uD83D\uDE9A".repeat(60_000), 1);
    for (int index = 0; index < 50_000; index++) {
      record.put(
          String.format(
              "location/DC1-A%02d-B%02d-L%02d-P%02d",
              index / 2500, index / 50 % 50, index / 5 % 10, index % 5),
          index);
    }

    assertThat(ApiJson.MAPPER.readTree(ApiJson.MAPPER.writeValueAsBytes(record))).isEqualTo(record);
  }

  @Test
  void ignoresFieldsThatANewerServerAdds() throws Exception {
    String known =
        "{\"session\":\"s\",\"sequence\":1,\"status\":\"tentative\","
            + "\"durability\":\"single_disk\",\"outcome\":\"applied\"";

    WriteReply reply = ApiJson.MAPPER.readValue(known + ",\"added\":1}", WriteReply.class);

    assertThat(ApiJson.MAPPER.writeValueAsString(reply)).isEqualTo(known + "}");
  }

  @Test
  void changedVerdictKeepsItsPredictionAloneAndInABatch() throws Exception {
    String json =
        """
        {"session":"s","sequence":1,"status":"committed","csn":9,"outcome":"merged",
         "result":{"quantity":2},"changed":true,
         "predicted":{"outcome":"applied","result":{"quantity":5}}}
        """;

    WriteReply verdict = ApiJson.MAPPER.readValue(json, WriteReply.class);
    BatchReply batch = ApiJson.MAPPER.readValue("{\"results\":[" + json + "]}", BatchReply.class);

    assertThat(verdict.changed()).isTrue();
    assertThat(verdict.predicted().result().path("quantity").asInt()).isEqualTo(5);
    assertThat(batch.results().get(0).write()).isEqualTo(verdict);
    assertThat(ApiJson.MAPPER.readTree(ApiJson.MAPPER.writeValueAsString(verdict)))
        .isEqualTo(ApiJson.MAPPER.readTree(json));
    assertThat(ApiJson.MAPPER.writeValueAsString(verdict.withPredicted(null)))
        .contains("\"changed\":false")
        .doesNotContain("predicted");
  }

  @Test
  void referenceIsASequenceOrAnId() throws Exception {
    String json =
        """
      {"session":"b","sequence":9,"procedure":"p","args":{},
       "requires":[8,{"session":"a","sequence":2}],
       "previous":{"session":"a","sequence":7},"skip":[8]}
      """;

    WriteBody body = ApiJson.MAPPER.readValue(json, WriteBody.class);

    assertThat(body.dependencies())
        .containsExactly(new WriteReference(null, 8), new WriteReference("a", 2));
    assertThat(ApiJson.MAPPER.readTree(ApiJson.MAPPER.writeValueAsString(body)))
        .isEqualTo(ApiJson.MAPPER.readTree(json));
  }
}
