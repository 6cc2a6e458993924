package io.oxbow.cli.bulk;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.oxbow.cli.JsonInput;
import io.oxbow.engine.value.Values;
import io.oxbow.fleet.load.LoadCatalog;
import io.oxbow.freight.FreightPack;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code oxbow import --bulk}. */
final class BulkOptions {
  @Option(
      names = "--bulk",
      required = true,
      description =
          "Builds a new fleet's state from FILE, a directory with a file or a directory for each partition.")
  boolean isEnabled;

  @Option(names = "--output", paramLabel = "BACKUP", description = "Default: FILE.backup.")
  @Nullable Path backupDirectory;

  @Option(
      names = "--file-key",
      paramLabel = "NAME=TEMPLATE",
      description = "The --key of the files with that name, such as stock.csv=stock/{sku}.")
  Map<String, String> keysByFileName = new TreeMap<>();

  @Option(
      names = "--register",
      paramLabel = "JSON",
      description = "A file with a procedure, a record rule or an index.")
  private List<Path> definitionFiles = new ArrayList<>();

  @Option(names = "--no-freight", description = "Leaves out the freight procedures and rules.")
  private boolean omitsFreight;

  @Option(names = "--freight-indexes", description = "Builds the indexes of reserve_oldest_pallet.")
  private boolean hasFreightIndexes;

  LoadCatalog createCatalog() throws IOException {
    LoadCatalog catalog = new LoadCatalog();
    if (hasFreightIndexes) {
      FreightPack.getIndexArgs()
          .forEach(
              index ->
                  catalog.commitCall(
                      "--freight-indexes", "register_index", Values.fromJava(index)));
    }
    if (!omitsFreight) {
      FreightPack.getRegistrationArgs()
          .forEach(
              arguments ->
                  catalog.commitCall("the freight procedures", "register_procedure", arguments));
    }
    for (Path file : definitionFiles) {
      ObjectNode definition = JsonInput.readObject(file);
      boolean isIndex = definition.has("fields");
      catalog.commitCall(
          file.toString(),
          isIndex ? "register_index" : "register_procedure",
          Values.fromJson(isIndex ? definition.toString() : "{\"definition\":" + definition + "}"));
    }
    return catalog;
  }
}
