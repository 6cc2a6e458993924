package io.oxbow.cli.bulk;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.engine.builtin.ImportLedger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Commits the actions of {@link ImportLedger}. One thread uses it at a time. */
final class LedgerClient {
  static final Duration VERDICT_WAIT = Duration.ofSeconds(30);
  private static final int MAX_ATTEMPT_COUNT = 4;

  /** One element of an action's {@code calls}. */
  interface Entry {
    String hash();

    long sequence();
  }

  private final ClientOptions options;
  private OxbowClient client;

  /** The client owns {@code options}, whose nodes it rotates. */
  LedgerClient(ClientOptions options) {
    this.options = options;
    client = new OxbowClient(options);
  }

  /** Returns a client whose reads include the last action. */
  OxbowClient getClient() {
    return client;
  }

  /** Returns a client with an empty session token. */
  OxbowClient createClient() {
    return new OxbowClient(options);
  }

  static ProcedureCall createCall(
      String action, String importId, long firstSequence, List<? extends Entry> entries) {
    return ProcedureCall.of(
        ImportLedger.NAME,
        Map.of(
            "action", action,
            "import_id", importId,
            "first_sequence", firstSequence,
            "calls",
                entries.stream()
                    .map(each -> Map.of("hash", each.hash(), "sequence", each.sequence()))
                    .toList()));
  }

  /** Returns the action's result. */
  @CanIgnoreReturnValue
  JsonNode commitAction(
      String action, String importId, long firstSequence, List<? extends Entry> entries) {
    ProcedureCall call = createCall(action, importId, firstSequence, entries);
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      WriteReply reply = client.sendWrite(call, VERDICT_WAIT);
      if (reply.reason() != null) {
        throw new CommandException("cannot record the import's calls: " + reply.reason().message());
      }
      if (reply.hasVerdict()) {
        return Objects.requireNonNullElse(reply.result(), NullNode.getInstance());
      }
      // An isolated node acknowledges writes, so the client itself would never leave it.
      client = new OxbowClient(options.rotateNodes());
    }
    throw new CommandException(
        "no commit for "
            + MAX_ATTEMPT_COUNT * VERDICT_WAIT.toSeconds()
            + " s; run the command again to resume");
  }
}
