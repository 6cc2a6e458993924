package io.oxbow.commit.execution;

import io.oxbow.commit.cache.Prefetching;
import io.oxbow.commit.execution.records.MemoryBudget;
import io.oxbow.commit.execution.records.Slot;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.log.CommandFeature;
import io.oxbow.engine.analysis.ArgumentPartitions;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.exception.ExceptionIndex;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteExtension;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs a command's writes over its {@link WorkingSet}. Execution is a function of the catalog and
 * the values read, so a later pass reuses an execution unless one of those differs. That is why the
 * results do not depend on what speculation happened to see.
 */
final class CommandWriteRunner implements RecordReader {
  private static final int ACCESSES_PER_WRITE = 5;
  private static final int PREFETCHED_WRITE_COUNT = 32;

  private final WorkingSet records;
  private final WriteExecutor executor;
  private final int commandVersion;

  /** The reads and effects of all executions, as parallel arrays. */
  private Slot[] accessedSlots;

  private byte[] @Nullable [] accessedValues;
  private int accessCount;
  private int executionCount;

  /** Whether the running execution has read a range or a version. */
  private boolean hasRangeRead;

  private boolean hasReachedUnmarkedKey;

  /** The ranges that all executions have read. */
  private int rangeReadCount;

  /** The last list of one partition, and a key in it. Consecutive writes mostly share the list. */
  private List<String> lastPartitions = List.of();

  private @Nullable RecordKey lastPartitionKey;

  /** Later stages compare the lists, which is quick for the same instance. */
  private final Map<String, List<String>> singlePartitionLists = new HashMap<>();

  CommandWriteRunner(
      WorkingSet records, WriteExecutor executor, int writeCount, int commandVersion) {
    this.commandVersion = commandVersion;
    this.records = records;
    this.executor = executor;
    accessedSlots = new Slot[ACCESSES_PER_WRITE * (writeCount + 1)];
    accessedValues = new byte[accessedSlots.length][];
  }

  static boolean isMispredicted(Write write, Execution execution) {
    return isMispredicted(write, execution.getOutcome(), execution.getDetail());
  }

  static boolean isMispredicted(Write write, Outcome outcome, byte @Nullable [] detail) {
    Outcome predicted = write.getPredictedOutcome();
    // Headquarters makes no prediction, and the verdict of an unattended write comes too late.
    boolean isWorkerUninformed =
        predicted == Outcome.DEFERRED
            || (predicted == null && write.findExtension(WriteExtension.UNATTENDED) != null);
    return isWorkerUninformed
        ? outcome == Outcome.CONFLICT
        : write.differsFromPrediction(outcome, detail);
  }

  int getExecutionCount() {
    return executionCount;
  }

  Slot getAccessedSlot(int accessIndex) {
    return accessedSlots[accessIndex];
  }

  byte @Nullable [] getAccessedValue(int accessIndex) {
    return accessedValues[accessIndex];
  }

  /**
   * Call it for each {@code index} of a loop over {@code writes}. At the start of each batch, it
   * loads the batch's executions into the processor's cache.
   */
  void prefetchExecutions(List<PendingWrite> writes, int index) {
    if (index % PREFETCHED_WRITE_COUNT != 0) {
      return;
    }
    long sum = 0;
    for (int next = index; next < Math.min(writes.size(), index + PREFETCHED_WRITE_COUNT); next++) {
      sum += loadExecution(writes.get(next));
    }
    Prefetching.keepLoads(sum);
  }

  /** Applies the write's effects at {@code csn}, and returns its execution. */
  Execution run(PendingWrite pending, Catalog catalog, String replicaSet, long csn) {
    if (pending.prefetchedPass != records.getPass()) {
      prefetchWrites(pending);
    }
    Execution execution = pending.execution;
    if (execution == null
        || pending.hasRangeRead
        || !catalog.getIdentity().equals(pending.catalogIdentity)
        || hasChangedRead(pending)) {
      execution = execute(pending, catalog, replicaSet);
    }
    pending.runPass = records.getPass();
    int effectIndex = pending.accessIndex + pending.readCount;
    for (int index = pending.accessIndex; index < effectIndex; index++) {
      records.chargeRead(accessedSlots[index], accessedValues[index]);
    }
    for (int end = effectIndex + execution.getEffectCount(); effectIndex < end; effectIndex++) {
      records.write(accessedSlots[effectIndex], csn, accessedValues[effectIndex]);
      records.chargeWrite(accessedSlots[effectIndex], accessedValues[effectIndex]);
    }
    records.getBudget().chargeAccess(execution.getDetail());
    return execution;
  }

  /** Returns the keys of the write's execution to their bases, so that the pass can repeat it. */
  void revertWrite(PendingWrite pending) {
    for (int index = pending.accessIndex; index < pending.accessEndIndex; index++) {
      records.revertSlot(accessedSlots[index]);
    }
  }

  /** Returns whether the write accesses a stale key, and then marks all of its keys as stale. */
  boolean spreadStaleness(PendingWrite pending) {
    boolean isStale = false;
    for (int index = pending.accessIndex; index < pending.accessEndIndex; index++) {
      isStale |= accessedSlots[index].isStale;
    }
    for (int index = pending.accessIndex; isStale && index < pending.accessEndIndex; index++) {
      accessedSlots[index].isStale = true;
    }
    return isStale;
  }

  /**
   * Returns whether an execution after the speculation has accessed a key that is not stale,
   * although an earlier execution had accessed it.
   */
  boolean hasReachedUnmarkedKey() {
    return hasReachedUnmarkedKey;
  }

  /** Returns the write's execution, if the latest pass applied it. */
  @Nullable Execution findCurrentExecution(PendingWrite pending) {
    return pending.runPass == records.getPass() ? pending.execution : null;
  }

  /** Returns the most that {@link #run} charges for an execution, whatever ran before it. */
  long getMaxChargeBytes(PendingWrite pending, Execution execution) {
    long bytes = MemoryBudget.getAccessBytes(execution.getDetail());
    for (int index = pending.accessIndex; index < pending.accessEndIndex; index++) {
      bytes +=
          MemoryBudget.getAccessBytes(accessedSlots[index].key.getEncoded())
              + MemoryBudget.getAccessBytes(accessedValues[index]);
    }
    return bytes;
  }

  @Override
  public byte @Nullable [] read(RecordKey key) {
    Slot slot = records.getSlot(key);
    byte[] value = records.read(slot);
    recordAccess(slot, value);
    return value;
  }

  /** An older command must read what it did at the members that have flushed it. */
  @Override
  public boolean holdsPartition(RecordKey key) {
    return CommandFeature.EXCEPTION_INDEX.isEnabledIn(commandVersion)
        || !ExceptionIndex.isIndexKey(key);
  }

  /** Defers the write while speculating, so that it runs in its turn. */
  @Override
  public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
    hasRangeRead = true;
    if (records.isSpeculating()) {
      return RecordReader.super.listKeys(start, end, limit);
    }
    rangeReadCount++;
    // An empty range also tells something of its partition, which the verdict must therefore list.
    var _ = read(start);
    return records.listKeys(start, end, limit);
  }

  /** Passes compare only values, so this takes a final pass, as a range read does. */
  @Override
  public long readVersion(RecordKey key) {
    hasRangeRead = true;
    if (records.isSpeculating()) {
      return RecordReader.super.readVersion(key);
    }
    return read(key) == null ? 0 : records.readVersion(records.getSlot(key));
  }

  private boolean hasChangedRead(PendingWrite pending) {
    for (int index = pending.accessIndex, end = index + pending.readCount; index < end; index++) {
      if (!Arrays.equals(accessedValues[index], records.read(accessedSlots[index]))) {
        return true;
      }
    }
    return false;
  }

  private Execution execute(PendingWrite pending, Catalog catalog, String replicaSet) {
    executionCount++;
    startExecution(pending);
    int startRangeReadCount = rangeReadCount;
    long startSteps = executor.getTotalCostSteps();
    Execution execution = evaluateWrite(pending, catalog, replicaSet);
    long costSteps =
        executor.getTotalCostSteps()
            - startSteps
            + StepBudget.computeAccessSteps(
                commandVersion,
                execution,
                accessCount - pending.accessIndex,
                rangeReadCount - startRangeReadCount);
    finishExecution(
        pending, catalog, execution, StepBudget.computeExcessSteps(pending.write, costSteps));
    return execution;
  }

  /** A large block does not stay in the processor's cache from one pass to the next. */
  private void prefetchWrites(PendingWrite first) {
    long sum = 0;
    PendingWrite pending = first;
    for (int count = 0;
        pending != null && count < PREFETCHED_WRITE_COUNT;
        count++, pending = pending.next) {
      pending.prefetchedPass = records.getPass();
      if (pending.execution != null) {
        sum += loadExecution(pending);
      } else {
        sum += pending.write.loadBytes() + Prefetching.loadBytes(pending.predictedResult);
        sum +=
            pending.predictedSlot == null ? 0 : records.getTable().loadSlot(pending.predictedSlot);
      }
    }
    Prefetching.keepLoads(sum);
  }

  private int loadExecution(PendingWrite pending) {
    Execution execution = pending.execution;
    int sum = execution == null ? 0 : Prefetching.loadBytes(execution.getDetail());
    for (int index = pending.accessIndex; index < pending.accessEndIndex; index++) {
      sum +=
          Prefetching.loadBytes(accessedSlots[index].key.getEncoded())
              + Prefetching.loadBytes(accessedValues[index]);
    }
    return sum + Prefetching.loadBytes(pending.predictedResult);
  }

  private Execution evaluateWrite(PendingWrite pending, Catalog catalog, String replicaSet) {
    Write write = pending.write;
    if (!isAcceptedBy(catalog, write, replicaSet)) {
      return Execution.createConflict(
          Execution.FORBIDDEN,
          "site " + write.getSite() + " is not in replica set " + replicaSet,
          Map.of("site", write.getSite()));
    }
    return pending.rerun == null
        ? executor.execute(catalog, write, this)
        : pending.rerun.execute(executor, catalog, this);
  }

  /** Makes the accesses that are recorded next the reads of an execution of {@code pending}. */
  void startExecution(PendingWrite pending) {
    hasRangeRead = false;
    pending.accessIndex = accessCount;
  }

  /** Makes {@code execution}, with the recorded reads, the latest one of {@code pending}. */
  void finishExecution(
      PendingWrite pending, Catalog catalog, Execution execution, long excessSteps) {
    Write write = pending.write;
    pending.hasRangeRead = hasRangeRead;
    pending.readCount = accessCount - pending.accessIndex;
    for (int index = 0; index < execution.getEffectCount(); index++) {
      recordAccess(records.getSlot(execution.getEffectKey(index)), execution.getEffectValue(index));
    }
    pending.accessEndIndex = accessCount;
    pending.execution = execution;
    pending.excessSteps = excessSteps;
    pending.catalogIdentity = catalog.getIdentity();
    // A binding conflict repeats what its site read, and reads nothing here.
    pending.partitions =
        execution.getOutcome() == Outcome.CONFLICT && write.getBindingReason() != null
            ? ArgumentPartitions.listPartitions(catalog, write)
            : listAccessedPartitions(pending.accessIndex);
    pending.mispredicted =
        !pending.isPredictedSuccess(execution.getOutcome(), execution.getDetail())
            && isMispredicted(write, execution);
  }

  private List<String> listAccessedPartitions(int firstIndex) {
    RecordKey firstKey = null;
    Set<String> names = null;
    for (int index = firstIndex; index < accessCount; index++) {
      RecordKey key = accessedSlots[index].key;
      if (key.isInternal()) {
        continue;
      }
      if (firstKey == null) {
        firstKey = key;
      } else if (!key.hasSamePartition(firstKey)) {
        names = names == null ? new TreeSet<>(List.of(firstKey.getPartition())) : names;
        names.add(key.getPartition());
      }
    }
    if (firstKey == null || names != null) {
      return names == null ? List.of() : List.copyOf(names);
    }
    if (lastPartitionKey == null || !firstKey.hasSamePartition(lastPartitionKey)) {
      lastPartitionKey = firstKey;
      lastPartitions = singlePartitionLists.computeIfAbsent(firstKey.getPartition(), List::of);
    }
    return lastPartitions;
  }

  /** A node may submit only the writes that its own replica set accepted. */
  static boolean isAcceptedBy(Catalog catalog, Write write, String replicaSet) {
    SiteRecord site = catalog.getAcceptingOrRetiredSite(write);
    return site != null
        ? site.replicaSet().equals(replicaSet)
        : replicaSet.equals(Catalog.HEADQUARTERS) && write.getSite().equals(replicaSet);
  }

  void recordAccess(Slot slot, byte @Nullable [] value) {
    if (accessCount == accessedSlots.length) {
      accessedSlots = Arrays.copyOf(accessedSlots, 2 * accessCount);
      accessedValues = Arrays.copyOf(accessedValues, 2 * accessCount);
    }
    if (!records.isSpeculating() && !slot.isStale) {
      hasReachedUnmarkedKey |= slot.isExecutionKey;
      slot.isStale = !slot.isExecutionKey;
    }
    records.getTable().markExecutionKey(slot);
    accessedSlots[accessCount] = slot;
    accessedValues[accessCount++] = value;
  }
}
