package io.oxbow.commit.execution;

import com.google.protobuf.ByteString;
import io.oxbow.commit.execution.ConflictComponents.KeyHistory;
import io.oxbow.commit.execution.DecodedSection.StampedWrites;
import io.oxbow.commit.execution.HintedUpload.OriginRange;
import io.oxbow.commit.execution.HintedWrites.Shape;
import io.oxbow.commit.execution.records.Slot;
import io.oxbow.commit.hints.HintAssumptions;
import io.oxbow.commit.hints.HintFormat;
import io.oxbow.commit.hints.HintFormat.RunningMaximum;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SessionMarks;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteFeature;
import io.oxbow.replication.Blocks;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.wire.Hint;
import io.oxbow.runtime.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Serializes one block's speculation in the {@link HintFormat}, on the thread that owns it. */
public final class HintEncoder {
  /** For sizing only. */
  private static final int KEY_BYTES_PER_WRITE = 128;

  private static final int FREE_KEY_BYTES_PER_WRITE = 16;
  private static final int RESULT_BYTES_PER_WRITE = 96;

  /** The hint carries the writes that members parse if they are at most this rare. */
  private static final int MIN_WRITES_PER_CARRIED_WRITE = 4;

  private static final class SessionEntry {
    final int index;
    final RunningMaximum sequences = new RunningMaximum();
    final RunningMaximum acknowledgements = new RunningMaximum();

    SessionEntry(int index) {
      this.index = index;
    }
  }

  private final CommandWriteRunner runner;
  private final DecodedSection.Upload upload;
  private final List<PendingWrite> writes = new ArrayList<>();
  private final ConflictComponents components;
  private final ByteWriter keys;
  private final ByteWriter freeKeys;
  private final ByteWriter results;
  private final ByteWriter contentHashes;

  /** Filled from its end. */
  private final ByteBuffer baseChecksums;

  private int baseChecksumBytes;
  private final RunningMaximum keyComponents = new RunningMaximum();
  private final RunningMaximum firstWrites = new RunningMaximum();
  private final RunningMaximum writeComponents = new RunningMaximum();
  private final RunningMaximum effectKeys = new RunningMaximum();
  private final Map<SessionProgress, SessionEntry> sessions = new LinkedHashMap<>();
  private final Map<Shape, Integer> shapeIndexes = new LinkedHashMap<>();
  private final boolean carriesWrites;

  /** For each key of the block, its index among the components' keys or among the free ones. */
  private final int[] encodedKeyIndexes;

  /** For each free key, the value that a decoder has at this point. */
  private final List<byte @Nullable []> freeValues = new ArrayList<>();

  private @Nullable Shape lastShape;
  private int lastShapeIndex;
  private int keyCount;
  private int effectCount;
  private long maxChargeBytes;

  /** The highest version of a value that the hint calls committed. */
  private long maxCommittedVersion;

  /** Encodes the executions of {@code upload}, which ran with {@code catalog}. */
  private HintEncoder(
      CommandWriteRunner runner,
      DecodedSection.Upload upload,
      Catalog catalog,
      Predicate<RecordKey> isShared,
      @Nullable HintInputs inputs) {
    this.runner = runner;
    this.upload = upload;
    upload.entries().forEach(entry -> writes.addAll(entry.writes()));
    components = new ConflictComponents(runner, writes, catalog, isShared);
    if (inputs != null) {
      inputs.restoreBases(components.keys);
    }
    keys = new ByteWriter(KEY_BYTES_PER_WRITE * writes.size());
    freeKeys = new ByteWriter(FREE_KEY_BYTES_PER_WRITE * writes.size());
    results = new ByteWriter(RESULT_BYTES_PER_WRITE * writes.size());
    contentHashes = new ByteWriter(Long.BYTES * writes.size());
    carriesWrites = countParsedWrites() * MIN_WRITES_PER_CARRIED_WRITE <= writes.size();
    encodedKeyIndexes = new int[components.keys.size()];
    baseChecksums = ByteBuffer.allocate(Integer.BYTES * components.keys.size());
    // The keys are in the order of their first writes, so one visit of each write's objects does.
    int keyIndex = 0;
    for (int index = 0; index < writes.size(); index++) {
      runner.prefetchExecutions(writes, index);
      while (keyIndex < components.keys.size()
          && components.keys.get(keyIndex).firstWriteIndex == index) {
        addKey(components.keys.get(keyIndex++));
      }
      PendingWrite pending = writes.get(index);
      if (components.getComponent(index) != ConflictComponents.NONE) {
        results.writeVarint(HintFormat.WRITE_IN_COMPONENT);
        writeComponents.writeValue(results, components.getComponent(index));
        writeResult(pending);
      } else if (ConflictComponents.hasReusableExecution(runner, pending, catalog)) {
        results.writeVarint(HintFormat.WRITE_WITH_EXECUTION);
        writeCarriedWrite(pending.write);
        writeExecution(pending);
      } else {
        results.writeVarint(HintFormat.WRITE_WITHOUT_EXECUTION);
        writeCarriedWrite(pending.write);
      }
    }
  }

  /**
   * Returns the hint of a {@code job} that has speculated {@code block} from {@code base}, or null
   * if only the ordinary path can run the block.
   */
  public static Hint.@Nullable Builder encodeHint(
      CommandJob job,
      CommitState state,
      AppliedState base,
      Command.Section block,
      ByteString blockDigest) {
    AppliedState applied = state.getApplied();
    HintEncoder encoder =
        Command.selectFormatVersion(base.catalog())
                == Command.selectFormatVersion(applied.catalog())
            ? createEncoder(job, state, applied.catalog(), block, /* inputs= */ null)
            : null;
    if (encoder == null) {
      return null;
    }
    // The cache shows a command's changes before its state is published.
    long lastReadIndex = applied.index() + (encoder.maxCommittedVersion > applied.csn() ? 1 : 0);
    ByteWriter body =
        encoder.buildBody(
            new HintAssumptions(
                base.getBranchId(),
                base.csn(),
                lastReadIndex,
                state.getFirstCatalogIndex(applied),
                applied.index()));
    ByteWriter inputs = HintInputs.encodeInputs(encoder.components);
    return Math.max(body.getLength(), inputs.getLength()) > HintFormat.MAX_BODY_BYTES
        ? null
        : HintFormat.compressBody(blockDigest, body)
            .setDerivation(HintFormat.createDerivation(block, inputs));
  }

  /**
   * Returns null if only the ordinary path can run {@code block}.
   *
   * @param inputs the source of the committed bases in a {@link HintReplay}, and otherwise null
   */
  static @Nullable HintEncoder createEncoder(
      CommandJob job,
      CommitState state,
      Catalog catalog,
      Command.Section block,
      @Nullable HintInputs inputs) {
    if (!(job.getDecodedSection(0) instanceof DecodedSection.Upload upload
        && canEncode(block, upload, job.getRunner(), catalog))) {
      return null;
    }
    SessionMarks marks = state.getSessionMarks(catalog);
    return new HintEncoder(
        job.getRunner(), upload, catalog, key -> marks.needsMark(key, block.replicaSet()), inputs);
  }

  /**
   * Returns whether each write that {@code section} declares takes one CSN under {@code catalog},
   * unless its entry has run before, and whether all executions had and kept that catalog.
   */
  private static boolean canEncode(
      Command.Section section,
      DecodedSection.Upload upload,
      CommandWriteRunner runner,
      Catalog catalog) {
    long writeCount = 0;
    for (StampedWrites entry : upload.entries()) {
      if (entry.findForeignSite(upload.source(), catalog) != null) {
        return false;
      }
      for (PendingWrite pending : entry.writes()) {
        if (runner.findCurrentExecution(pending) != null
            && (pending.changesCatalog || !catalog.getIdentity().equals(pending.catalogIdentity))) {
          return false;
        }
      }
      writeCount += entry.writes().size();
    }
    return writeCount > 0 && writeCount == Blocks.peekWriteCount(section.payload());
  }

  ByteWriter buildBody(HintAssumptions assumptions) {
    ByteWriter body =
        new ByteWriter(
            4096
                + keys.getLength()
                + freeKeys.getLength()
                + results.getLength()
                + contentHashes.getLength()
                + baseChecksumBytes);
    body.writeByte(HintFormat.VERSION);
    assumptions.writeTo(body);
    Vectors.writeVector(body, upload.base());
    writeOrigins(body);
    body.writeVarint(maxChargeBytes);
    body.writeVarint(components.getComponentCount());
    body.writeVarint(keyCount);
    body.writeRaw(keys.getBuffer(), 0, keys.getLength());
    body.writeVarint(freeValues.size());
    body.writeRaw(freeKeys.getBuffer(), 0, freeKeys.getLength());
    body.writeVarint(sessions.size());
    sessions.keySet().forEach(session -> body.writeBytes(session.key.getEncoded()));
    body.writeVarint(shapeIndexes.size());
    shapeIndexes.keySet().forEach(shape -> shape.writeTo(body));
    body.writeVarint(effectCount);
    body.writeVarint(writes.size());
    body.writeRaw(results.getBuffer(), 0, results.getLength());
    body.writeRaw(contentHashes.getBuffer(), 0, contentHashes.getLength());
    body.writeRaw(
        baseChecksums.array(), baseChecksums.capacity() - baseChecksumBytes, baseChecksumBytes);
    return body;
  }

  private int countParsedWrites() {
    int count = 0;
    for (int index = 0; index < writes.size(); index++) {
      if (components.getComponent(index) == ConflictComponents.NONE
          || writes.get(index).mispredicted) {
        count++;
      }
    }
    return count;
  }

  private void writeOrigins(ByteWriter body) {
    Map<Long, OriginRange> origins = new LinkedHashMap<>();
    for (StampedWrites entry : upload.entries()) {
      origins.merge(
          entry.originId(),
          new OriginRange(entry.originId(), entry.timestamp(), entry.timestamp()),
          (earlier, later) ->
              new OriginRange(later.originId(), earlier.firstTimestamp(), later.lastTimestamp()));
    }
    body.writeVarint(origins.size());
    for (OriginRange origin : origins.values()) {
      body.writeLong(origin.originId());
      body.writeVarint(origin.firstTimestamp());
      body.writeVarint(origin.lastTimestamp());
    }
  }

  private void addKey(KeyHistory key) {
    if (components.getComponent(key.firstWriteIndex) == ConflictComponents.NONE) {
      encodedKeyIndexes[key.slot.hintIndex] = freeValues.size();
      writeFreeKey(key.slot);
    } else {
      encodedKeyIndexes[key.slot.hintIndex] = keyCount++;
      writeKey(key);
    }
  }

  private void writeKey(KeyHistory key) {
    Slot slot = key.slot;
    // The base may have been loaded only after the pass assumed its absence.
    boolean isCommitted =
        key.isRead && hasCommittedBase(slot) && Arrays.equals(key.firstValue, slot.baseValue);
    boolean isSpeculated = key.isRead && !isCommitted;
    keys.writeBytes(slot.key.getEncoded());
    boolean isWritten = key.lastWriterIndex != ConflictComponents.NONE;
    keys.writeByte(
        (key.isRead ? HintFormat.KEY_IS_READ : 0)
            | (isSpeculated ? HintFormat.KEY_IS_SPECULATED : 0)
            | (key.isShared ? HintFormat.KEY_IS_SHARED : 0)
            | (isWritten ? HintFormat.KEY_IS_WRITTEN : 0));
    keyComponents.writeValue(keys, components.getComponent(key.firstWriteIndex));
    firstWrites.writeValue(keys, key.firstWriteIndex);
    if (isWritten) {
      keys.writeVarint(key.lastWriterIndex - key.firstWriteIndex);
    }
    if (isSpeculated) {
      HintFormat.writeValue(keys, key.firstValue);
    } else {
      keys.writeVarint(isCommitted ? takeBaseVersion(slot) : 0);
    }
    if (isCommitted && slot.baseValue != null) {
      baseChecksumBytes += Integer.BYTES;
      baseChecksums.putInt(
          baseChecksums.capacity() - baseChecksumBytes,
          HintFormat.computeBaseChecksum(slot.baseValue));
    }
    if (isWritten) {
      HintFormat.writeValue(keys, key.lastValue);
    }
  }

  private void writeFreeKey(Slot slot) {
    boolean isCommitted = hasCommittedBase(slot);
    byte[] value = isCommitted ? slot.baseValue : null;
    freeKeys.writeBytes(slot.key.getEncoded());
    freeKeys.writeVarint(isCommitted ? takeBaseVersion(slot) + 1 : 0);
    if (value != null) {
      freeKeys.writeBytes(value);
    }
    freeValues.add(value);
  }

  private static boolean hasCommittedBase(Slot slot) {
    return slot.hasLocalBase() && (slot.baseValue == null || slot.baseVersion != 0);
  }

  /** Returns the version of a committed base, or 0 for no value, and counts it as relied on. */
  private long takeBaseVersion(Slot slot) {
    maxCommittedVersion = Math.max(maxCommittedVersion, slot.baseVersion);
    return slot.baseValue == null ? 0 : slot.baseVersion;
  }

  private void writeResult(PendingWrite pending) {
    Execution execution = Objects.requireNonNull(pending.execution);
    SessionEntry session =
        sessions.computeIfAbsent(pending.session, _ -> new SessionEntry(sessions.size()));
    results.writeVarint(session.index);
    session.sequences.writeValue(results, pending.sequence);
    session.acknowledgements.writeValue(results, pending.acknowledgedSequence);
    for (long required : pending.requires) {
      results.writeSignedVarint(pending.sequence - required);
    }
    results.writeSignedVarint(0);
    writeIndexedEffects(pending, execution);
    Shape shape = createShape(pending, execution);
    if (!shape.equals(lastShape)) {
      lastShape = shape;
      lastShapeIndex = shapeIndexes.computeIfAbsent(shape, _ -> shapeIndexes.size());
    }
    results.writeVarint(lastShapeIndex);
    HintFormat.writeValue(results, execution.getDetail());
    contentHashes.writeLong(pending.contentHash);
    if (pending.mispredicted) {
      writeCarriedWrite(pending.write);
    }
    maxChargeBytes += runner.getMaxChargeBytes(pending, execution);
  }

  /** Writes the keys that the history index lists for the write. */
  private void writeIndexedEffects(PendingWrite pending, Execution execution) {
    int count = 0;
    for (int index = 0; index < execution.getEffectCount(); index++) {
      count += execution.getEffectKey(index).isInternal() ? 0 : 1;
    }
    results.writeVarint(count);
    effectCount += count;
    int effectIndex = pending.accessIndex + pending.readCount;
    for (int index = effectIndex; index < effectIndex + execution.getEffectCount(); index++) {
      if (!runner.getAccessedSlot(index).key.isInternal()) {
        effectKeys.writeValue(results, getEncodedKeyIndex(index));
      }
    }
  }

  private void writeExecution(PendingWrite pending) {
    Execution execution = Objects.requireNonNull(pending.execution);
    results.writeByte(execution.getOutcome().getCode());
    HintFormat.writeValue(results, execution.getDetail());
    int effectIndex = pending.accessIndex + pending.readCount;
    results.writeVarint(pending.readCount);
    for (int index = pending.accessIndex; index < effectIndex; index++) {
      int keyIndex = getEncodedKeyIndex(index);
      byte[] value = runner.getAccessedValue(index);
      boolean isNew = !Arrays.equals(value, freeValues.set(keyIndex, value));
      results.writeVarint(2L * keyIndex + (isNew ? 1 : 0));
      if (isNew) {
        HintFormat.writeValue(results, value);
      }
    }
    results.writeVarint(execution.getEffectCount());
    for (int index = effectIndex; index < effectIndex + execution.getEffectCount(); index++) {
      freeValues.set(getEncodedKeyIndex(index), runner.getAccessedValue(index));
      results.writeVarint(getEncodedKeyIndex(index));
      HintFormat.writeValue(results, runner.getAccessedValue(index));
    }
  }

  private void writeCarriedWrite(Write write) {
    int length = carriesWrites ? write.getLength() : 0;
    results.writeVarint(length);
    results.writeRaw(write.getBuffer(), write.getOffset(), length);
  }

  private int getEncodedKeyIndex(int accessIndex) {
    return encodedKeyIndexes[runner.getAccessedSlot(accessIndex).hintIndex];
  }

  private static Shape createShape(PendingWrite pending, Execution execution) {
    int flags =
        (pending.repeatsPrediction(execution.getOutcome(), execution.getDetail())
                ? HintFormat.WRITE_REPEATS_PREDICTION
                : 0)
            | (pending.mispredicted ? HintFormat.WRITE_IS_MISPREDICTED : 0)
            | (WriteFeature.RESULT_CHANGES.isEnabledIn(pending.formatVersion)
                ? HintFormat.WRITE_HAS_RESULT_CHANGE
                : 0);
    return new Shape(execution.getOutcome(), flags, Objects.requireNonNull(pending.partitions));
  }
}
