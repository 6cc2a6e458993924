package io.oxbow.commit.execution;

import com.google.protobuf.ByteString;
import io.oxbow.commit.cache.Generation;
import io.oxbow.commit.cache.KeyFilter;
import io.oxbow.commit.cache.PartitionChanges;
import io.oxbow.commit.cache.RecordCache;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.replication.wire.CommandEffects;
import io.oxbow.runtime.Invariants;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The installation of the effects that the leader computed for a command. A worker decodes them.
 */
final class EffectsJob implements PreparedCommand {
  private final CommitState state;
  private final CommandEffects message;
  private final Map<String, List<byte[]>> chunksByPartition = new LinkedHashMap<>();
  private final List<Effect> effects = new ArrayList<>();
  private final int[] localityHashes;

  /** Whether the key filter had each key before. If not, no older version needs to be unlinked. */
  private final boolean[] mayBeCached;

  EffectsJob(CommitState state, CommandEffects message) {
    this.state = state;
    this.message = message;
    for (ByteString chunk : message.getFrame().getChunksList()) {
      byte[] bytes = chunk.toByteArray();
      effects.addAll(EffectChunks.decode(bytes));
      chunksByPartition
          .computeIfAbsent(EffectChunks.readPartition(chunk), _ -> new ArrayList<>(1))
          .add(bytes);
    }
    localityHashes = new int[effects.size()];
    mayBeCached = new boolean[effects.size()];
    for (int index = 0; index < localityHashes.length; index++) {
      localityHashes[index] = effects.get(index).key().getLocalityHash();
    }
    KeyFilter keyFilter = state.getKeyFilter();
    keyFilter.prefetchWords(localityHashes);
    for (int index = 0; index < mayBeCached.length; index++) {
      mayBeCached[index] = keyFilter.mayContain(effects.get(index).key());
      keyFilter.add(effects.get(index).key());
    }
  }

  @Override
  public Summary commit(Generation generation, ExecutionMetrics metrics) {
    AppliedState applied = state.getApplied();
    Invariants.check(
        message.getFrame().getFromCsn() == applied.csn(),
        "the leader started entry %s at CSN %s, and this member at CSN %s",
        message.getIndex(),
        message.getFrame().getFromCsn(),
        applied.csn());
    RecordCache cache = state.getCache();
    cache.prefetchBuckets(localityHashes);
    for (int index = 0; index < mayBeCached.length; index++) {
      Effect effect = effects.get(index);
      long address = cache.put(effect.key(), effect.version(), effect.value(), mayBeCached[index]);
      generation.addChange(
          effect.key(), address, RecordCache.getEntryBytes(effect.key(), effect.value()));
    }
    chunksByPartition.forEach(
        (partition, chunks) -> {
          PartitionChanges changes = Objects.requireNonNull(generation.findPartition(partition));
          changes.offerEncodedRange(applied.endAddress(), cache.getEndAddress(), chunks);
        });
    metrics.sharedCommands().increment();
    return new Summary(
        message.getFrame().getToCsn(),
        applied.catalog(),
        message.getVerdictCount(),
        message.getDuplicateCount(),
        /* storeReadCount= */ 0,
        List.of(),
        List.of());
  }
}
