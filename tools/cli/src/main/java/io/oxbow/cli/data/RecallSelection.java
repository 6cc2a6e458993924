package io.oxbow.cli.data;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.JsonInput;
import io.oxbow.cli.TextTable;
import io.oxbow.client.FleetQuery;
import io.oxbow.client.FleetReader;
import io.oxbow.engine.builtin.RestrictionProcedures;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.value.Names;
import io.oxbow.engine.value.Values;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The options of {@code oxbow recall place} that select pallets. Exactly one is given. */
final class RecallSelection {
  private static final String PALLET_PREFIX = "pallet/";

  /** Leaves room for the name and the reason. */
  private static final int MAX_KEY_LIST_BYTES = RestrictionProcedures.MAX_ARGUMENT_BYTES - 1024;

  /** Each id takes a request, so a longer list is only sampled for mistakes. */
  private static final int MAX_CHECKED_ID_COUNT = 100;

  static final class IndexOptions {
    @Option(names = "--index", required = true, description = "An index over pallet/.")
    private String index;

    @Option(
        names = "--equals",
        required = true,
        paramLabel = "JSON",
        description = "The values of its leading fields, as a JSON list such as '[\"L42\"]'.")
    private String equalsJson;

    List<JsonNode> parseValues() {
      try {
        JsonNode values = JsonInput.MAPPER.readTree(equalsJson);
        if (values != null && values.isArray() && !values.isEmpty()) {
          return values.valueStream().toList();
        }
        throw createValuesError();
      } catch (JsonProcessingException _) {
        throw createValuesError();
      }
    }

    private static CommandException createValuesError() {
      return new CommandException("--equals must be a JSON list of values, such as '[\"L42\"]'");
    }
  }

  @Option(names = "--pallet", paramLabel = "ID", description = "A pallet's id. Can be repeated.")
  private List<String> palletIds = new ArrayList<>();

  @Option(names = "--pallets-file", paramLabel = "FILE", description = "One id a line, in UTF-8.")
  private @Nullable Path palletsFile;

  @ArgGroup(exclusive = false)
  private @Nullable IndexOptions indexOptions;

  /** Returns the selecting arguments of each call of {@code place_restriction}. */
  List<Map<String, ?>> createSelectors() {
    if (indexOptions != null) {
      return List.of(Map.of("index", indexOptions.index, "equals", indexOptions.parseValues()));
    }
    if (palletsFile != null) {
      palletIds = readIds(palletsFile);
    }
    List<Map<String, ?>> selectors = new ArrayList<>();
    List<String> keys = new ArrayList<>();
    int byteCount = MAX_KEY_LIST_BYTES;
    for (String id : palletIds) {
      if (!Names.isName(Values.fromJava(id), 0)) {
        throw new CommandException(
            "nothing was recalled: the id '%.140s' must have 1 to 128 bytes without control characters"
                .formatted(TextTable.escapeControls(id)));
      }
      int keyByteCount = Values.fromJava(PALLET_PREFIX + id).length;
      if (byteCount + keyByteCount > MAX_KEY_LIST_BYTES) {
        keys = new ArrayList<>();
        selectors.add(Map.of("keys", keys));
        byteCount = 0;
      }
      keys.add(PALLET_PREFIX + id);
      byteCount += keyByteCount;
    }
    return selectors;
  }

  private static List<String> readIds(Path file) {
    String text;
    try {
      text = Files.readString(file, StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new CommandException("cannot read " + file + " as UTF-8: " + e);
    }
    // A spreadsheet's export starts with a byte order mark.
    List<String> ids =
        text.replaceFirst("^\uFEFF", "")
            .lines()
            .map(String::strip)
            .filter(id -> !id.isEmpty())
            .distinct()
            .toList();
    if (ids.isEmpty()) {
      throw new CommandException(file + " has no pallet id");
    }
    return ids;
  }

  /** Says which committed pallets are selected now, so that a mistyped value shows. */
  String describeMatches(FleetReader reader, RecallProgress recall) {
    if (indexOptions != null) {
      IndexRecord index = recall.findIndex(indexOptions.index);
      if (index == null) {
        return "The pallets are not counted, because that commit node runs an earlier release.";
      }
      RecallMatches matches =
          new RecallMatches(
              index,
              (List<?>)
                  Objects.requireNonNull(Values.toJava(Values.fromJson(indexOptions.equalsJson))),
              recall.listSelectionIds());
      RecallMatches.KEY_PREFIXES.forEach(
          prefix ->
              reader
                  .readRecords(FleetQuery.ofPrefix(prefix).withLatestView())
                  .forEach(matches::addRecord));
      return matches.formatText();
    }
    List<String> checkedIds = palletIds.stream().limit(MAX_CHECKED_ID_COUNT).toList();
    List<String> missingIds =
        checkedIds.stream()
            .filter(id -> reader.readRecords(FleetQuery.ofKey(PALLET_PREFIX + id)).count() == 0)
            .toList();
    String subject = checkedIds.size() < palletIds.size() ? "the first " : "the ";
    return missingIds.isEmpty()
        ? "Found %s%d pallets.".formatted(subject, checkedIds.size())
        : "Warning: of %s%d ids, these are in no partition now, so they are in transit or mistyped: %s"
            .formatted(subject, checkedIds.size(), String.join(", ", missingIds));
  }
}
