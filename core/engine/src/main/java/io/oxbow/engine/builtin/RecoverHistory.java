package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import java.util.Map;

/** The built-in procedure of {@code admin recover} in release 0.6.0, for its commands. */
public final class RecoverHistory extends BuiltInProcedure {
  public static final String NAME = "recover_history";

  private static final long MAX_TIMEOUT_SECONDS = 30 * 86_400;

  RecoverHistory() {
    super(NAME, Role.ADMIN, "{\"history_id\": \"name\", \"timeout_seconds\": \"int\"}");
  }

  @Override
  public boolean changesCatalog() {
    return true;
  }

  @Override
  public Execution execute(Catalog catalog, Write write, RecordReader reader) {
    ValueNode arguments = decodeArguments(write);
    long timeoutSeconds = arguments.getField("timeout_seconds").getLong(0, MAX_TIMEOUT_SECONDS);
    return AuthorizeHistory.updateRestore(
        catalog,
        arguments,
        restore ->
            restore.authorized() && !restore.hasLegacyRecovery()
                ? Execution.createConflict(
                    "history_authorized",
                    "the history was authorized without a recovery, so the sites have discarded the lost writes",
                    Map.of())
                : restore.withRecovery(timeoutSeconds).createUpdate());
  }
}
