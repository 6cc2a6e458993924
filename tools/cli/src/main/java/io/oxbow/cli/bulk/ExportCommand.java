package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.api.Protocol;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.LatestState;
import io.oxbow.cli.Output;
import io.oxbow.storage.LocalDisk;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow export}. */
@Command(
    name = "export",
    description = "Writes the committed records of a partition, or of all, as of one CSN.")
public final class ExportCommand implements Callable<Integer> {
  private record Summary(long recordCount, long csn, double seconds) {}

  private record FleetSummary(long recordCount, int partitionCount, long csn, double seconds) {}

  @Parameters(arity = "0..1", paramLabel = "PARTITION", description = "Such as region-01.")
  private String partition = "";

  @Option(
      names = "--all-partitions",
      description =
          "In place of PARTITION. --output then names a new directory, which gets a file for each.")
  private boolean exportsAllPartitions;

  @Option(names = "--prefix", paramLabel = "P", description = "Only keys that start with P.")
  private String prefix = "";

  @Option(names = "--output", paramLabel = "FILE", description = "Default: standard output.")
  private @Nullable Path outputFile;

  @Option(names = "--format", paramLabel = "F", description = "csv or jsonl. Default: by name.")
  private @Nullable FileFormat format;

  @Option(
      names = "--fields",
      split = ",",
      paramLabel = "FIELD",
      description = "CSV columns in place of the whole value as JSON.")
  private List<String> fields = new ArrayList<>();

  @Mixin private Connection connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if (!fields.isEmpty() && getFormat() != FileFormat.CSV) {
      throw new CommandException("--fields applies only to --format csv");
    }
    if (exportsAllPartitions != partition.isEmpty() || partition.equals(Protocol.ALL_PARTITIONS)) {
      throw new CommandException("name either one PARTITION or --all-partitions");
    }
    ProgressMeter meter = new ProgressMeter(output);
    if (exportsAllPartitions) {
      FleetExport export =
          new FleetExport(connection.createClient(), prefix, getFormat(), fields, output);
      FleetExport.Totals totals =
          outputFile == null
              ? export.printRecords(new FileOutputStream(FileDescriptor.out))
              : export.saveRecords(outputFile);
      printSummary(
          String.format(
              Locale.ROOT,
              "Exported %,d records of %,d partitions at CSN %d.",
              totals.recordCount(),
              totals.partitionCount(),
              totals.csn()),
          new FleetSummary(
              totals.recordCount(),
              totals.partitionCount(),
              totals.csn(),
              meter.getElapsedSeconds()));
      return ExitCode.OK;
    }
    try (PartitionSnapshot snapshot =
        new PartitionSnapshot(
            LatestState.createClient(connection, output), partition, prefix, getSpoolDirectory())) {
      long csn = snapshot.fetchRecords(count -> meter.reportProgress("Read %,d records", count));
      long recordCount =
          outputFile == null ? printRecords(snapshot) : saveRecords(snapshot, outputFile);
      String text = String.format(Locale.ROOT, "Exported %,d records at CSN %d.", recordCount, csn);
      printSummary(text, new Summary(recordCount, csn, meter.getElapsedSeconds()));
    }
    return ExitCode.OK;
  }

  private void printSummary(String text, Object summary) {
    if (outputFile == null && !output.isJson()) {
      output.printProgress(text);
    } else {
      output.printResult(text, summary);
    }
  }

  private FileFormat getFormat() {
    if (format != null) {
      return format;
    }
    return outputFile == null || exportsAllPartitions
        ? FileFormat.JSONL
        : FileFormat.fromFileName(outputFile);
  }

  private Path getSpoolDirectory() {
    if (outputFile == null) {
      return Path.of(System.getProperty("java.io.tmpdir"));
    }
    Path directory = outputFile.toAbsolutePath().resolveSibling(".").normalize();
    if (!Files.isDirectory(directory)) {
      throw new CommandException("directory " + directory + " does not exist");
    }
    if (Files.exists(outputFile) && !Files.isRegularFile(outputFile)) {
      throw new CommandException(outputFile + " is not a regular file; omit --output to pipe");
    }
    return directory;
  }

  /** Writes to the descriptor itself, because System.out hides a full disk or a closed pipe. */
  private long printRecords(PartitionSnapshot snapshot) throws IOException {
    return writeRecords(snapshot, new FileOutputStream(FileDescriptor.out), false);
  }

  /** The file appears only when it is complete. */
  private long saveRecords(PartitionSnapshot snapshot, Path file) throws IOException {
    Path partialFile = file.resolveSibling(file.getFileName() + ".partial");
    try {
      long recordCount;
      try (FileOutputStream stream = new FileOutputStream(partialFile.toFile())) {
        recordCount = writeRecords(snapshot, stream, getFormat() == FileFormat.CSV);
        stream.getFD().sync();
      }
      LocalDisk.moveDurably(partialFile, file);
      return recordCount;
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  /** Excel reads a CSV file as UTF-8 only if it starts with a byte order mark. */
  private long writeRecords(PartitionSnapshot snapshot, FileOutputStream stream, boolean withBom)
      throws IOException {
    Writer writer = new BufferedWriter(new OutputStreamWriter(stream, UTF_8));
    if (withBom) {
      writer.write('\uFEFF');
    }
    String clusterId = connection.createClient().getStatus().clusterId();
    RecordWriter records = new RecordWriter(writer, getFormat(), clusterId, partition, fields);
    snapshot.readRecords(records);
    writer.flush();
    return records.getRecordCount();
  }
}
