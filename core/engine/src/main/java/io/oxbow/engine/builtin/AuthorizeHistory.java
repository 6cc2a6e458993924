package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import java.util.Map;
import java.util.function.Function;

/** The built-in procedure of {@code admin authorize-history} in release 0.6.0, for its commands. */
public final class AuthorizeHistory extends BuiltInProcedure {
  public static final String NAME = "authorize_history";

  AuthorizeHistory() {
    super(NAME, Role.ADMIN, "{\"history_id\": \"name\"}");
  }

  @Override
  public boolean changesCatalog() {
    return true;
  }

  @Override
  public Execution execute(Catalog catalog, Write write, RecordReader reader) {
    return updateRestore(
        catalog,
        decodeArguments(write),
        restore ->
            restore.hasLegacyRecovery() && !restore.authorized()
                ? Execution.createConflict(
                    "recovery_running",
                    "a recovery from the sites is running, and authorizes the history when it ends",
                    Map.of())
                : restore.authorize().createUpdate());
  }

  /** Applies {@code update} to the last restore, if that has the {@code history_id} argument. */
  static Execution updateRestore(
      Catalog catalog, ValueNode arguments, Function<RestoreRecord, Execution> update) {
    String historyId = arguments.getField("history_id").getString();
    RestoreRecord latest = catalog.getRestores().findLatest();
    if (latest == null || !historyId.matches("(?i)0*" + Long.toHexString(latest.historyId()))) {
      return Execution.createConflict(
          "unknown_history",
          "history_id '" + historyId + "' is not that of the commit group's last restore",
          Map.of("history_id", historyId));
    }
    return update.apply(latest);
  }
}
