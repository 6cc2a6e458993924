package io.oxbow.engine.transaction;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.CounterTrace;
import io.oxbow.engine.expression.EvaluationException;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.expression.Frame;
import io.oxbow.engine.expression.RecordAccess;
import io.oxbow.engine.procedure.Completion;
import io.oxbow.engine.procedure.PartitionNames;
import io.oxbow.engine.procedure.PinnedVariable;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.procedure.ProgramFeature;
import io.oxbow.engine.record.CatalogUse;
import io.oxbow.engine.record.CounterRange;
import io.oxbow.engine.record.DeferredException;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.RecordLayout;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.value.CounterShift;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.RecordHead;
import io.oxbow.engine.write.WriteFeature;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The records that one execution has read or written, and the rights that apply to it. Reused for
 * the next execution, and owned by the thread of its executor or validator.
 */
public final class Transaction implements RecordAccess {

  /** A write uses few records, so they are searched linearly and the objects are reused. */
  private static final class Entry {
    int partition;
    int key;
    int value;
    boolean isWritten;

    /** Whether only the first execution of a write reads the record, for an observation. */
    boolean isOnlyObserved;

    RecordKey recordKey = PLACEHOLDER_KEY;
  }

  /** No shift makes such a record large enough to be split. */
  private static final int MAX_COUNTER_ROW_BYTES =
      RecordLayout.MIN_BODY_BYTES - 2 * Encoding.MAX_HEADER_BYTES;

  /** A counter's length affects the cost, so a traced execution must be far from every limit. */
  private static final int MAX_TRACED_STEPS = 10_000;

  /** Beyond this many entries, a later program finds them by hash, at the cost of this many. */
  private static final int MAX_SEARCHED_ENTRIES = 32;

  private static final int NO_PARTITION = -1;
  private static final RecordKey PLACEHOLDER_KEY = RecordKey.of("", "");

  private final Frame frame;
  private final WriteContext context;
  private final RangeReads rangeReads;

  /** Null outside an executor, where no restriction applies. */
  private final @Nullable GuardRunner guards;

  private Entry[] entries = {};
  private int entryCount;

  /** A prefix of the entries, which {@link #findHashedEntry} extends. */
  private final Map<RecordKey, Entry> entriesByKey = new HashMap<>();

  private boolean hashesEntries;
  private int writtenCount;
  private int rangeReadCount;
  private final List<RecordKey> rangePartitions = new ArrayList<>();
  private final List<RecordKey> observedRangePartitions = new ArrayList<>();
  private Catalog catalog = Catalog.EMPTY;
  private RecordReader reader = _ -> null;

  /** The state before the write, which {@link #reader} is not while a record rule runs. */
  private RecordReader baseReader = _ -> null;

  /** The partitions outside the catalog that this write has found to exist. */
  private final Set<String> unlistedPartitions = new HashSet<>();

  /** Null at headquarters, which may read every partition. */
  private @Nullable SiteRecord site;

  /** The partitions that headquarters may not write. */
  private PartitionSet ownedPartitions = PartitionSet.EMPTY;

  /** Whether the execution may write {@link AuditRunner#PARTITION}, and no other partition. */
  private boolean isAudit;

  /** The references that last passed each check. Most writes use one partition throughout. */
  private int writablePartition;

  private int heldPartition;

  /** Not null while a traced execution has yet to read the record that it traces. */
  private @Nullable Predicate<RecordKey> isCounterCandidate;

  private byte[] counterName = {};

  /** The record whose counter the execution traces, if any, and its row. */
  private @Nullable RecordKey counterKey;

  private byte @Nullable [] counterRow;
  private @Nullable CounterRange counterRange;

  public Transaction(WriteContext context) {
    this(context, null);
  }

  public Transaction(WriteContext context, @Nullable GuardRunner guards) {
    this.guards = guards;
    this.context = context;
    frame = new Frame(this, context);
    rangeReads = new RangeReads(frame, this, context);
  }

  public WriteContext getContext() {
    return context;
  }

  public Frame getFrame() {
    return frame;
  }

  public RangeReads getRangeReads() {
    return rangeReads;
  }

  /** Returns the site whose rights apply, or null for headquarters. */
  public @Nullable SiteRecord getRights() {
    return site;
  }

  public void reset(
      Catalog currentCatalog, @Nullable SiteRecord acceptingSite, RecordReader recordReader) {
    catalog = currentCatalog;
    ownedPartitions = catalog.getOwners().getAllPartitions();
    site = acceptingSite;
    isAudit = false;
    baseReader = recordReader;
    unlistedPartitions.clear();
    restart(recordReader);
  }

  /** Lets this execution write partitions that have an owner. */
  public void overrideOwners() {
    ownedPartitions = PartitionSet.EMPTY;
  }

  /** Gives this execution, which has the rights of headquarters, those of an audit. */
  void beginAudit() {
    isAudit = true;
  }

  /** Starts another execution with the same rights. */
  public void restart(RecordReader recordReader) {
    reader = recordReader;
    isCounterCandidate = null;
    counterKey = null;
    counterRow = null;
    counterRange = null;
    entryCount = 0;
    entriesByKey.clear();
    hashesEntries = false;
    writtenCount = 0;
    rangeReads.reset();
    rangeReadCount = 0;
    rangePartitions.clear();
    observedRangePartitions.clear();
    writablePartition = NO_PARTITION;
    heldPartition = NO_PARTITION;
  }

  /** Runs the body of {@code procedure}, whose arguments are bound. */
  public Execution runProcedure(Procedure procedure) {
    return runProcedure(procedure, null);
  }

  public Execution runProcedure(Procedure procedure, @Nullable PinnedVariable variable) {
    hashesEntries = procedure.hasFeature(ProgramFeature.HASHED_ENTRIES);
    Completion completion;
    try {
      completion = variable == null ? procedure.run(frame) : procedure.runPinned(frame, variable);
    } catch (EvaluationException e) {
      throw context.hasFeature(WriteFeature.ERROR_LOCATIONS) ? locateError(procedure, e) : e;
    }
    frame.checkColdCost();
    return switch (completion) {
      case APPLIED -> createExecution(Outcome.APPLIED, procedure.getOutput(frame));
      case MERGED -> createExecution(Outcome.MERGED, procedure.getOutput(frame));
      case REJECTED -> createConflict(procedure.getOutput(frame));
      case CONTINUE ->
          throw new AbortException(
              AbortException.MALFORMED_WRITE, "program ended without an outcome");
    };
  }

  private EvaluationException locateError(Procedure procedure, EvaluationException error) {
    ErrorLocator locator = new ErrorLocator(frame, error);
    for (int index = 0; index < entryCount; index++) {
      locator.addRecord(entries[index].recordKey, entries[index].value);
    }
    return locator.createError(procedure.findPath(error));
  }

  /**
   * Runs the body like {@link #runProcedure}, and prepares {@link #findCounterRange} for the first
   * record that it reads which has the procedure's counter and satisfies {@code isCandidate}.
   */
  public Execution traceProcedure(Procedure procedure, Predicate<RecordKey> isCandidate) {
    Procedure tracing = procedure.getTracingCopy();
    List<byte[]> names = tracing.getCounterNames();
    // Preconditions are not traced, so they must not have read anything.
    if (names.isEmpty() || entryCount > 0 || rangeReadCount > 0) {
      return runProcedure(procedure);
    }
    CounterTrace trace = frame.getCounterTrace();
    CounterTrace totalTrace = frame.getTotalTrace();
    trace.reset(names.getFirst());
    totalTrace.reset(names.getLast());
    if (names.size() == 1) {
      totalTrace.invalidate();
    }
    isCounterCandidate = isCandidate;
    counterName = names.getFirst();
    long startCostSteps = frame.getTotalCostSteps();
    Execution execution = runProcedure(tracing);
    isCounterCandidate = null;
    RecordKey key = counterKey;
    byte[] row = counterRow;
    if (key == null
        || row == null
        || rangeReadCount > 0
        || frame.getTotalCostSteps() - startCostSteps > MAX_TRACED_STEPS) {
      return execution;
    }
    int output = procedure.getOutput(frame);
    int fieldIndex = CounterShift.findFieldIndex(row, names.getFirst());
    if (trace.isValid() && hasOnlyCounterEffect(trace, key, output, 0)) {
      byte[] totalName = names.getLast();
      boolean hasTotal =
          totalTrace.isUnlimited() && hasOnlyCounterEffect(totalTrace, key, output, 0);
      int totalIndex =
          hasTotal ? CounterShift.findFieldIndex(row, totalName) : CounterShift.NO_FIELD;
      boolean mayGainTotal =
          hasTotal
              && totalIndex == CounterShift.NO_FIELD
              && !totalTrace.hasUsedField()
              && row.length + totalName.length <= MAX_COUNTER_ROW_BYTES
              && hasOnlyCounterEffect(totalTrace, key, output, totalName.length);
      counterRange =
          new CounterRange(
              fieldIndex,
              trace.getMaxDecrease(),
              trace.getMaxIncrease(),
              totalIndex,
              mayGainTotal ? totalName : null);
    }
    return execution;
  }

  /** Returns null unless the last execution was traced and has a range. */
  public @Nullable CounterRange findCounterRange() {
    return counterRange;
  }

  /** Returns the record of a range from {@link #findCounterRange}. */
  public RecordKey getCounterKey() {
    return Objects.requireNonNull(counterKey);
  }

  /**
   * Returns whether what is written to {@code key}, and nothing else, depends on the counter, and
   * stays small with {@code addedBytes} more.
   */
  private boolean hasOnlyCounterEffect(
      CounterTrace trace, RecordKey key, int output, int addedBytes) {
    for (int index = 0; index < entryCount; index++) {
      Entry entry = entries[index];
      boolean isCounter = entry.recordKey.equals(key);
      if (entry.isWritten
          && (trace.isDependent(entry.value) != isCounter
              || (isCounter
                  && frame.getEnd(entry.value) - entry.value + addedBytes
                      > MAX_COUNTER_ROW_BYTES))) {
        return false;
      }
    }
    return !trace.isDependent(output);
  }

  @Override
  public boolean canRead(int partition) {
    return canWrite(partition)
        || site == null
        || containsPartition(site.subscriptions(), partition);
  }

  @Override
  public boolean canWrite(int partition) {
    if (partition != writablePartition
        && (site == null
            ? containsPartition(ownedPartitions, partition)
            : !containsPartition(site.writablePartitions(), partition))) {
      return false;
    }
    writablePartition = partition;
    return true;
  }

  @Override
  public int read(int partition, int key) {
    checkAccess(partition, false);
    Entry entry = findEntry(partition, key);
    if (entry == null) {
      entry = addEntry(partition, key);
      byte[] value = reader.read(entry.recordKey);
      entry.value = value == null ? Frame.NULL : frame.appendRecord(value);
      if (isCounterCandidate != null
          && value != null
          && value[0] == Encoding.MAP
          && value.length <= MAX_COUNTER_ROW_BYTES
          && CounterShift.findFieldIndex(value, counterName) != CounterShift.NO_FIELD
          && isCounterCandidate.test(entry.recordKey)) {
        isCounterCandidate = null;
        counterKey = entry.recordKey;
        counterRow = value;
        frame.getCounterTrace().addDependent(entry.value);
        frame.getTotalTrace().addDependent(entry.value);
      }
    }
    entry.isOnlyObserved &= context.isObserving();
    return entry.value;
  }

  @Override
  public int scan(int partition, int prefix, int limit) {
    beginRangeRead(partition);
    return rangeReads.scanRecords(reader, partition, prefix, limit);
  }

  @Override
  public int lookUp(int partition, int index, int values, int from, int to, int limit) {
    beginRangeRead(partition);
    return rangeReads.lookUpRecords(catalog, reader, partition, index, values, from, to, limit);
  }

  private void beginRangeRead(int partition) {
    checkAccess(partition, false);
    if (++rangeReadCount > ExecutionLimits.MAX_RANGE_READS) {
      throw AbortException.createLimitExceeded("range read count", ExecutionLimits.MAX_RANGE_READS);
    }
    RecordKey partitionKey = RecordKey.of(frame.getString(partition), "");
    checkAvailable(partitionKey);
    (context.isObserving() ? observedRangePartitions : rangePartitions).add(partitionKey);
    // The reader and the index entries show the state before the write.
    for (int index = 0; index < entryCount; index++) {
      if (entries[index].isWritten && frame.areEqual(entries[index].partition, partition)) {
        throw new EvaluationException(
            "scan and lookup must precede the write's changes of partition '"
                + frame.getString(partition)
                + "'");
      }
    }
  }

  @Override
  public void write(int partition, int key, int value) {
    checkAccess(partition, true);
    Entry entry = findEntry(partition, key);
    if (entry == null) {
      entry = addEntry(partition, key);
    }
    if (!entry.isWritten && ++writtenCount > ExecutionLimits.MAX_RECORDS) {
      throw AbortException.createLimitExceeded("written record count", ExecutionLimits.MAX_RECORDS);
    }
    entry.isWritten = true;
    entry.isOnlyObserved = false;
    entry.value = value;
  }

  /** See {@code WriteExecutor.takeUsedKeys}. */
  public List<RecordKey> takeUsedKeys() {
    List<RecordKey> keys = new ArrayList<>(rangePartitions);
    boolean hasFailedObservation = context.isObserving();
    if (hasFailedObservation) {
      keys.addAll(observedRangePartitions);
    }
    rangePartitions.clear();
    observedRangePartitions.clear();
    for (int index = 0; index < entryCount; index++) {
      if (hasFailedObservation || !entries[index].isOnlyObserved) {
        keys.add(entries[index].recordKey);
      }
    }
    entryCount = 0;
    entriesByKey.clear();
    return keys;
  }

  /** Copies the effects out of the frame, in the order in which their records were first used. */
  private Execution createExecution(Outcome outcome, int result) {
    RecordKey[] keys = new RecordKey[writtenCount];
    byte[][] values = new byte[writtenCount][];
    int effectCount = 0;
    int writtenBytes = 0;
    for (int index = 0; index < entryCount; index++) {
      Entry entry = entries[index];
      if (entry.isWritten) {
        keys[effectCount] = entry.recordKey;
        if (entry.value != Frame.NULL) {
          int coldBytes =
              frame.isHead(entry.value)
                  ? new RecordHead(frame.getBytes(), entry.value).getColdByteCount()
                  : 0;
          values[effectCount] =
              ValueLimits.copyValueOrHead(
                  frame, entry.value, "record", ExecutionLimits.MAX_RECORD_BYTES - coldBytes);
          writtenBytes += values[effectCount].length + coldBytes;
          if (writtenBytes > ExecutionLimits.MAX_WRITTEN_BYTES) {
            throw AbortException.createLimitExceeded(
                "written byte count", ExecutionLimits.MAX_WRITTEN_BYTES);
          }
        }
        effectCount++;
      }
    }
    boolean hasResult = frame.getTag(result) != Encoding.NULL;
    return new Execution(
        outcome,
        hasResult
            ? ValueLimits.copyValue(frame, result, "result", ExecutionLimits.MAX_RESULT_BYTES)
            : null,
        keys,
        values);
  }

  private Execution createConflict(int reason) {
    return Execution.createConflict(
        ValueLimits.copyValue(frame, reason, "reason", ExecutionLimits.MAX_RESULT_BYTES));
  }

  private void checkAccess(int partition, boolean isWrite) {
    if (partition == writablePartition) {
      return;
    }
    frame.checkString(partition);
    if (isAudit) {
      checkAuditAccess(frame.getString(partition), isWrite);
      return;
    }
    boolean isValid =
        PartitionNames.isValid(
            frame.getBytes(), frame.getContentStart(partition), frame.getEnd(partition));
    if (!isValid || !(isWrite ? canWrite(partition) : canRead(partition))) {
      throw new AbortException(
          Execution.FORBIDDEN,
          "site '%s' may not %s partition '%s'"
              .formatted(
                  site == null ? Catalog.HEADQUARTERS : site.name(),
                  isWrite ? "write" : "read",
                  frame.abbreviateString(partition)));
    }
  }

  private static void checkAuditAccess(String partition, boolean isWrite) {
    byte[] name = partition.getBytes(StandardCharsets.UTF_8);
    if (!partition.equals(AuditRunner.PARTITION)
        && (isWrite || !PartitionNames.isValid(name, 0, name.length))) {
      throw new AbortException(
          Execution.FORBIDDEN,
          "an audit may not %s partition '%.64s'".formatted(isWrite ? "write" : "read", partition));
    }
  }

  /** A site's rights name only partitions that exist, so only headquarters can mistype one. */
  private void checkAvailable(RecordKey key) {
    if (!reader.holdsPartition(key)) {
      throw new DeferredException();
    }
    if (site == null
        && !isAudit
        && context.hasFeature(WriteFeature.KNOWN_PARTITIONS)
        && !hasPartition(key.getPartition())) {
      throw PartitionNames.createUnknownError("partition", key.getPartition());
    }
  }

  @Override
  public boolean isPartition(int value) {
    frame.checkComplete(value);
    return Encoding.isString(frame.getTag(value))
        && PartitionNames.isValid(
            frame.getBytes(), frame.getContentStart(value), frame.getEnd(value))
        && hasPartition(frame.getString(value));
  }

  /** A partition of no site exists while it has a record, which an admin's import must create. */
  private boolean hasPartition(String name) {
    context.addCatalogUse(CatalogUse.TOPOLOGY);
    if (!catalog.lacksPartition(name) || unlistedPartitions.contains(name)) {
      return true;
    }
    frame.chargeSteps(RangeReads.STEPS_PER_RANGE_READ);
    boolean exists =
        context.allowsUnknownPartitions()
            || (site == null && SplitRecords.hasAnyRecord(baseReader, name));
    if (exists) {
      unlistedPartitions.add(name);
    }
    return exists;
  }

  @Override
  public boolean wasDeleted(int partition, int key) {
    checkAccess(partition, false);
    frame.chargeSteps(MAX_SEARCHED_ENTRIES);
    return reader instanceof RecordRules rules && rules.wasDeleted(createRecordKey(partition, key));
  }

  @Override
  public int findRestriction(int key, int record) {
    if (frame.getTag(record) != Encoding.NULL && !isUnchangedRecord(key, record)) {
      context.addCatalogUse(CatalogUse.RESTRICTIONS);
    }
    return guards == null ? Frame.NULL : guards.findRestriction(frame, key, record);
  }

  /** Returns whether the write read {@code record} under {@code key}. It charges no steps. */
  private boolean isUnchangedRecord(int key, int record) {
    byte[] bytes = frame.getBytes();
    int searchedCount =
        reader instanceof RecordRules ? 0 : Math.min(entryCount, MAX_SEARCHED_ENTRIES);
    for (int index = 0; index < searchedCount; index++) {
      Entry entry = entries[index];
      if (entry.value == record && !entry.isWritten) {
        return Arrays.equals(
            bytes, key, frame.getEnd(key), bytes, entry.key, frame.getEnd(entry.key));
      }
    }
    return false;
  }

  private boolean containsPartition(PartitionSet partitions, int partition) {
    return partitions.contains(
        frame.getBytes(), frame.getContentStart(partition), frame.getEnd(partition));
  }

  private @Nullable Entry findEntry(int partition, int key) {
    if (hashesEntries && entryCount > MAX_SEARCHED_ENTRIES) {
      return findHashedEntry(createRecordKey(partition, key));
    }
    frame.chargeSteps(entryCount);
    for (int index = 0; index < entryCount; index++) {
      Entry entry = entries[index];
      if ((entry.key == key || frame.areEqual(entry.key, key))
          && (entry.partition == partition || frame.areEqual(entry.partition, partition))) {
        return entry;
      }
    }
    return null;
  }

  private @Nullable Entry findHashedEntry(RecordKey key) {
    frame.chargeSteps(MAX_SEARCHED_ENTRIES);
    for (int index = entriesByKey.size(); index < entryCount; index++) {
      entriesByKey.put(entries[index].recordKey, entries[index]);
    }
    return entriesByKey.get(key);
  }

  private Entry addEntry(int partition, int key) {
    RecordKey recordKey = createRecordKey(partition, key);
    if (partition != heldPartition) {
      checkAvailable(recordKey);
    }
    heldPartition = partition;
    int maxCount = hashesEntries ? ExecutionLimits.MAX_USED_RECORDS : ExecutionLimits.MAX_RECORDS;
    if (entryCount == maxCount) {
      throw AbortException.createLimitExceeded("record count", maxCount);
    }
    if (entryCount == entries.length) {
      growEntries();
    }
    Entry entry = entries[entryCount++];
    entry.partition = partition;
    entry.key = key;
    entry.isWritten = false;
    entry.isOnlyObserved = true;
    entry.value = Frame.NULL;
    entry.recordKey = recordKey;
    return entry;
  }

  private void growEntries() {
    entries = Arrays.copyOf(entries, Math.max(entryCount * 2, 8));
    for (int index = entryCount; index < entries.length; index++) {
      entries[index] = new Entry();
    }
  }

  private RecordKey createRecordKey(int partition, int key) {
    frame.checkString(key);
    int keyStart = frame.getContentStart(key);
    int keyLength = frame.getEnd(key) - keyStart;
    if (keyLength == 0 || keyLength > RecordKey.MAX_KEY_BYTES) {
      throw new EvaluationException(
          "key has " + keyLength + " bytes, expected 1 to " + RecordKey.MAX_KEY_BYTES);
    }
    byte[] bytes = frame.getBytes();
    return RecordKey.copyOf(
        bytes,
        frame.getContentStart(partition),
        frame.getEnd(partition),
        keyStart,
        keyStart + keyLength);
  }
}
