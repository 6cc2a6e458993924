package io.oxbow.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ApiJsonTest {
  @Test
  void writesOnlyTheFieldsThatAreSet() throws Exception {
    WriteBody body = WriteBody.of("s", 2, "noop", ApiJson.MAPPER.createObjectNode());

    assertThat(ApiJson.MAPPER.writeValueAsString(body))
        .isEqualTo("{\"session\":\"s\",\"sequence\":2,\"procedure\":\"noop\",\"args\":{}}");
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
