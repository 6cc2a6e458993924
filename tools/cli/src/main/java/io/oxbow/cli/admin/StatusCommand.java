package io.oxbow.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code oxbow admin status}. */
@Command(name = "status", description = "Prints the full status of one node.")
final class StatusCommand implements Runnable {
  @Mixin private Connection connection;
  @Mixin private Output output;

  @Override
  public void run() {
    JsonNode status = ApiJson.MAPPER.valueToTree(connection.createClient().getStatus());
    output.printResult(status.toPrettyString(), status);
  }
}
