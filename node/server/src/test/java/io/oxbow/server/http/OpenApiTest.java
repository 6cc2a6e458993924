package io.oxbow.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class OpenApiTest {
  private final JsonNode document;

  OpenApiTest() throws IOException {
    document = ApiJson.MAPPER.readTree(Route.class.getResourceAsStream("openapi.json"));
  }

  @Test
  void describesExactlyTheRoutesWithTheirRolesAndQueryParameters() {
    Map<String, String> served = new TreeMap<>();
    for (Route route : Route.values()) {
      TreeSet<String> parameters = new TreeSet<>(route.queryParameters);
      if (route.template.startsWith("/v1/")) {
        parameters.add(QueryParameters.DROP_READ_GUARANTEES);
      }
      String role = route.requiredRole == null ? "" : toLowerCase(route.requiredRole.name());
      served.put(toLowerCase(route.method) + " " + route.template, role + parameters);
    }

    Map<String, String> described = new TreeMap<>();
    for (Map.Entry<String, JsonNode> path : document.get("paths").properties()) {
      for (Map.Entry<String, JsonNode> operation : path.getValue().properties()) {
        String role = operation.getValue().path("x-required-role").asText();
        described.put(
            operation.getKey() + " " + path.getKey(),
            role + listQueryParameters(operation.getValue()));
      }
    }

    assertThat(described).isEqualTo(served);
  }

  @Test
  void listsEveryWriteFieldAndErrorCode() {
    List<String> fields = new ArrayList<>();
    document.at("/components/schemas/Write/properties").fieldNames().forEachRemaining(fields::add);

    assertThat(fields)
        .isEqualTo(
            Arrays.stream(WriteParser.Field.values())
                .map(field -> toLowerCase(field.name()))
                .toList());
    assertThat(document.at("/components/schemas/Problem/properties/code/enum"))
        .map(JsonNode::asText)
        .isEqualTo(Arrays.stream(ErrorCode.values()).map(ErrorCode::getCode).toList());
  }

  @Test
  void resolvesEveryReference() {
    assertThat(document.findValuesAsText("$ref"))
        .isNotEmpty()
        .allMatch(reference -> document.at(reference.substring(1)).isObject());
  }

  private Set<String> listQueryParameters(JsonNode operation) {
    TreeSet<String> names = new TreeSet<>();
    for (JsonNode entry : operation.path("parameters")) {
      JsonNode parameter =
          entry.has("$ref") ? document.at(entry.get("$ref").asText().substring(1)) : entry;
      if (parameter.get("in").asText().equals("query")) {
        names.add(parameter.get("name").asText());
      }
    }
    return names;
  }

  private static String toLowerCase(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
