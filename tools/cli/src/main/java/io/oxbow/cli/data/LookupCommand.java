package io.oxbow.cli.data;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.Protocol;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.JsonInput;
import io.oxbow.cli.Output;
import io.oxbow.client.FleetQuery;
import io.oxbow.client.IndexRange;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow lookup}. */
@Command(name = "lookup", description = "Lists one page of the records that an index selects.")
public final class LookupCommand implements Runnable {
  @Parameters(
      index = "0",
      paramLabel = "PARTITION",
      description = "Such as region-01, or * for all.")
  private String partition;

  @Parameters(index = "1", paramLabel = "INDEX", description = "The index's name.")
  private String index;

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "EQUALS",
      description = "The values of the leading fields, as a JSON list such as '[\"A-01\"]'.")
  private String equalsJson = "[]";

  @Option(names = "--from", paramLabel = "JSON", description = "The next field's lowest value.")
  private @Nullable String fromJson;

  @Option(names = "--to", paramLabel = "JSON", description = "The next field's exclusive end.")
  private @Nullable String toJson;

  @Option(names = "--after", paramLabel = "NEXT", description = "Continues after an earlier page.")
  private @Nullable String after;

  @Mixin private PageOptions pageOptions;
  @Mixin private Connection connection;
  @Mixin private Output output;

  @Override
  public void run() {
    JsonNode values = parseJson(equalsJson);
    if (values == null || !values.isArray()) {
      throw new CommandException("EQUALS must be a JSON list, such as '[\"A-01\"]'");
    }
    IndexRange range =
        new IndexRange(
            values.valueStream().toList(),
            parseBound("--from", fromJson),
            parseBound("--to", toJson));
    if (partition.equals(Protocol.ALL_PARTITIONS)) {
      pageOptions.printFleetPage(connection, output, FleetQuery.ofIndex(index, range), after);
      return;
    }
    ScanCommand.printPage(
        output,
        connection
            .createClient()
            .lookUpPage(partition, index, range, after, pageOptions.limit, pageOptions.view));
  }

  private static @Nullable JsonNode parseBound(String option, @Nullable String json) {
    JsonNode bound = json == null ? null : parseJson(json);
    if (json != null && (bound == null || !bound.isValueNode())) {
      throw new CommandException(option + " must be a JSON value, such as 5 or '\"A-01\"'");
    }
    return bound;
  }

  private static @Nullable JsonNode parseJson(String json) {
    try {
      return JsonInput.MAPPER.readTree(json);
    } catch (JsonProcessingException e) {
      return null;
    }
  }
}
