package io.oxbow.engine;

import io.oxbow.engine.value.Values;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;

/**
 * The {@link Catalog}'s entry for one restore from a backup.
 *
 * @param historyId the history that the restore started
 * @param forkCsn the backup's CSN. Later CSNs below {@link #getStartCsn} name lost commits.
 * @param authorized whether an admin has let the sites follow the history
 * @param recoveryTimeoutSeconds how long the recovery from the sites waits for unreachable nodes;
 *     negative if no admin has started one
 */
public record RestoreRecord(
    int generation, long historyId, long forkCsn, boolean authorized, long recoveryTimeoutSeconds) {
  static final String KEY_PREFIX = "restore/";

  public RestoreRecord(int generation, long historyId, long forkCsn, boolean authorized) {
    this(generation, historyId, forkCsn, authorized, -1);
  }

  /** Returns whether each site node reports its lost writes before it follows the history. */
  public boolean isRecovered() {
    return recoveryTimeoutSeconds >= 0;
  }

  /** Returns whether an admin gave up the commits after the fork point. */
  public boolean abandonsLostWrites() {
    return authorized && !isRecovered();
  }

  public RestoreRecord authorize() {
    return new RestoreRecord(generation, historyId, forkCsn, true, recoveryTimeoutSeconds);
  }

  RestoreRecord withRecovery(long timeoutSeconds) {
    return new RestoreRecord(generation, historyId, forkCsn, authorized, timeoutSeconds);
  }

  /** Returns the execution that stores this record, and has it as its result. */
  public Execution createUpdate() {
    return Execution.createApplied(encode(), createKey(), encode());
  }

  public long getStartCsn() {
    return Histories.getStartCsn(generation);
  }

  public RecordKey createKey() {
    return createKey(generation);
  }

  public static RecordKey createKey(int generation) {
    return RecordKey.of(Catalog.SYSTEM_PARTITION, KEY_PREFIX + generation);
  }

  public byte[] encode() {
    return Values.fromJava(
        Map.of(
            "generation",
            generation,
            "history_id",
            HexFormat.of().toHexDigits(historyId),
            "fork_csn",
            forkCsn,
            "authorized",
            authorized,
            "recovery_timeout_seconds",
            recoveryTimeoutSeconds));
  }

  public static RestoreRecord decode(byte[] value) {
    var fields = Values.toJavaMap(value);
    return new RestoreRecord(
        Math.toIntExact((Long) Objects.requireNonNull(fields.get("generation"))),
        HexFormat.fromHexDigitsToLong((String) Objects.requireNonNull(fields.get("history_id"))),
        (Long) Objects.requireNonNull(fields.get("fork_csn")),
        (Boolean) Objects.requireNonNull(fields.get("authorized")),
        (Long) Objects.requireNonNull(fields.get("recovery_timeout_seconds")));
  }
}
