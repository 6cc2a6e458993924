package io.oxbow.bench.commit;

import io.oxbow.bench.workload.LoadedRecords;
import io.oxbow.bench.workload.PalletDetails;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.BlockBuilder;
import io.oxbow.replication.Dependencies;
import io.oxbow.replication.Entry;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.replication.wire.Block;
import io.oxbow.site.SiteSettings;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Accepts one site's writes as a site node would. Each carries the site's CSN, and the outcome and
 * the observed values that the site's own state predicts. That state has the initial records of the
 * shared partitions, but none of the other sites' later changes. One thread at a time uses it.
 */
final class BlockSource {
  static final int BLOCK_BYTES = SiteSettings.DEFAULTS.siteBlockBytes();

  private static final int CHUNK_RECORD_COUNT = 4096;

  /** The length of the random suffix that a client gives its server-side session. */
  private static final int SESSION_SUFFIX_BYTES = 12;

  /** Stands for a deleted record, which may have been loaded. */
  private static final byte[] TOMBSTONE = {};

  /** A block, and the timestamp of its last entry. */
  record StampedBlock(Block block, long timestamp) {}

  private static final class Session {
    final String serverName;
    final BitSet rejectedSequences = new BitSet();
    long lastSequence;
    long acknowledgedSequence;

    Session(String name) {
      serverName = getServerSession(name);
    }
  }

  private final String site;
  private final RecordKey ownPrefix;
  private final long originId;
  private final Catalog catalog;
  private final Caller caller;
  private final Map<RecordKey, byte[]> sharedRecords;
  private final @Nullable LoadedRecords loadedRecords;
  private final Map<String, Session> sessions = new HashMap<>();
  private final WriteExecutor executor = WriteExecutor.createForSite();
  private final RecordReader reader = this::readRecord;
  private final List<byte[]> compressedRecords = new ArrayList<>();
  private Map<RecordKey, byte[]> records = new HashMap<>();
  private long timestamp;
  private long writeCount;
  private long coldKeyCount;

  /** Creates a source whose predictions start from {@code sharedRecords}, a concurrent map. */
  BlockSource(
      String site,
      long originId,
      Catalog catalog,
      Map<RecordKey, byte[]> sharedRecords,
      @Nullable LoadedRecords loadedRecords) {
    this.loadedRecords = loadedRecords;
    this.site = site;
    this.ownPrefix = RecordKey.of(site, "");
    this.originId = originId;
    this.catalog = catalog;
    this.sharedRecords = sharedRecords;
    String credentialId = HexFormat.of().toHexDigits(new SplittableRandom(originId).nextLong());
    caller = new Caller("scanners-" + site, credentialId, Role.SCANNER, site);
  }

  /** Returns the name under which the workload's session {@code name} is submitted. */
  static String getServerSession(String name) {
    byte[] suffix = new byte[SESSION_SUFFIX_BYTES];
    new SplittableRandom(name.hashCode()).nextBytes(suffix);
    return name + "." + Base64.getUrlEncoder().encodeToString(suffix);
  }

  static BlockBuilder startBlock(long originId, long baseTimestamp, int expectedBytes) {
    return new BlockBuilder(VersionVector.EMPTY.advance(originId, baseTimestamp), expectedBytes);
  }

  static StampedBlock finishBlock(long originId, BlockBuilder builder) {
    return new StampedBlock(builder.buildColumns(), builder.getEnd().getTimestamp(originId));
  }

  /** Returns the timestamp of the last entry. */
  long getTimestamp() {
    return timestamp;
  }

  long getWriteCount() {
    return writeCount;
  }

  /** Returns how many distinct loaded records the site's writes have read. */
  long getColdKeyCount() {
    return coldKeyCount;
  }

  /** Accepts all of {@code writes} as full batches at {@code csn}, and passes their blocks on. */
  void buildBlocks(Iterator<WorkloadWrite> writes, long csn, Consumer<StampedBlock> output) {
    List<Write> entry = new ArrayList<>();
    while (writes.hasNext()) {
      BlockBuilder builder = startBlock(originId, timestamp, BLOCK_BYTES * 3 / 2);
      while (writes.hasNext() && builder.getRawBytes() < BLOCK_BYTES) {
        entry.clear();
        for (int entryBytes = 0;
            writes.hasNext()
                && entry.size() < Stamp.MAX_ENTRY_WRITES
                && entryBytes < BLOCK_BYTES / 2;
            entryBytes += entry.getLast().getLength()) {
          entry.add(acceptWrite(writes.next(), csn));
        }
        builder.addEntry(Entry.fromWrites(originId, ++timestamp, entry));
      }
      output.accept(finishBlock(originId, builder));
    }
  }

  /** Accepts a single write at {@code csn}. */
  Entry buildEntry(WorkloadWrite write, long csn) {
    return Entry.fromWrites(originId, ++timestamp, List.of(acceptWrite(write, csn)));
  }

  /** Makes later writes of its session tell that the verdict of {@code write} has arrived. */
  void acknowledgeVerdict(WorkloadWrite write) {
    getSession(write).acknowledgedSequence = write.sequence();
  }

  void acknowledgeAllVerdicts() {
    sessions.values().forEach(session -> session.acknowledgedSequence = session.lastSequence);
  }

  /** Shows the other sites what this one has written outside its own partition. */
  void publishSharedRecords() {
    records.forEach(
        (key, value) -> {
          if (!key.startsWith(ownPrefix)) {
            sharedRecords.put(key, value);
          }
        });
  }

  /** Shrinks the predicted state until {@link #restoreState}, since many sites wait their turn. */
  void compressState() {
    Map<String, List<Effect>> effectsByPartition = new HashMap<>();
    records.forEach(
        (key, value) ->
            effectsByPartition
                .computeIfAbsent(key.getPartition(), _ -> new ArrayList<>())
                .add(new Effect(key, 0, value)));
    for (List<Effect> effects : effectsByPartition.values()) {
      effects.stream()
          .gather(Gatherers.windowFixed(CHUNK_RECORD_COUNT))
          .map(EffectChunks::encode)
          .forEach(compressedRecords::add);
    }
    discardState();
  }

  void restoreState() {
    records = new HashMap<>();
    for (byte[] chunk : compressedRecords) {
      EffectChunks.decode(chunk)
          .forEach(effect -> records.put(effect.key(), effect.getLiveValue()));
    }
    compressedRecords.clear();
  }

  /** Frees the predicted state. No write can be accepted afterwards. */
  void discardState() {
    records = Map.of();
  }

  private Session getSession(WorkloadWrite write) {
    return sessions.computeIfAbsent(write.session(), Session::new);
  }

  /** No workload deletes an initial record of a shared partition. */
  private byte @Nullable [] readRecord(RecordKey key) {
    byte[] value = records.get(key);
    if (value != null) {
      return value.length == TOMBSTONE.length ? null : value;
    }
    if (!key.startsWith(ownPrefix)) {
      return sharedRecords.get(key);
    }
    value = findLoadedValue(key);
    if (value != null) {
      coldKeyCount++;
      records.put(key, value);
    }
    return value;
  }

  private byte @Nullable [] findLoadedValue(RecordKey key) {
    return loadedRecords == null || !key.startsWith(ownPrefix) || SplitRecords.isHiddenKey(key)
        ? null
        : loadedRecords.findPlainValue(key.getKey());
  }

  private Write acceptWrite(WorkloadWrite generated, long csn) {
    Session session = getSession(generated);
    session.lastSequence = generated.sequence();
    writeCount++;
    Write write = encodeWrite(generated, generated.operation().arguments(), session, csn);
    Execution execution =
        session.rejectedSequences.get(Math.toIntExact(generated.requiredSequence()))
            ? Dependencies.createRejection(null, generated.requiredSequence())
            : executor.execute(catalog, write, reader);
    if (execution.getOutcome() == Outcome.CONFLICT) {
      session.rejectedSequences.set(Math.toIntExact(generated.sequence()));
    }
    for (int index = 0; index < execution.getEffectCount(); index++) {
      byte[] value = execution.getEffectValue(index);
      records.compute(
          execution.getEffectKey(index),
          (key, _) -> value == null && findLoadedValue(key) != null ? TOMBSTONE : value);
    }
    // A pallet's details change no prediction, so the predicted state omits them.
    if (generated.operation().procedure().equals(PalletDetails.PROCEDURE)) {
      write =
          encodeWrite(
              generated, PalletDetails.expandArguments(generated.operation()), session, csn);
    }
    return write.withPrediction(execution);
  }

  private Write encodeWrite(
      WorkloadWrite write, Map<String, Object> arguments, Session session, long csn) {
    WriteRequest request =
        WriteRequest.createCall(
                session.serverName, write.sequence(), write.operation().procedure(), arguments)
            .withVersion(1)
            .withRequires(
                write.requiredSequence() == 0 ? List.of() : List.of(write.requiredSequence()))
            .withAcknowledgedSequence(session.acknowledgedSequence)
            .withCsns(csn, 0);
    return Write.create(request, caller, site, System.currentTimeMillis());
  }
}
