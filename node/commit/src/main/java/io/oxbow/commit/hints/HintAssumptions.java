package io.oxbow.commit.hints;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;

/**
 * The part of the log that a hint's preparer saw.
 *
 * @param branchId see {@link io.oxbow.commit.state.AppliedState#getBranchId}
 * @param baseCsn each committed value in the hint was current at this CSN or a later one
 * @param lastReadIndex no such value stems from a later log entry
 * @param firstCatalogIndex the hint's catalog was in force after this entry
 * @param lastCatalogIndex and after each entry through this one
 */
public record HintAssumptions(
    long branchId,
    long baseCsn,
    long lastReadIndex,
    long firstCatalogIndex,
    long lastCatalogIndex) {

  public static HintAssumptions readFrom(ByteReader input) {
    return new HintAssumptions(
        input.readLong(),
        input.readVarint(),
        input.readVarint(),
        input.readVarint(),
        input.readVarint());
  }

  public void writeTo(ByteWriter output) {
    output.writeLong(branchId);
    output.writeVarint(baseCsn);
    output.writeVarint(lastReadIndex);
    output.writeVarint(firstCatalogIndex);
    output.writeVarint(lastCatalogIndex);
  }

  /** A block that is sent twice may be prepared again after its first copy has been executed. */
  public boolean precedesEntry(long index) {
    return lastReadIndex < index;
  }

  /** Returns whether the catalog that was in force after these entries is the hint's. */
  public boolean hasCatalogOf(long firstIndex, long lastIndex) {
    return firstCatalogIndex <= lastIndex && firstIndex <= lastCatalogIndex;
  }
}
