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
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The installation of the effects that the leader computed for a command. The executor loop decodes
 * them itself, which costs less than reading what a worker decoded on another processor.
 */
final class EffectsJob implements PreparedCommand {
  private final CommitState state;
  private final CommandEffects message;

  EffectsJob(CommitState state, CommandEffects message) {
    this.state = state;
    this.message = message;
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
    Map<String, List<byte[]>> chunksByPartition = new LinkedHashMap<>();
    for (ByteString chunk : message.getFrame().getChunksList()) {
      byte[] bytes = chunk.toByteArray();
      installEffects(EffectChunks.decode(bytes), generation);
      chunksByPartition
          .computeIfAbsent(EffectChunks.readPartition(chunk), _ -> new ArrayList<>(1))
          .add(bytes);
    }
    long endAddress = state.getCache().getEndAddress();
    chunksByPartition.forEach(
        (partition, chunks) -> {
          PartitionChanges changes = Objects.requireNonNull(generation.findPartition(partition));
          changes.offerEncodedRange(applied.endAddress(), endAddress, chunks);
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

  private void installEffects(List<Effect> effects, Generation generation) {
    int[] localityHashes = new int[effects.size()];
    Arrays.setAll(localityHashes, index -> effects.get(index).key().getLocalityHash());
    KeyFilter keyFilter = state.getKeyFilter();
    keyFilter.prefetchWords(localityHashes);
    // A key that the filter lacks has no older version to unlink from the cache.
    boolean[] mayBeCached = new boolean[effects.size()];
    for (int index = 0; index < mayBeCached.length; index++) {
      mayBeCached[index] = keyFilter.mayContain(effects.get(index).key());
      keyFilter.add(effects.get(index).key());
    }
    RecordCache cache = state.getCache();
    cache.prefetchPuts(localityHashes);
    for (int index = 0; index < mayBeCached.length; index++) {
      Effect effect = effects.get(index);
      long address = cache.put(effect.key(), effect.version(), effect.value(), mayBeCached[index]);
      generation.addChange(
          effect.key(), address, RecordCache.getEntryBytes(effect.key(), effect.value()));
    }
  }
}
