package io.oxbow.engine.catalog;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;

/**
 * The {@link Catalog}'s entry for one restore from a backup.
 *
 * @param historyId the history that the restore started
 * @param forkCsn the last CSN that the restore kept. Later CSNs below {@link #getStartCsn} name
 *     lost commits, if any were issued.
 * @param authorized whether the sites may follow the history
 * @param recoveryTimeoutSeconds how long a recovery of release 0.6.0 or earlier waited for
 *     unreachable nodes; negative if no admin started one
 * @param isOverride whether an override of the restart rule started the generation. The Raft group
 *     and its branch at the witnesses then continue.
 */
public record RestoreRecord(
    int generation,
    long historyId,
    long forkCsn,
    boolean authorized,
    long recoveryTimeoutSeconds,
    Kind kind,
    boolean isOverride) {
  static final String KEY_PREFIX = "restore/";

  /** Sites of release 0.6.0 ignore this prefix, and so accept their earlier session tokens. */
  private static final String EXACT_KEY_PREFIX = "start/";

  /** What is known of the commits after the fork point. */
  public enum Kind {
    /** Release 0.6.0 or earlier restored, without a {@link StartRecord}. */
    LEGACY,
    /** No commit is known to be lost. */
    EXACT,
    /** Commits may be lost. Forked nodes resubmit once the record is authorized. */
    GAP
  }

  /** A record of kind {@link Kind#LEGACY}. */
  public RestoreRecord(int generation, long historyId, long forkCsn, boolean authorized) {
    this(generation, historyId, forkCsn, authorized, -1, Kind.LEGACY, /* isOverride= */ false);
  }

  static boolean isKeyName(String name) {
    return name.startsWith(KEY_PREFIX) || name.startsWith(EXACT_KEY_PREFIX);
  }

  public boolean isExact() {
    return kind == Kind.EXACT;
  }

  /** Returns whether each site node reports its lost writes before it follows the history. */
  public boolean hasLegacyRecovery() {
    return recoveryTimeoutSeconds >= 0;
  }

  /** Returns this record with the admin's consent to a gap, after which it is not exact. */
  public RestoreRecord authorize() {
    return new RestoreRecord(
        generation,
        historyId,
        forkCsn,
        true,
        recoveryTimeoutSeconds,
        isExact() ? Kind.GAP : kind,
        isOverride);
  }

  public RestoreRecord withRecovery(long timeoutSeconds) {
    return new RestoreRecord(
        generation, historyId, forkCsn, authorized, timeoutSeconds, kind, isOverride);
  }

  /** Returns the execution that stores this record, and has it as its result. */
  public Execution createUpdate() {
    return Execution.createApplied(encode(), createKey(), encode());
  }

  public long getStartCsn() {
    return Histories.getStartCsn(generation);
  }

  public RecordKey createKey() {
    return isExact()
        ? RecordKey.of(Catalog.SYSTEM_PARTITION, EXACT_KEY_PREFIX + generation)
        : createKey(generation);
  }

  public static RecordKey createKey(int generation) {
    return RecordKey.of(Catalog.SYSTEM_PARTITION, KEY_PREFIX + generation);
  }

  public byte[] encode() {
    Map<String, Object> fields = new HashMap<>();
    fields.put("generation", generation);
    fields.put("history_id", HexFormat.of().toHexDigits(historyId));
    fields.put("fork_csn", forkCsn);
    fields.put("authorized", authorized);
    if (kind == Kind.LEGACY) {
      fields.put("recovery_timeout_seconds", recoveryTimeoutSeconds);
    } else {
      // With a negative timeout, a site node of release 0.6.0 would release its forked peers.
      fields.put("recovery_timeout_seconds", 0);
      fields.put("exact", isExact());
    }
    if (isOverride) {
      fields.put("override", true);
    }
    return Values.fromJava(fields);
  }

  public static RestoreRecord decode(byte[] value) {
    var fields = Values.toJavaMap(value);
    Kind kind =
        fields.get("exact") instanceof Boolean isExact
            ? (isExact ? Kind.EXACT : Kind.GAP)
            : Kind.LEGACY;
    return new RestoreRecord(
        Math.toIntExact((Long) Objects.requireNonNull(fields.get("generation"))),
        HexFormat.fromHexDigitsToLong((String) Objects.requireNonNull(fields.get("history_id"))),
        (Long) Objects.requireNonNull(fields.get("fork_csn")),
        (Boolean) Objects.requireNonNull(fields.get("authorized")),
        kind == Kind.LEGACY
            ? (Long) Objects.requireNonNull(fields.get("recovery_timeout_seconds"))
            : -1,
        kind,
        fields.containsKey("override"));
  }
}
