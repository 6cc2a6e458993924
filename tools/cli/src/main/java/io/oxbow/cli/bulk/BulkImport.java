package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import io.oxbow.engine.builtin.PutRecords;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.fleet.load.LoadCatalog;
import io.oxbow.fleet.load.OfflineLoader;
import io.oxbow.fleet.load.PartitionLoader;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Loads a directory of files into the backup from which a new fleet starts. */
final class BulkImport {
  private static final int PROGRESS_RECORD_COUNT = 1024;

  private record Summary(
      String backup, int partitionCount, long recordCount, long earlierCount, double seconds) {}

  private record Partition(String name, List<Path> files, long sizeBytes) {}

  private final Output output;
  private final ProgressMeter meter;
  private final BiFunction<String, Path, RecordSource> sourceFactory;
  private final LongAdder recordCount = new LongAdder();
  private final LongAdder earlierCount = new LongAdder();
  private final LongAdder loadedBytes = new LongAdder();
  private final Map<String, String> errorsByPartition = new ConcurrentSkipListMap<>();
  private long totalBytes;
  private double preparationSeconds;

  /** {@code sourceFactory} gets a partition and one of its files. */
  BulkImport(Output output, BiFunction<String, Path, RecordSource> sourceFactory) {
    this.output = output;
    this.sourceFactory = sourceFactory;
    meter = new ProgressMeter(output);
  }

  /**
   * @param typedColumns the columns that {@code --type} names
   * @param layoutText changes with every option that decides how rows become records
   */
  void loadDirectory(
      Path directory,
      BulkOptions options,
      Set<String> typedColumns,
      String layoutText,
      @Nullable Topology topology,
      boolean allowsUnknownPartition)
      throws IOException {
    List<Partition> partitions = listPartitions(directory);
    checkOptionsAreUsed(partitions, options.keysByFileName.keySet(), typedColumns);
    LoadCatalog storedCatalog = options.createCatalog();
    Catalog catalog =
        topology == null ? storedCatalog.getCatalog() : storedCatalog.addSites(topology);
    Map<String, String> inputIds = new TreeMap<>();
    for (Partition partition : partitions) {
      if (!allowsUnknownPartition && !catalog.hasPartition(partition.name())) {
        throw new CommandException(
            "%s names the partition %s, which no site of the topology holds or may write; rename it, or pass --allow-unknown-partition"
                .formatted(partition.files().getFirst(), partition.name()));
      }
      inputIds.put(partition.name(), computeInputId(partition, layoutText));
    }
    Path backup =
        options.backupDirectory != null
            ? options.backupDirectory
            : directory.resolveSibling(directory.getFileName() + ".backup");
    try (OfflineLoader loader = new OfflineLoader(backup, storedCatalog, catalog, inputIds)) {
      loadPartitions(loader, partitions);
      output.printProgress("Writing the backup");
      output.redirectLog();
      loader.finishBackup();
    }
    long count = recordCount.sum() + earlierCount.sum();
    output.printResult(
        String.format(
            Locale.ROOT,
            "Loaded %,d records of %,d partitions in %.1f s. Found the fleet with `oxbow admin create-group --from %s`.",
            count,
            partitions.size(),
            meter.getElapsedSeconds(),
            backup),
        new Summary(
            backup.toString(),
            partitions.size(),
            count,
            earlierCount.sum(),
            meter.getElapsedSeconds()));
  }

  /** A misspelled name would otherwise load a file with another key, or a column to be skipped. */
  private void checkOptionsAreUsed(
      List<Partition> partitions, Set<String> fileNames, Set<String> typedColumns)
      throws IOException {
    Set<String> unusedFileNames = new TreeSet<>(fileNames);
    partitions.stream()
        .flatMap(partition -> partition.files().stream())
        .forEach(file -> unusedFileNames.remove(file.getFileName().toString()));
    if (!unusedFileNames.isEmpty()) {
      throw new CommandException(
          "--file-key names " + String.join(", ", unusedFileNames) + ", but no file has that name");
    }
    Set<String> unusedColumns = new TreeSet<>();
    typedColumns.forEach(name -> unusedColumns.add(CsvHeader.normalizeName(name)));
    for (Partition partition : partitions) {
      for (Path file : partition.files()) {
        if (unusedColumns.isEmpty()) {
          return;
        }
        try {
          sourceFactory
              .apply(partition.name(), file)
              .listTypedColumns()
              .forEach(unusedColumns::remove);
        } catch (InputException e) {
          throw createFileError(file, e);
        }
      }
    }
    if (!unusedColumns.isEmpty()) {
      throw new CommandException(
          "--type names the columns "
              + String.join(", ", unusedColumns)
              + ", which no header row of a CSV file with --key or --file-key has");
    }
  }

  private static CommandException createFileError(Path file, InputException error) {
    return new CommandException(
        file + " " + TextTable.escapeControls(error.getMessage() + ""), error);
  }

  /** A partition's error stops no other, so that one run finds an error in each. */
  private void loadPartitions(OfflineLoader loader, List<Partition> partitions) {
    List<Partition> remaining = new ArrayList<>();
    for (Partition partition : partitions) {
      OptionalLong count = loader.findLoadedCount(partition.name());
      count.ifPresentOrElse(earlierCount::add, () -> remaining.add(partition));
    }
    remaining.sort(Comparator.comparingLong(Partition::sizeBytes).reversed());
    totalBytes = remaining.stream().mapToLong(Partition::sizeBytes).sum();
    preparationSeconds = meter.getElapsedSeconds();
    long bufferBytes = PartitionLoader.computeBufferBytes(remaining.size());
    Map<String, RuntimeException> failures = new ConcurrentSkipListMap<>();
    // No worker may outlive the store, so none throws.
    ParallelTasks.runOnProcessors(
        remaining,
        partition -> {
          try {
            if (failures.isEmpty()) {
              loadPartition(
                  new PartitionLoader(loader, partition.name(), partition.sizeBytes(), bufferBytes),
                  partition);
            }
          } catch (CommandException e) {
            errorsByPartition.put(partition.name(), String.valueOf(e.getMessage()));
          } catch (RuntimeException e) {
            failures.put(partition.name(), e);
          }
        });
    if (!failures.isEmpty()) {
      throw failures.values().iterator().next();
    }
    if (!errorsByPartition.isEmpty()) {
      errorsByPartition.values().stream().skip(1).forEach(output::printProgress);
      throw new CommandException(
          errorsByPartition.values().iterator().next()
              + ". Correct that and run the command again; the finished partitions are kept");
    }
  }

  /** Bookings follow all other records, as in an ordinary import. */
  private void loadPartition(PartitionLoader loader, Partition partition) {
    List<Path> filesWithBookings = new ArrayList<>();
    for (Path file : partition.files()) {
      if (loadFile(loader, partition.name(), file, /* isDependent= */ false)) {
        filesWithBookings.add(file);
      }
    }
    for (Path file : filesWithBookings) {
      var _ = loadFile(loader, partition.name(), file, /* isDependent= */ true);
    }
    var _ = loader.finishPartition();
  }

  /** Loads the file's bookings or its other rows, and returns whether it has left any out. */
  private boolean loadFile(
      PartitionLoader loader, String partition, Path file, boolean isDependent) {
    RecordSource source = sourceFactory.apply(partition, file);
    AtomicBoolean hasOtherRows = new AtomicBoolean();
    try {
      // A second pass, for the bookings, is not part of the estimate.
      FileProgress progress = new FileProgress(file, isDependent ? new LongAdder() : loadedBytes);
      try {
        var _ =
            InputCheck.checkRecords(
                source,
                (record, value) -> {
                  if (record.key().startsWith(Chunker.DEPENDENT_KEY_PREFIX) == isDependent) {
                    ExportedVersion version = record.exportedVersion();
                    if (version != null && !version.isPartial() && !version.isEdited(value)) {
                      loader.addExportedRecord(record.key(), value);
                    } else {
                      loader.addRecord(record.key(), value);
                    }
                    countRecord(record, progress);
                  } else {
                    hasOtherRows.set(true);
                  }
                });
        loader.flushChunk();
        progress.finishFile();
      } catch (PartitionLoader.RejectedException e) {
        throw new InputException(
            source.findLine(partition, e.getKey()),
            (e.isKeyAtFault()
                    ? ""
                    : "one of up to "
                        + PartitionLoader.MAX_CHUNK_RECORDS
                        + " rows from here on is rejected: ")
                + e.getMessage());
      }
    } catch (InputException e) {
      throw createFileError(file, e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return hasOtherRows.get();
  }

  private void countRecord(ImportRecord record, FileProgress progress) {
    recordCount.increment();
    if (record.lineNumber() % PROGRESS_RECORD_COUNT == 0) {
      progress.advanceToLine(record.lineNumber());
      double share = loadedBytes.doubleValue() / totalBytes;
      meter.reportProgress(
          "Loaded %,d records (%.0f%%); about %.0f s remain",
          recordCount.sum(),
          100 * share,
          (meter.getElapsedSeconds() - preparationSeconds) * (1 - share) / share);
    }
  }

  private static List<Partition> listPartitions(Path directory) throws IOException {
    Map<String, List<Path>> filesByPartition = new TreeMap<>();
    for (Path entry : listEntries(directory)) {
      String name = entry.getFileName().toString();
      boolean isDirectory = Files.isDirectory(entry);
      filesByPartition
          .computeIfAbsent(
              isDirectory ? name : name.replaceFirst("\\.[^.]*$", ""), _ -> new ArrayList<>())
          .addAll(isDirectory ? listEntries(entry) : List.of(entry));
    }
    List<Partition> partitions = new ArrayList<>();
    for (Map.Entry<String, List<Path>> entry : filesByPartition.entrySet()) {
      long sizeBytes = 0;
      for (Path file : entry.getValue()) {
        if (!Files.isRegularFile(file)) {
          throw new CommandException(file + " is not a regular file");
        }
        sizeBytes += Files.size(file);
      }
      if (!entry.getValue().isEmpty()) {
        partitions.add(new Partition(entry.getKey(), entry.getValue(), sizeBytes));
      }
    }
    if (partitions.isEmpty()) {
      throw new CommandException(directory + " has no file");
    }
    return partitions;
  }

  /** Leaves out hidden files, which file managers and editors create. */
  private static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .filter(path -> !path.getFileName().toString().startsWith("."))
          .sorted()
          .toList();
    }
  }

  private static String computeInputId(Partition partition, String layoutText) throws IOException {
    StringBuilder text = new StringBuilder(layoutText);
    for (Path file : partition.files()) {
      text.append(List.of(file.getFileName(), Files.size(file), Files.getLastModifiedTime(file)));
    }
    return PutRecords.computeDigest(text.toString().getBytes(UTF_8));
  }
}
