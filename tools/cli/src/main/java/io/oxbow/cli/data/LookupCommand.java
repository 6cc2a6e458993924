package io.oxbow.cli.data;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.JsonInput;
import io.oxbow.cli.Output;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow lookup}. */
@Command(name = "lookup", description = "Lists one page of the records that an index selects.")
public final class LookupCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "PARTITION", description = "Such as region-01.")
  private String partition;

  @Parameters(index = "1", paramLabel = "INDEX", description = "The index's name.")
  private String index;

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "EQUALS",
      description = "The values of the leading fields, as a JSON list such as '[\"A-01\"]'.")
  private String equalsJson = "[]";

  @Option(names = "--after", paramLabel = "NEXT", description = "Continues after an earlier page.")
  private @Nullable String after;

  @Mixin private PageOptions pageOptions;
  @Mixin private Connection connection;
  @Mixin private Output output;

  @Override
  public void run() {
    List<JsonNode> values = parseValues();
    ScanCommand.printPage(
        output,
        connection
            .createClient()
            .lookUpPage(partition, index, values, after, pageOptions.limit, pageOptions.view));
  }

  private List<JsonNode> parseValues() {
    JsonNode list;
    try {
      list = JsonInput.MAPPER.readTree(equalsJson);
    } catch (JsonProcessingException e) {
      list = null;
    }
    if (list == null || !list.isArray()) {
      throw new CommandException("EQUALS must be a JSON list, such as '[\"A-01\"]'");
    }
    return list.valueStream().toList();
  }
}
