package io.oxbow.cli.bulk;

import io.oxbow.cli.CommandException;
import java.nio.file.Path;
import java.util.Locale;

/** The formats of import and export. */
enum FileFormat {
  CSV,
  JSONL;

  static FileFormat fromFileName(Path file) {
    String name = file.toString().toLowerCase(Locale.ROOT);
    return switch (name.substring(name.lastIndexOf('.') + 1)) {
      case "csv", "tsv", "txt" -> CSV;
      case "jsonl", "ndjson", "json" -> JSONL;
      case "xlsx", "xls", "ods" ->
          throw new CommandException(file + " is a workbook; save the sheet as CSV UTF-8");
      default ->
          throw new CommandException("name the format of " + file + ": --format csv or jsonl");
    };
  }
}
