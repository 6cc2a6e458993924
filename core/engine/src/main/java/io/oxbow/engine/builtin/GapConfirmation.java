package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import java.util.Map;

/**
 * An admin's consent to the resubmission of what the restores before it have lost. Only the commit
 * group holds the record.
 *
 * @param csn that of the confirming write; 0 if there was none
 * @param waitSeconds how long the leader waits for every node before it merges the resubmissions
 * @param ignoredCsn a lost catalog change that was recorded by this CSN need not be repeated
 */
public record GapConfirmation(long csn, long waitSeconds, long ignoredCsn) {
  public static final String PROCEDURE = "confirm_gap";
  public static final String PARTITION = "_gap";
  public static final RecordKey KEY = RecordKey.of(PARTITION, "confirmation");
  public static final GapConfirmation NONE = new GapConfirmation(0, 0, 0);

  private static final long MAX_WAIT_SECONDS = 30 * 86_400;

  /** Decodes the value of a record that was written at {@code version}. */
  public static GapConfirmation decode(byte[] value, long version) {
    ValueNode fields = ValueNode.decode("confirmation", value);
    return new GapConfirmation(
        version,
        fields.getField("wait_seconds").getLong(0, MAX_WAIT_SECONDS),
        fields.getField("ignored_csn").getLong(0, Long.MAX_VALUE));
  }

  /** Returns whether a node at {@code nodeCsn} may resubmit to the history of {@code restores}. */
  public boolean permitsNode(Restores restores, long nodeCsn) {
    RestoreRecord restore =
        restores.awaitsAuthorization() ? restores.findLatest() : restores.findFork(nodeCsn);
    return restore == null || csn > restore.getStartCsn();
  }

  /** Stores the confirmation. Repeating it changes the wait. */
  static final class ConfirmGap extends BuiltInProcedure {
    ConfirmGap() {
      super(
          PROCEDURE,
          Role.ADMIN,
          """
          {"wait_seconds": {"type": "int", "min": 0, "max": %s},
           "ignore_catalog_changes": {"type": "bool", "optional": true}}
          """
              .formatted(MAX_WAIT_SECONDS));
    }

    /** Like a catalog change, it must come from headquarters and may precede the resubmissions. */
    @Override
    public boolean changesCatalog() {
      return true;
    }

    @Override
    public Execution execute(Catalog catalog, Write write, RecordReader reader) {
      if (catalog.getRestores().findLatest() == null) {
        return Execution.createConflict(
            "no_gap", "the commit group has never been restored, so it has no gap", Map.of());
      }
      ValueNode arguments = decodeArguments(write);
      byte[] stored = reader.read(KEY);
      long ignoredCsn =
          arguments.getField("ignore_catalog_changes").withDefault(false).getBoolean()
              ? write.getAcceptedCsn()
              : (stored == null ? NONE : decode(stored, 0)).ignoredCsn();
      long waitSeconds = arguments.getField("wait_seconds").getLong(0, MAX_WAIT_SECONDS);
      return Execution.createApplied(
          null,
          KEY,
          Values.fromJava(Map.of("wait_seconds", waitSeconds, "ignored_csn", ignoredCsn)));
    }
  }
}
