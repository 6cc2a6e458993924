package io.oxbow.engine;

import io.oxbow.engine.value.ValueNode;
import java.util.Map;

/**
 * The built-in procedure that starts the recovery of a restored history from the sites, or changes
 * its timeout. The commit group authorizes the history once it has replayed the sites' reports.
 */
final class RecoverHistory extends BuiltInProcedure {
  private static final long MAX_TIMEOUT_SECONDS = 30 * 86_400;

  RecoverHistory() {
    super(
        "recover_history", Role.ADMIN, "{\"history_id\": \"name\", \"timeout_seconds\": \"int\"}");
  }

  @Override
  boolean changesCatalog() {
    return true;
  }

  @Override
  Execution execute(Catalog catalog, Write write, RecordReader reader) {
    ValueNode arguments = decodeArguments(write);
    long timeoutSeconds = arguments.getField("timeout_seconds").getLong(0, MAX_TIMEOUT_SECONDS);
    return AuthorizeHistory.updateRestore(
        catalog,
        arguments,
        restore ->
            restore.authorized() && !restore.isRecovered()
                ? Execution.createConflict(
                    "history_authorized",
                    "the history was authorized without a recovery, so the sites have discarded the lost writes",
                    Map.of())
                : restore.withRecovery(timeoutSeconds).createUpdate());
  }
}
