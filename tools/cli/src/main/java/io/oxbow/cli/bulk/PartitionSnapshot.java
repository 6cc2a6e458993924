package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.oxbow.api.ChangesReply;
import io.oxbow.api.Protocol;
import io.oxbow.api.RecordReply;
import io.oxbow.api.ScanReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.JsonInput;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.View;
import io.oxbow.engine.catalog.Catalog;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * A partition's committed records at exactly one CSN, read while writes go on.
 *
 * <p>A scan's pages have different CSNs. They are spooled to a file, and overlaid with the change
 * feed from the oldest page's CSN to at least the newest's. The feed is followed during the scan,
 * so that the log's truncation cannot overtake it. Memory grows only with the keys that change.
 */
final class PartitionSnapshot implements Closeable {
  private static final Duration FEED_WAIT = Duration.ofSeconds(10);
  private static final Comparator<String> KEY_ORDER =
      Comparator.comparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned);

  record Entry(String key, JsonNode value) {}

  private final OxbowClient client;
  private final String partition;
  private final String prefix;
  private final Path spoolFile;
  private final NavigableMap<String, ChangesReply.Change> changes = new TreeMap<>(KEY_ORDER);
  private long csn = -1;

  PartitionSnapshot(OxbowClient client, String partition, String prefix, Path spoolDirectory)
      throws IOException {
    this.client = client;
    this.partition = partition;
    this.prefix = prefix;
    this.spoolFile = Files.createTempFile(spoolDirectory, ".oxbow-export-", ".tmp");
    spoolFile.toFile().deleteOnExit();
  }

  /** Returns the snapshot's CSN. {@code progress} receives the number of records read. */
  long fetchRecords(LongConsumer progress) throws IOException {
    AtomicLong recordCount = new AtomicLong();
    try (SequenceWriter spool =
        JsonInput.MAPPER
            .writer()
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .writeValues(spoolFile.toFile())) {
      ReadAhead.<ScanReply>transferItems(
          this::fetchPages,
          _ -> Integer.MAX_VALUE,
          page -> {
            for (RecordReply record : page.records()) {
              spool.write(new Entry(record.key(), record.value()));
            }
            progress.accept(recordCount.addAndGet(page.records().size()));
          });
    }
    if (recordCount.get() == 0 && client.getStatus().site().equals(Catalog.HEADQUARTERS)) {
      // A commit node scans an unknown partition as an empty one, but its change feed refuses it.
      client.getChanges(partition, csn, Duration.ZERO);
    }
    return csn;
  }

  /** Passes the records to {@code consumer} in key order. */
  void readRecords(Consumer<Entry> consumer) throws IOException {
    try (MappingIterator<Entry> spool =
        JsonInput.MAPPER
            .readerFor(Entry.class)
            .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .readValues(spoolFile.toFile())) {
      while (spool.hasNextValue()) {
        Entry entry = spool.nextValue();
        boolean changed = changes.containsKey(entry.key());
        emitChanges(changes.headMap(entry.key(), true), consumer);
        if (!changed) {
          consumer.accept(entry);
        }
      }
    }
    emitChanges(changes, consumer);
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(spoolFile);
  }

  private void fetchPages(Consumer<ScanReply> sink) {
    String afterKey = null;
    do {
      // The session token makes each page at least as new as the changes before it.
      ScanReply page =
          client.scanPage(partition, prefix, afterKey, Protocol.MAX_PAGE_SIZE, View.COMMITTED);
      csn = csn < 0 ? page.csn() : csn;
      fetchChanges(page.csn());
      sink.accept(page);
      afterKey = page.next();
    } while (afterKey != null);
  }

  private void fetchChanges(long minimumCsn) {
    while (csn < minimumCsn) {
      ChangesReply frame = client.getChanges(partition, csn, Duration.ZERO);
      if (frame.toCsn() <= csn) {
        frame = client.getChanges(partition, csn, FEED_WAIT);
      }
      if (frame.toCsn() <= csn) {
        throw new CommandException("the change feed does not advance beyond CSN " + csn);
      }
      for (ChangesReply.Change change : frame.changes()) {
        if (change.key().startsWith(prefix)) {
          changes.put(change.key(), change);
        }
      }
      csn = frame.toCsn();
    }
  }

  private static void emitChanges(
      NavigableMap<String, ChangesReply.Change> range, Consumer<Entry> consumer) {
    for (ChangesReply.Change change : range.values()) {
      if (!change.deleted() && change.value() != null) {
        consumer.accept(new Entry(change.key(), change.value()));
      }
    }
    range.clear();
  }
}
