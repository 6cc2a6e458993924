package io.oxbow.bench.commit;

import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.engine.Caller;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Execution;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.Role;
import io.oxbow.engine.Stamp;
import io.oxbow.engine.VersionVector;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteExecutor;
import io.oxbow.engine.WriteRequest;
import io.oxbow.replication.BlockBuilder;
import io.oxbow.replication.Entry;
import io.oxbow.replication.wire.Block;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Builds one site's blocks as a disconnected site would: each write carries the outcome that the
 * site's own state predicts. One thread at a time uses it.
 */
final class BlockSource {
  static final String PRINCIPAL = "bench";

  /** The default of a site's {@code site.block_bytes}. */
  private static final int BLOCK_BYTES = 128 << 10;

  private static final int ENTRY_WRITE_COUNT = Stamp.MAX_ENTRY_WRITES / 8;
  private static final Caller CALLER =
      new Caller(PRINCIPAL, "bench-credential", Role.SCANNER, Caller.ANY_SITE);

  /** A block, and the timestamp of its last entry. */
  record StampedBlock(Block block, long timestamp) {}

  private final String site;
  private final long originId;
  private final Catalog catalog;
  private final Iterator<WorkloadWrite> writes;
  private final Map<RecordKey, byte[]> sharedRecords;
  private final Map<RecordKey, byte @Nullable []> changedRecords = new HashMap<>();
  private final WriteExecutor executor = WriteExecutor.createForCommitGroup();
  private long timestamp;

  /** Creates a source whose predictions start from {@code sharedRecords}, a concurrent map. */
  BlockSource(
      String site,
      long originId,
      Catalog catalog,
      Iterator<WorkloadWrite> writes,
      Map<RecordKey, byte[]> sharedRecords) {
    this.site = site;
    this.originId = originId;
    this.catalog = catalog;
    this.writes = writes;
    this.sharedRecords = sharedRecords;
  }

  /** Returns the blocks of the next {@code writeCount} writes. */
  List<StampedBlock> buildBlocks(int writeCount) {
    List<StampedBlock> blocks = new ArrayList<>();
    for (int remaining = writeCount; remaining > 0; ) {
      BlockBuilder builder = new BlockBuilder(VersionVector.EMPTY.advance(originId, timestamp));
      while (remaining > 0 && builder.getRawBytes() < BLOCK_BYTES) {
        List<Write> entry = new ArrayList<>();
        for (; remaining > 0 && entry.size() < ENTRY_WRITE_COUNT; remaining--) {
          entry.add(predictWrite(writes.next()));
        }
        builder.addEntry(Entry.fromWrites(originId, ++timestamp, entry));
      }
      blocks.add(new StampedBlock(builder.build(/* allowCompression= */ true), timestamp));
    }
    return blocks;
  }

  /** Shows the other sites what this one has written outside its own partition. */
  void publishSharedRecords() {
    changedRecords.forEach(
        (key, value) -> {
          if (value != null && !key.getPartition().equals(site)) {
            sharedRecords.put(key, value);
          }
        });
  }

  /** Frees the predicted state. No block can be built afterwards. */
  void discardState() {
    changedRecords.clear();
  }

  private Write predictWrite(WorkloadWrite generated) {
    WriteRequest request =
        WriteRequest.createCall(
                generated.session(),
                generated.sequence(),
                generated.operation().procedure(),
                generated.operation().arguments())
            .withVersion(1)
            .withRequires(
                generated.requiredSequence() == 0
                    ? List.of()
                    : List.of(generated.requiredSequence()));
    Write write = Write.create(request, CALLER, site, System.currentTimeMillis());
    Execution execution =
        executor.execute(
            catalog,
            write,
            key ->
                changedRecords.containsKey(key) ? changedRecords.get(key) : sharedRecords.get(key));
    for (int index = 0; index < execution.getEffectCount(); index++) {
      changedRecords.put(execution.getEffectKey(index), execution.getEffectValue(index));
    }
    return write.withPrediction(execution);
  }
}
