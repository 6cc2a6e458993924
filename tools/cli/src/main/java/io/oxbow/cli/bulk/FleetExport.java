package io.oxbow.cli.bulk;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.FleetRecord;
import io.oxbow.api.FleetReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Output;
import io.oxbow.client.FleetQuery;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.RefusedException;
import io.oxbow.storage.LocalDisk;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Exports the records of all partitions at one CSN. One thread fetches the pages, the common pool
 * formats them, and the calling thread writes them in order.
 */
final class FleetExport {
  /** An export to a directory starts again this often if its view is lost. */
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** Finished files are synced while later ones are read. */
  private static final int SYNC_THREAD_COUNT = 4;

  /** What was exported. {@code partitionCount} counts the partitions that have such records. */
  record Totals(long recordCount, int partitionCount, long csn) {}

  /** The formatted records of one partition within one page. */
  private record Section(String partition, int recordCount, byte[] text) {}

  private record PendingPage(long csn, CompletableFuture<List<Section>> sections) {}

  private final OxbowClient client;
  private final FleetQuery query;
  private final FileFormat format;
  private final List<String> fields;
  private final Output output;
  private final String clusterId;

  FleetExport(
      OxbowClient client, String prefix, FileFormat format, List<String> fields, Output output) {
    this.client = client;
    this.query = FleetQuery.ofPrefix(prefix).withLatestView();
    this.format = format;
    this.fields = fields;
    this.output = output;
    clusterId = client.getStatus().clusterId();
  }

  /** Writes all records to {@code stream}, as one file. */
  Totals printRecords(OutputStream stream) throws IOException {
    stream.write(formatHeader().getBytes(StandardCharsets.UTF_8));
    return transferSections(section -> stream.write(section.text()));
  }

  /**
   * Creates {@code directory} with a file for each partition. It appears only when it is complete.
   */
  Totals saveRecords(Path directory) throws IOException {
    if (Files.exists(directory)) {
      throw new CommandException(directory + " exists; --all-partitions creates a new directory");
    }
    Path parent = directory.toAbsolutePath().resolveSibling(".").normalize();
    if (!Files.isDirectory(parent)) {
      throw new CommandException("directory " + parent + " does not exist");
    }
    for (int attempt = 1; ; attempt++) {
      Path partial =
          Files.createDirectory(
              parent.resolve(directory.getFileName() + ".partial-" + UUID.randomUUID()));
      try {
        Totals totals = writeFiles(partial);
        LocalDisk.moveDurably(partial, directory);
        return totals;
      } catch (RefusedException e) {
        if (!e.hasCode(ErrorCode.EXPIRED) || attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        output.printProgress("The member no longer has the export's view; starting again.");
      } finally {
        deleteDirectory(partial);
      }
    }
  }

  private Totals writeFiles(Path directory) throws IOException {
    // Excel reads a CSV file as UTF-8 only if it starts with a byte order mark.
    byte[] header =
        (format == FileFormat.CSV ? '\uFEFF' + formatHeader() : "")
            .getBytes(StandardCharsets.UTF_8);
    Deque<Path> files = new ArrayDeque<>();
    List<CompletableFuture<Void>> syncs = new ArrayList<>();
    Totals totals;
    try (ExecutorService syncThreads = Executors.newFixedThreadPool(SYNC_THREAD_COUNT)) {
      Consumer<Path> startSync =
          file -> syncs.add(CompletableFuture.runAsync(() -> syncFile(file), syncThreads));
      totals =
          transferSections(
              section -> {
                Path file = directory.resolve(formatFileName(section.partition()));
                if (!file.equals(files.peek())) {
                  Optional.ofNullable(files.poll()).ifPresent(startSync);
                  files.add(Files.write(file, header, StandardOpenOption.CREATE_NEW));
                }
                Files.write(file, section.text(), StandardOpenOption.APPEND);
              });
      files.forEach(startSync);
    }
    for (CompletableFuture<Void> sync : syncs) {
      if (sync.isCompletedExceptionally()) {
        throw new IOException(
            "a file of the export was not synced: " + sync.exceptionNow().getMessage());
      }
    }
    return totals;
  }

  private Totals transferSections(ReadAhead.ItemHandler<Section> writer) throws IOException {
    ProgressMeter meter = new ProgressMeter(output);
    Set<String> partitions = new HashSet<>();
    AtomicLong recordCount = new AtomicLong();
    AtomicLong csn = new AtomicLong();
    ReadAhead.<PendingPage>transferItems(
        sink ->
            client
                .getFleetReader()
                .readPages(query)
                .forEach(
                    page ->
                        sink.accept(
                            new PendingPage(
                                page.csn(),
                                CompletableFuture.supplyAsync(() -> formatPage(page))))),
        _ -> Integer.MAX_VALUE,
        page -> {
          csn.set(page.csn());
          for (Section section : page.sections().join()) {
            writer.handleItem(section);
            partitions.add(section.partition());
            meter.reportProgress("Read %,d records", recordCount.addAndGet(section.recordCount()));
          }
        });
    return new Totals(recordCount.get(), partitions.size(), csn.get());
  }

  private List<Section> formatPage(FleetReply page) {
    Map<String, List<FleetRecord>> recordsByPartition =
        page.records().stream()
            .collect(
                Collectors.groupingBy(
                    FleetRecord::partition, LinkedHashMap::new, Collectors.toList()));
    return recordsByPartition.values().stream().map(this::formatSection).toList();
  }

  private Section formatSection(List<FleetRecord> records) {
    String partition = records.getFirst().partition();
    StringWriter text = new StringWriter();
    try {
      RecordWriter writer =
          new RecordWriter(text, format, clusterId, partition, fields, /* withHeader= */ false);
      records.forEach(
          record -> writer.accept(new PartitionSnapshot.Entry(record.key(), record.value())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Section(partition, records.size(), text.toString().getBytes(StandardCharsets.UTF_8));
  }

  private String formatHeader() throws IOException {
    StringWriter text = new StringWriter();
    var _ = new RecordWriter(text, format, clusterId, "", fields);
    return text.toString();
  }

  /** The encoding changes no valid name, and keeps any other inside the directory. */
  private String formatFileName(String partition) {
    return URLEncoder.encode(partition, StandardCharsets.UTF_8)
        + "."
        + format.name().toLowerCase(Locale.ROOT);
  }

  private static void syncFile(Path file) {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.force(/* metaData= */ true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> files = Files.list(directory)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(directory);
    }
  }
}
