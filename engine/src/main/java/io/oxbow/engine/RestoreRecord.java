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
 */
public record RestoreRecord(int generation, long historyId, long forkCsn, boolean authorized) {
  static final String KEY_PREFIX = "restore/";

  public long getStartCsn() {
    return Histories.getStartCsn(generation);
  }

  public RecordKey createKey() {
    return RecordKey.of(Catalog.SYSTEM_PARTITION, KEY_PREFIX + generation);
  }

  public byte[] encode() {
    return Values.fromJava(
        Map.of(
            "generation", generation,
            "history_id", HexFormat.of().toHexDigits(historyId),
            "fork_csn", forkCsn,
            "authorized", authorized));
  }

  static RestoreRecord decode(byte[] value) {
    var fields = Values.toJavaMap(value);
    return new RestoreRecord(
        Math.toIntExact((Long) Objects.requireNonNull(fields.get("generation"))),
        HexFormat.fromHexDigitsToLong((String) Objects.requireNonNull(fields.get("history_id"))),
        (Long) Objects.requireNonNull(fields.get("fork_csn")),
        (Boolean) Objects.requireNonNull(fields.get("authorized")));
  }
}
