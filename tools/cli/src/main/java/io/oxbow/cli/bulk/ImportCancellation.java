package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.api.BatchReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.engine.builtin.ImportLedger;
import io.oxbow.engine.builtin.PutRecords;
import io.oxbow.fleet.Polling;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Fences the calls that another import of this principal has claimed but not sent. That import may
 * still be running, so their absence proves nothing. A write without effects therefore takes the id
 * of each: the first write to commit owns an id, and the other never runs.
 *
 * <p>The cancelled import cannot use its session again, so its next run has another import id.
 */
final class ImportCancellation {
  private ImportCancellation() {}

  /** Returns {@code importId}, or the id that replaces it after its cancellation. */
  static String resolveImportId(OxbowClient client, String importId) {
    String id = importId;
    while (client.getSessionState(formatMarkerSession(id)).verdictSequence() > 0) {
      id = PutRecords.computeDigest(formatMarkerSession(id).getBytes(UTF_8));
    }
    return id;
  }

  /** Returns once each sequence through {@code lastSequence} has a verdict, of either write. */
  static void cancelCalls(OxbowClient client, String importId, long lastSequence) {
    ProcedureCall call = LedgerClient.createCall(ImportLedger.CANCEL, importId, 0, List.of());
    fillSession(client, formatMarkerSession(importId), call, 1);
    fillSession(client, ImportUpload.formatCallSession(importId), call, lastSequence);
  }

  /** Returns whether {@code reply} is that of a cancellation, and not of the import's call. */
  static boolean isCancellation(WriteReply reply, String importId) {
    return reply.result() != null
        && reply.result().path(ImportLedger.CANCELLED_ID_FIELD).asText().equals(importId);
  }

  private static String formatMarkerSession(String importId) {
    return "import-" + importId + "-cancelled";
  }

  private static void fillSession(
      OxbowClient client, String session, ProcedureCall call, long lastSequence) {
    if (!Polling.waitUntil(
        LedgerClient.VERDICT_WAIT.multipliedBy(4),
        () -> sendUndecidedWrites(client, session, call, lastSequence))) {
      throw new CommandException(
          "cannot cancel an unfinished import, since nothing commits; nothing was sent");
    }
  }

  /** Returns true if there was none to send. */
  private static boolean sendUndecidedWrites(
      OxbowClient client, String session, ProcedureCall call, long lastSequence) {
    List<WriteBody> bodies =
        LongStream.rangeClosed(client.getSessionState(session).verdictSequence() + 1, lastSequence)
            .limit(Protocol.MAX_BATCH_WRITES)
            .mapToObj(sequence -> call.toBody(session, sequence, 0))
            .toList();
    if (bodies.isEmpty()) {
      return true;
    }
    for (BatchReply.Result result : client.sendBatch(bodies, LedgerClient.VERDICT_WAIT).results()) {
      Problem problem = result.error();
      if (problem != null && !problem.retrySafe() && !problem.hasCode(ErrorCode.SEQUENCE_REUSED)) {
        throw new CommandException("cannot cancel an unfinished import: " + problem.detail());
      }
    }
    return false;
  }
}
