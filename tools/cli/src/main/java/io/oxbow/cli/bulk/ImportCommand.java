package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import io.oxbow.engine.builtin.PutRecords;
import io.oxbow.engine.catalog.FeatureVersion;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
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
  private static final String DEFAULT_PARTITION = "{partition}";

  @Parameters(paramLabel = "FILE", description = "A .csv, .tsv or .jsonl file.")
  private Path file;

  @Option(
      names = "--partition",
      paramLabel = "TEMPLATE",
      description = "A name, or a template. Default: {partition}.")
  private String partition = DEFAULT_PARTITION;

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
      description = "Replaces existing records, also those that have changed since an export.")
  private boolean overwrite;

  @Option(
      names = "--allow-unknown-partition",
      description = "Loads records into a partition that no site holds or may write.")
  private boolean allowsUnknownPartition;

  @Option(
      names = "--allow-missing-nodes",
      description = "Makes the calls although a node has not resubmitted what a gap lost.")
  private boolean allowsMissingNodes;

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

  @ArgGroup(exclusive = false, heading = "%nBulk load:%n")
  private @Nullable BulkOptions bulk;

  @Mixin private Connection connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, NoSuchAlgorithmException {
    if (bulk != null) {
      return importDirectory(bulk);
    }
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
        && (getFormat(file) == FileFormat.JSONL || (key == null && procedure == null))) {
      throw new CommandException(
          "--type and --locale apply only to a CSV file with --key or --procedure");
    }
  }

  private int importDirectory(BulkOptions options) throws IOException {
    if (!Files.isDirectory(file)) {
      throw new CommandException("--bulk needs a directory, and " + file + " is none");
    }
    if (procedure != null
        || overwrite
        || dryRun
        || !runName.isEmpty()
        || !partition.equals(DEFAULT_PARTITION)) {
      throw new CommandException(
          "--bulk excludes --procedure, --partition, --overwrite, --run and --dry-run");
    }
    if (!connection.namesNodes() && !allowsUnknownPartition) {
      throw new CommandException(
          "--bulk needs the fleet's --topology to check the partitions' names, or --allow-unknown-partition");
    }
    new BulkImport(
            output,
            (partitionName, path) -> {
              String template =
                  options.keysByFileName.getOrDefault(path.getFileName().toString(), key);
              boolean hasTypes = template != null && getFormat(path) == FileFormat.CSV;
              return createSource(
                  path,
                  createRecordLayout(partitionName, template, hasTypes ? types : Map.of())
                      .toBulk());
            })
        .loadDirectory(
            file.toAbsolutePath().normalize(),
            options,
            types.keySet(),
            Arrays.asList(
                    key, options.keysByFileName, new TreeMap<>(types), localeTag, format, encoding)
                .toString(),
            connection.namesNodes() ? connection.getTopology() : null,
            allowsUnknownPartition);
    return ExitCode.OK;
  }

  private ImportLayout createRecordLayout(
      String partitionTemplate, @Nullable String keyTemplate, Map<String, ColumnType> columnTypes) {
    ImportLayout layout =
        new ImportLayout(
            new KeyTemplate(partitionTemplate),
            keyTemplate == null ? null : new KeyTemplate(keyTemplate),
            columnTypes,
            Set.of());
    if (layout.hasCalls()) {
      throw new CommandException("--key " + keyTemplate + " names no field, as stock/{sku} does");
    }
    return layout;
  }

  private int importRecords() throws IOException, NoSuchAlgorithmException {
    ImportLayout layout = createRecordLayout(partition, key, types);
    if (dryRun && !connection.namesNodes()) {
      RecordSource source = createSource(file, layout);
      return printRows(
          source,
          InputCheck.checkRecords(source, (_, _) -> {}),
          "well formed. Name a cluster to check them against its record rules and stored records");
    }
    OxbowClient client = connection.createClient();
    RecordImportPlan plan =
        new RecordImportPlan(
            new CallValidator(client),
            client.getStatus().clusterId(),
            overwrite,
            allowsUnknownPartition);
    try (ChunkSpool spool = new ChunkSpool();
        ChunkSpool moves = new ChunkSpool()) {
      ImportReport report = readChunks(layout, plan, spool);
      String importId = spool.finishWriting(ImportUpload.createSalt(plan, runName));
      // A resumed import was checked by its first run, and moves nothing again.
      boolean isNew = isNewImport(client, layout, plan, importId);
      if (isNew) {
        if (spool.hasDependentChunk()) {
          new BookingMoves(
                  (partitionName, prefix) ->
                      StoredRecordCache.scanRecords(client, partitionName, prefix),
                  allowsUnknownPartition)
              .createChunks(spool, moves::addChunk);
        }
        String movesId = moves.finishWriting(importId);
        try (StoredRecordCache records = new StoredRecordCache(client)) {
          ChunkCheck check = new ChunkCheck(plan, createSource(file, layout), records);
          check.checkChunks(moves);
          check.checkChunks(spool);
        }
        if (!dryRun && !moves.isEmpty()) {
          uploadChunks(client, plan.validator(), plan, moves, movesId, report);
        }
      }
      if (dryRun) {
        return printRows(
            createSource(file, layout),
            report.getRowCount(),
            isNew
                ? "valid"
                : "well formed. An earlier run began this import, so they were not checked against the stored records");
      }
      uploadChunks(client, plan.validator(), plan, spool, importId, report);
      return printSummary(report);
    }
  }

  private int importCalls(String name) throws IOException, NoSuchAlgorithmException {
    OxbowClient client = connection.createClient();
    CallImportPlan plan = new CallImportPlan(new CallValidator(client), name);
    ImportLayout layout = plan.createLayout(new KeyTemplate(partition), types);
    try (ChunkSpool spool = new ChunkSpool()) {
      ImportReport report = readChunks(layout, plan, spool);
      String salt = ImportUpload.createSalt(plan, runName);
      String contentId = spool.finishWriting(salt);
      String importId = ImportCancellation.resolveImportId(client, contentId);
      CallLedger.Scope ledgerScope =
          new CallLedger.Scope(client.getStatus().clusterId() + " " + salt, plan);
      if (isNewImport(client, layout, plan, contentId)) {
        CallLedger.checkNoneRepeated(client, ledgerScope, importId, spool);
      }
      FleetCallLedger fleetLedger = null;
      if (plan.validator().getCatalog().hasFeatureVersion(FeatureVersion.RELEASE_0_8)) {
        if (!allowsMissingNodes) {
          ImportGapCheck.checkNoNodeMissing(connection, plan.validator());
        }
        fleetLedger =
            new FleetCallLedger(
                new LedgerClient(createUploadOptions()),
                ledgerScope,
                connection.readPrincipal(),
                importId,
                report);
        fleetLedger.checkNoneRepeated(spool);
      }
      if (dryRun) {
        return printRows(createSource(file, layout), report.getRowCount(), "valid");
      }
      if (fleetLedger != null) {
        fleetLedger.releaseUnsentCalls(spool);
        uploadChunks(client, plan.validator(), plan, spool, importId, fleetLedger);
      } else {
        try (CallLedger ledger = new CallLedger(ledgerScope, importId, report)) {
          uploadChunks(client, plan.validator(), plan, spool, importId, ledger);
        }
      }
      return printSummary(report);
    }
  }

  private void uploadChunks(
      OxbowClient client,
      CallValidator validator,
      ImportPlan plan,
      ChunkSpool spool,
      String importId,
      ChunkUploader.Listener listener)
      throws IOException {
    Path directory = StateDirectory.openDirectory("observations");
    String owner = client.getStatus().clusterId() + " " + connection.readPrincipal();
    String prefix = PutRecords.computeDigest(owner.getBytes(UTF_8)) + "-";
    // Without --overwrite, a chunk of records is rejected if one of them has changed.
    SiteClaims siteClaims =
        (overwrite || plan.isCallPerRow())
                && validator.getCatalog().hasFeatureVersion(FeatureVersion.RELEASE_0_8)
            ? new SiteClaims(
                new LedgerClient(createUploadOptions()),
                validator,
                connection.readPrincipal(),
                importId)
            : null;
    ImportUpload.uploadChunks(
        this::createUploadOptions,
        session -> new ObservationFile(directory.resolve(prefix + session), output::printProgress),
        plan,
        spool,
        importId,
        siteClaims,
        listener);
  }

  private FileFormat getFormat(Path path) {
    return format == null ? FileFormat.fromFileName(path) : format;
  }

  private RecordSource createSource(Path path, ImportLayout layout) {
    Locale locale = localeTag == null ? null : Locale.forLanguageTag(localeTag.replace('_', '-'));
    if (locale != null
        && (locale.getLanguage().isEmpty()
            || Locale.availableLocales().noneMatch(locale::equals))) {
      throw new CommandException(
          "--locale " + localeTag + " is not a locale such as en-US or de-DE");
    }
    return switch (getFormat(path)) {
      case CSV -> new CsvSource(new TextFile(path, encoding), layout, locale);
      case JSONL -> new JsonLinesSource(new TextFile(path, encoding), layout);
    };
  }

  private int printRows(RecordSource source, long rowCount, String finding) throws IOException {
    source.readRecords(
        record ->
            output
                .getWriter()
                .append(record.partition() + "/" + record.key() + "  ")
                .append(new String(record.value(), UTF_8) + "\n"));
    output.printResult(
        rowCount + " records are " + finding + ".", new ImportReport.Summary(rowCount, 0, 0, 0, 0));
    return ExitCode.OK;
  }

  /** Checks every row and fills {@code spool}. */
  private ImportReport readChunks(ImportLayout layout, ImportPlan plan, ChunkSpool spool)
      throws IOException {
    ProgressMeter meter = new ProgressMeter(output);
    RecordSource source = createSource(file, layout);
    RecordSource meteredSource =
        consumer ->
            source.readRecords(
                record -> {
                  consumer.accept(record);
                  if (record.lineNumber() % 100_000 == 0) {
                    meter.reportProgress("Checked %,d lines", record.lineNumber());
                  }
                });
    return new ImportReport(output, meter, plan.createChunks(meteredSource, spool::addChunk));
  }

  /** Throws if an earlier release has begun the import under another id. */
  private boolean isNewImport(
      OxbowClient client, ImportLayout layout, ImportPlan plan, String importId)
      throws IOException, NoSuchAlgorithmException {
    if (ImportUpload.countSentWrites(client, importId) > 0) {
      return false;
    }
    boolean hasJsonInput =
        getFormat(file) == FileFormat.JSONL
            || layout.key() == null
            || types.containsValue(ColumnType.JSON);
    EarlierImports.checkNoneBegun(
        client, createSource(file, layout.toLegacy()), hasJsonInput, plan, runName);
    return true;
  }

  private static int printSummary(ImportReport report) {
    report.printSummary();
    return report.hasRejections() ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  private ClientOptions createUploadOptions() {
    return connection.createOptions().setFailoverTimeout(Duration.ofSeconds(10));
  }
}
