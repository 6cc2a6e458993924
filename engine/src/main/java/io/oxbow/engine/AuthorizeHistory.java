package io.oxbow.engine;

import java.util.Map;

/** The built-in procedure that lets the sites follow a restored history. */
final class AuthorizeHistory extends BuiltInProcedure {
  AuthorizeHistory() {
    super("authorize_history", Role.ADMIN, "{\"history_id\": \"name\"}");
  }

  @Override
  boolean changesCatalog() {
    return true;
  }

  @Override
  Execution execute(Catalog catalog, Write write, RecordReader reader) {
    String historyId = decodeArguments(write).getField("history_id").getString();
    RestoreRecord latest = catalog.getRestores().findLatest();
    if (latest == null || !historyId.matches("(?i)0*" + Long.toHexString(latest.historyId()))) {
      return Execution.createConflict(
          "unknown_history",
          "history_id '" + historyId + "' is not that of the commit group's last restore",
          Map.of("history_id", historyId));
    }
    RestoreRecord authorized =
        new RestoreRecord(
            latest.generation(), latest.historyId(), latest.forkCsn(), /* authorized= */ true);
    return Execution.createApplied(
        authorized.encode(), authorized.createKey(), authorized.encode());
  }
}
