package io.oxbow.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.Base64;

/**
 * How far a device's local copy has read. A <i>pass</i> scans the committed rows whose version
 * exceeds {@code completeCsn}, then scans the tentative rows, and then follows the keys that have
 * changed since the pass began. Any node continues a cursor, at worst with another pass.
 *
 * @param historyId the history that the CSNs belong to
 * @param scopeId names the prefix, and the last restore that may have lost commits
 * @param completeCsn the copy has every committed change through this CSN; 0 during a full copy
 * @param passCsn the CSN at which the pass began
 * @param maxCsn the highest CSN of any page. A node below it would take the copy backwards
 * @param watch the position in the changed keys of the node that began the pass
 */
public record CopyCursor(
    long historyId,
    long scopeId,
    long completeCsn,
    long passCsn,
    long maxCsn,
    Phase phase,
    WatchCursor watch) {
  private static final int FORMAT_VERSION = 1;

  /** The steps of a pass, in order. */
  public enum Phase {
    COMMITTED_SCAN,
    TENTATIVE_SCAN,
    CHANGES
  }

  /** Throws {@link MalformedDataException} unless {@code text} is from {@link #encode}. */
  public static CopyCursor decode(String text) {
    ByteReader input;
    try {
      input = new ByteReader(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("the copy cursor is not base64url: " + e.getMessage());
    }
    input.expectVersion(FORMAT_VERSION, "the copy cursor");
    CopyCursor cursor =
        new CopyCursor(
            input.readLong(),
            input.readLong(),
            input.readVarint(),
            input.readVarint(),
            input.readVarint(),
            Phase.values()[Math.floorMod(input.readByte(), Phase.values().length)],
            WatchCursor.decode(input.readString()));
    String scanAfter = cursor.watch.scanAfter();
    if (Math.min(cursor.completeCsn, cursor.passCsn) < 0
        || Math.max(cursor.completeCsn, cursor.passCsn) > cursor.maxCsn
        || (scanAfter != null && scanAfter.getBytes(UTF_8).length > RecordKey.MAX_KEY_BYTES)
        || !cursor.encode().equals(text)) {
      throw new MalformedDataException("the copy cursor is not in its canonical form");
    }
    return cursor;
  }

  @SuppressWarnings("EnumOrdinal") // FORMAT_VERSION fixes the order.
  public String encode() {
    ByteWriter output = new ByteWriter(96);
    output.writeByte(FORMAT_VERSION);
    output.writeLong(historyId);
    output.writeLong(scopeId);
    output.writeVarint(completeCsn);
    output.writeVarint(passCsn);
    output.writeVarint(maxCsn);
    output.writeByte(phase.ordinal());
    output.writeString(watch.encode());
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }

  CopyCursor withHistoryId(long newHistoryId) {
    return new CopyCursor(newHistoryId, scopeId, completeCsn, passCsn, maxCsn, phase, watch);
  }

  /** Returns the cursor that follows a later page of this pass, which was read at {@code csn}. */
  public CopyCursor advance(long csn, Phase nextPhase, WatchCursor nextWatch) {
    long scannedCsn = nextPhase == Phase.COMMITTED_SCAN ? 0 : passCsn;
    return new CopyCursor(
        historyId,
        scopeId,
        nextWatch.isCurrent() ? csn : Math.max(completeCsn, scannedCsn),
        passCsn,
        Math.max(maxCsn, csn),
        nextPhase,
        nextWatch);
  }
}
