package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.RefusedException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow import}. */
@Command(
    name = "import",
    description = "Loads records from CSV or JSON Lines. Run it again to resume.",
    footer =
        "%nExample: oxbow import stock.csv --partition region-01 --key 'stock/{sku}'"
            + " --type available=integer")
public final class ImportCommand implements Callable<Integer> {
  /** Chunks take turns in a session per commit node, since one node parses too slowly. */
  private static final int SESSION_COUNT = 5;

  private record Summary(long recordCount, long importedCount, double seconds) {}

  private record Checkpoint(String session, long committedSequence) {}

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
    ProgressMeter meter = new ProgressMeter(output);
    RecordSource source = createSource();
    try {
      if (dryRun) {
        printRecords(source);
      } else {
        importRecords(source, meter);
      }
    } catch (InputException e) {
      throw new CommandException(file + " " + TextTable.escapeControls(e.getMessage() + ""), e);
    }
    return ExitCode.OK;
  }

  private RecordSource createSource() {
    if (!Files.isRegularFile(file)) {
      throw new CommandException(
          file + (Files.exists(file) ? " is not a regular file" : " does not exist"));
    }
    ImportLayout layout =
        new ImportLayout(
            new KeyTemplate(partition), key == null ? null : new KeyTemplate(key), types, encoding);
    if (layout.getKeyTemplate().getFieldNames().isEmpty()) {
      throw new CommandException("--key " + key + " names no field, as stock/{sku} does");
    }
    FileFormat actualFormat = format == null ? FileFormat.fromFileName(file) : format;
    if (!types.isEmpty() && (actualFormat == FileFormat.JSONL || key == null)) {
      throw new CommandException("--type applies only to a CSV file with --key");
    }
    return switch (actualFormat) {
      case CSV -> new CsvSource(file, layout);
      case JSONL -> new JsonLinesSource(file, layout);
    };
  }

  private void printRecords(RecordSource source) throws IOException {
    long recordCount = InputCheck.checkRecords(source, _ -> {});
    source.readRecords(
        record ->
            output
                .getWriter()
                .append(record.partition() + "/" + record.key() + "  ")
                .append(new String(record.value(), UTF_8) + "\n"));
    output.printResult(recordCount + " records are valid.", new Summary(recordCount, 0, 0));
  }

  private void importRecords(RecordSource source, ProgressMeter meter)
      throws IOException, NoSuchAlgorithmException {
    ClientOptions options = connection.createOptions();
    // A wrong address or token should not wait for the check of a large file.
    new OxbowClient(options).getStatus();
    try (ChunkSpool spool = new ChunkSpool()) {
      Chunker chunker = new Chunker(spool::addChunk);
      long totalCount =
          InputCheck.checkRecords(
              source,
              record -> {
                chunker.accept(record);
                if (record.lineNumber() % 100_000 == 0) {
                  meter.reportProgress("Checked %,d lines", record.lineNumber());
                }
              });
      chunker.flushChunks();
      AtomicLong committedCount = new AtomicLong();
      LongConsumer progress =
          count ->
              meter.reportProgress(
                  "Committed %,d of %,d records", committedCount.addAndGet(count), totalCount);
      long skippedCount =
          uploadChunks(options.setFailoverTimeout(Duration.ofSeconds(10)), spool, progress);
      printSummary(new Summary(totalCount, totalCount - skippedCount, meter.getElapsedSeconds()));
    }
  }

  /** Returns how many records an earlier run had committed. Changed records are a new import. */
  private long uploadChunks(ClientOptions options, ChunkSpool spool, LongConsumer progress)
      throws IOException {
    String importId = spool.finishWriting(SESSION_COUNT + " " + runName);
    Deque<ChunkUploader> uploaders = new ArrayDeque<>();
    for (int index = 0; index < SESSION_COUNT; index++) {
      OxbowClient client = new OxbowClient(options.rotateNodes());
      Checkpoint checkpoint = findCheckpoint(client, importId + "-" + index);
      uploaders.add(
          new ChunkUploader(
              client, checkpoint.session(), checkpoint.committedSequence(), progress));
    }
    spool.readChunks(
        chunk -> {
          uploaders.element().accept(chunk);
          uploaders.add(uploaders.remove());
        });
    uploaders.forEach(ChunkUploader::finishUpload);
    return uploaders.stream().mapToLong(ChunkUploader::getSkippedRecordCount).sum();
  }

  private void printSummary(Summary summary) {
    long skippedCount = summary.recordCount() - summary.importedCount();
    String text =
        String.format(
            Locale.ROOT,
            "Imported %,d records in %.1f s.",
            summary.importedCount(),
            summary.seconds());
    if (skippedCount > 0) {
      text +=
          String.format(
              Locale.ROOT,
              " An earlier run had imported %,d; to load them again, pass --run with a new name.",
              skippedCount);
    }
    output.printResult(text, summary);
  }

  /** A rejected chunk ends its session for good, so the next attempt starts another. */
  private static Checkpoint findCheckpoint(OxbowClient client, String importId) {
    for (int attempt = 1; ; attempt++) {
      String session = "import-" + importId + "-" + attempt;
      long sequence = client.getSessionState(session).verdictSequence();
      if (sequence == 0 || !isRejected(client, session, sequence)) {
        return new Checkpoint(session, sequence);
      }
    }
  }

  private static boolean isRejected(OxbowClient client, String session, long sequence) {
    try {
      return client
          .getWrite(session, sequence, Duration.ZERO)
          .filter(reply -> reply.status() == WriteReply.Status.REJECTED)
          .isPresent();
    } catch (RefusedException e) {
      if (e.hasCode(ErrorCode.EXPIRED)) {
        throw new CommandException(
            "this file was imported too long ago to resume; pass --run with a new name", e);
      }
      throw e;
    }
  }
}
