package io.oxbow.cli.data;

import io.oxbow.api.PartitionsReply;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code oxbow partitions}. */
@Command(name = "partitions", description = "Lists the partitions that the token may read.")
public final class PartitionsCommand implements Runnable {
  @Mixin private Connection connection;
  @Mixin private Output output;

  @Override
  public void run() {
    List<String> names = connection.createClient().getFleetReader().listPartitions();
    output.printResult(
        String.join("\n", names),
        new PartitionsReply(names.stream().map(PartitionsReply.Partition::new).toList()));
  }
}
