package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.View;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow import}. */
@Command(
    name = "import",
    description = "Loads records or calls from CSV or JSON Lines. Run it again to resume.",
    footer =
        "%nExample: oxbow import stock.csv --partition region-01 --key 'stock/{sku}'"
            + " --type available=integer")
public final class ImportCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "A .csv, .tsv or .jsonl file.")
  private Path file;

  @Option(
      names = "--partition",
      paramLabel = "TEMPLATE",
      description = "A name, or a template. Default: {partition}.")
  private String partition = "{partition}";

  @Option(
      names = "--key",
      paramLabel = "TEMPLATE",
      description = "Such as stock/{sku}. Default: the fields key and value, as exported.")
  private @Nullable String key;

  @Option(
      names = "--procedure",
      paramLabel = "NAME",
      description = "Calls it for each row, with the fields as its arguments.")
  private @Nullable String procedure;

  @Option(
      names = "--locale",
      paramLabel = "TAG",
      description = "How a CSV file spells numbers, such as en-US or de-DE.")
  private @Nullable String localeTag;

  @Option(
      names = "--overwrite",
      description = "Restores an export's values, also in records that have changed since.")
  private boolean overwrite;

  @Option(
      names = "--allow-unknown-partition",
      description = "Loads records into a partition that no site holds or may write.")
  private boolean allowsUnknownPartition;

  @Option(
      names = "--type",
      split = ",",
      paramLabel = "COLUMN=TYPE",
      description = "text (default), integer, optional_integer, decimal, boolean, json or skip.")
  private Map<String, ColumnType> types = new TreeMap<>();

  @Option(names = "--format", paramLabel = "F", description = "csv or jsonl. Default: by name.")
  private @Nullable FileFormat format;

  @Option(names = "--encoding", paramLabel = "E", description = "Default: UTF-8, or a CSV's BOM.")
  private Charset encoding = UTF_8;

  @Option(
      names = "--run",
      paramLabel = "NAME",
      description = "A new name loads a file again that was already imported.")
  private String runName = "";

  @Option(names = "--dry-run", description = "Checks the file and prints its records; sends none.")
  private boolean dryRun;

  @Mixin private Connection connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, NoSuchAlgorithmException {
    checkOptions();
    try {
      return procedure == null ? importRecords() : importCalls(procedure);
    } catch (InputException e) {
      throw new CommandException(file + " " + TextTable.escapeControls(e.getMessage() + ""), e);
    }
  }

  private void checkOptions() {
    if (!Files.isRegularFile(file)) {
      throw new CommandException(
          file + (Files.exists(file) ? " is not a regular file" : " does not exist"));
    }
    if (procedure != null && (key != null || overwrite)) {
      throw new CommandException("--procedure excludes --key and --overwrite");
    }
    if ((!types.isEmpty() || localeTag != null)
        && (getFormat() == FileFormat.JSONL || (key == null && procedure == null))) {
      throw new CommandException(
          "--type and --locale apply only to a CSV file with --key or --procedure");
    }
  }

  private int importRecords() throws IOException, NoSuchAlgorithmException {
    ImportLayout layout =
        new ImportLayout(
            new KeyTemplate(partition), key == null ? null : new KeyTemplate(key), types, Set.of());
    if (layout.hasCalls()) {
      throw new CommandException("--key " + key + " names no field, as stock/{sku} does");
    }
    if (dryRun) {
      RecordSource source = createSource(layout);
      return printRows(source, InputCheck.checkRecords(source, (_, _) -> {}));
    }
    OxbowClient client = connection.createClient();
    return importRows(
        layout,
        new RecordImportPlan(
            new CallValidator(client),
            client.getStatus().clusterId(),
            overwrite,
            allowsUnknownPartition));
  }

  private int importCalls(String name) throws IOException, NoSuchAlgorithmException {
    CallImportPlan plan = new CallImportPlan(new CallValidator(connection.createClient()), name);
    ImportLayout layout = plan.createLayout(new KeyTemplate(partition), types);
    RecordSource source = createSource(layout);
    return dryRun
        ? printRows(source, plan.createChunks(source, _ -> {}))
        : importRows(layout, plan);
  }

  private FileFormat getFormat() {
    return format == null ? FileFormat.fromFileName(file) : format;
  }

  private RecordSource createSource(ImportLayout layout) {
    Locale locale = localeTag == null ? null : Locale.forLanguageTag(localeTag.replace('_', '-'));
    if (locale != null
        && (locale.getLanguage().isEmpty()
            || Locale.availableLocales().noneMatch(locale::equals))) {
      throw new CommandException(
          "--locale " + localeTag + " is not a locale such as en-US or de-DE");
    }
    return switch (getFormat()) {
      case CSV -> new CsvSource(new TextFile(file, encoding), layout, locale);
      case JSONL -> new JsonLinesSource(new TextFile(file, encoding), layout);
    };
  }

  private int printRows(RecordSource source, long rowCount) throws IOException {
    source.readRecords(
        record ->
            output
                .getWriter()
                .append(record.partition() + "/" + record.key() + "  ")
                .append(new String(record.value(), UTF_8) + "\n"));
    output.printResult(
        rowCount + " records are valid.", new ImportReport.Summary(rowCount, 0, 0, 0, 0));
    return ExitCode.OK;
  }

  private int importRows(ImportLayout layout, ImportPlan plan)
      throws IOException, NoSuchAlgorithmException {
    ProgressMeter meter = new ProgressMeter(output);
    RecordSource source = createSource(layout);
    RecordSource meteredSource =
        consumer ->
            source.readRecords(
                record -> {
                  consumer.accept(record);
                  if (record.lineNumber() % 100_000 == 0) {
                    meter.reportProgress("Checked %,d lines", record.lineNumber());
                  }
                });
    try (ChunkSpool spool = new ChunkSpool()) {
      ImportReport report =
          new ImportReport(output, meter, plan.createChunks(meteredSource, spool::addChunk));
      String importId = spool.finishWriting(ImportUpload.createSalt(plan, runName));
      OxbowClient client = connection.createClient();
      if (ImportUpload.countSentWrites(client, importId) == 0) {
        boolean hasJsonInput =
            getFormat() == FileFormat.JSONL
                || layout.key() == null
                || types.containsValue(ColumnType.JSON);
        EarlierImports.checkNoneBegun(
            client, createSource(layout.toLegacy()), hasJsonInput, plan, runName);
        if (spool.hasDependentChunk()) {
          moveBookings(client, plan, spool, importId, report);
        }
      }
      ImportUpload.uploadChunks(this::createUploadOptions, plan, spool, importId, report);
      report.printSummary();
      return report.hasRejections() ? ExitCode.SOFTWARE : ExitCode.OK;
    }
  }

  /** Runs only before an import's first chunk, so that a repeated import moves nothing again. */
  private void moveBookings(
      OxbowClient client, ImportPlan plan, ChunkSpool spool, String importId, ImportReport report)
      throws IOException, NoSuchAlgorithmException {
    try (ChunkSpool moves = new ChunkSpool()) {
      new BookingMoves(
              (partitionName, prefix) -> client.scanRecords(partitionName, prefix, View.TENTATIVE),
              allowsUnknownPartition)
          .createChunks(spool, moves::addChunk);
      if (!moves.isEmpty()) {
        ImportUpload.uploadChunks(
            this::createUploadOptions, plan, moves, moves.finishWriting(importId), report);
      }
    }
  }

  private ClientOptions createUploadOptions() {
    return connection.createOptions().setFailoverTimeout(Duration.ofSeconds(10));
  }
}
