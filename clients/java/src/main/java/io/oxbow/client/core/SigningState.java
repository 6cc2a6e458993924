package io.oxbow.client.core;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The durable signing key and signed batches of an outbox: the sum of its {@link SigningRecord}s.
 */
final class SigningState {
  private final RecordLog<SigningRecord> log;

  /** By principal and first sequence. */
  private final Map<String, NavigableMap<Long, SignedBatch>> batches = new LinkedHashMap<>();

  private @Nullable SigningKey key;

  SigningState(RecordLog<SigningRecord> log) throws IOException {
    this.log = log;
    log.readRecords().forEach(this::applyRecord);
  }

  @Nullable SigningKey findKey() {
    return key;
  }

  /** Returns each principal's batches in sequence order. */
  List<SignedBatch> listBatches() {
    List<SignedBatch> all = new ArrayList<>();
    batches.values().forEach(ofPrincipal -> all.addAll(ofPrincipal.values()));
    return all;
  }

  /** Returns the batch whose range of sequences has {@code sequence}. */
  @Nullable SignedBatch findBatch(String principal, long sequence) {
    NavigableMap<Long, SignedBatch> ofPrincipal = batches.get(principal);
    Map.Entry<Long, SignedBatch> entry =
        ofPrincipal == null ? null : ofPrincipal.floorEntry(sequence);
    return entry == null || entry.getValue().lastSequence() < sequence ? null : entry.getValue();
  }

  void storeDelivery(SignedBatch batch, @Nullable String site) throws IOException {
    SigningRecord record = new SigningRecord(key, List.of(batch.toDelivered(site)));
    // On a full disk, only a restart repeats the delivery.
    applyRecord(record);
    log.appendRecord(record);
  }

  /** Erases the log, which needs no space, and keeps {@code newBatches} in memory. */
  void eraseLog(List<SignedBatch> newBatches) throws IOException {
    replaceState(null, List.of());
    applyRecord(new SigningRecord(null, newBatches));
  }

  /** Rewrites the log, so that it keeps no earlier key. */
  void replaceState(@Nullable SigningKey newKey, List<SignedBatch> newBatches) throws IOException {
    SigningRecord record = new SigningRecord(newKey, newBatches);
    log.replaceRecords(newKey == null && newBatches.isEmpty() ? List.of() : List.of(record));
    batches.clear();
    applyRecord(record);
  }

  private void applyRecord(SigningRecord record) {
    key = record.key();
    for (SignedBatch batch : record.batches()) {
      batches
          .computeIfAbsent(batch.principal(), principal -> new TreeMap<>())
          .put(batch.firstSequence(), batch);
    }
  }
}
