package io.oxbow.engine;

import io.oxbow.engine.value.ValueNode;
import java.util.Map;

/** The built-in procedure of {@code admin recover} in release 0.6.0, for its commands. */
final class RecoverHistory extends BuiltInProcedure {
  static final String NAME = "recover_history";

  private static final long MAX_TIMEOUT_SECONDS = 30 * 86_400;

  RecoverHistory() {
    super(NAME, Role.ADMIN, "{\"history_id\": \"name\", \"timeout_seconds\": \"int\"}");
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
