package io.oxbow.commit.execution;

import io.oxbow.commit.execution.ConflictComponents.KeyHistory;
import io.oxbow.commit.execution.records.Predecessor;
import io.oxbow.commit.execution.records.Slot;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.hints.HintFormat;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * What a hint's body depends on besides its block and its catalog. With these inputs a second
 * member derives the same body, whatever its own state is. They need no trust, since the body lists
 * them as the conditions of its results.
 *
 * <pre>
 * inputs      = executedWrites firstValues bases (writeIndex+1 key value)* 0
 * firstValues = the value of each key whose first access is a read, in the order of those reads
 * bases       = for each key (0 if unknown | 2*version+1 if it has its first value | 2*version+2 value)
 * </pre>
 *
 * The last part has the values that a rule of the order wrote between two executions.
 */
final class HintInputs implements Predecessor {
  /** For sizing only. */
  private static final int VALUE_BYTES_PER_KEY = 64;

  private final BitSet executedWrites;
  private final ByteReader firstValues;
  private final ByteReader bases;
  private final ByteReader ruleValues;
  private long nextRuleWriteIndex;

  HintInputs(byte[] encoded) {
    ruleValues = new ByteReader(encoded);
    executedWrites = BitSet.valueOf(ruleValues.readBytes());
    firstValues = openPart(ruleValues);
    bases = openPart(ruleValues);
    nextRuleWriteIndex = ruleValues.readVarint() - 1;
  }

  static ByteWriter encodeInputs(ConflictComponents components) {
    ByteWriter firstValues = new ByteWriter(VALUE_BYTES_PER_KEY * components.keys.size());
    ByteWriter bases = new ByteWriter(Long.BYTES * components.keys.size());
    for (KeyHistory key : components.keys) {
      if (key.isRead) {
        HintFormat.writeValue(firstValues, key.firstValue);
      }
      if (!key.slot.hasLocalBase()) {
        bases.writeVarint(0);
      } else if (Arrays.equals(key.slot.baseValue, key.firstValue)) {
        bases.writeVarint(2 * key.slot.baseVersion + 1);
      } else {
        bases.writeVarint(2 * key.slot.baseVersion + 2);
        HintFormat.writeValue(bases, key.slot.baseValue);
      }
    }
    ByteWriter output = new ByteWriter(4096 + firstValues.getLength() + bases.getLength());
    output.writeBytes(components.executedWrites.toByteArray());
    writePart(output, firstValues);
    writePart(output, bases);
    for (ConflictComponents.RuleValue rule : components.ruleValues) {
      output.writeVarint(rule.writeIndex() + 1L);
      output.writeBytes(rule.key().getEncoded());
      HintFormat.writeValue(output, rule.value());
    }
    output.writeVarint(0);
    return output;
  }

  boolean isExecuted(int writeIndex) {
    return executedWrites.get(writeIndex);
  }

  /** Call it before each execution, in the order of the block. */
  void writeRuleValues(int writeIndex, WorkingSet records) {
    while (nextRuleWriteIndex == writeIndex) {
      Slot slot = records.getSlot(RecordKey.wrap(ruleValues.readBytes()));
      records.write(slot, /* version= */ 0, HintFormat.readValue(ruleValues));
      nextRuleWriteIndex = ruleValues.readVarint() - 1;
    }
  }

  /** Gives the slots of {@code keys} the committed bases that they had at the preparer. */
  void restoreBases(List<KeyHistory> keys) {
    for (KeyHistory key : keys) {
      long code = bases.readVarint();
      if (code != 0) {
        key.slot.source = Slot.Source.STORE;
        key.slot.baseVersion = (code - 1) / 2;
        key.slot.baseValue = code % 2 == 1 ? key.firstValue : HintFormat.readValue(bases);
      }
    }
  }

  /** An execution that reads more keys than the preparer's finds the others absent. */
  @Override
  public boolean supplyBase(Slot slot) {
    slot.baseValue = firstValues.hasRemaining() ? HintFormat.readValue(firstValues) : null;
    return true;
  }

  @Override
  public boolean isInterrupted(String replicaSet) {
    return false;
  }

  private static void writePart(ByteWriter output, ByteWriter part) {
    output.writeVarint(part.getLength());
    output.writeRaw(part.getBuffer(), 0, part.getLength());
  }

  private static ByteReader openPart(ByteReader input) {
    int length = input.readLength();
    return new ByteReader(input.getBuffer(), input.skip(length), length);
  }
}
