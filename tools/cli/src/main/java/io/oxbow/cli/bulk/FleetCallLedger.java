package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.Reason;
import io.oxbow.api.WriteReply;
import io.oxbow.engine.builtin.ImportLedger;
import io.oxbow.engine.builtin.PutRecords;
import io.oxbow.engine.catalog.Catalog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Records an import's calls in the fleet's {@link ImportLedger}, so that no other import repeats
 * them, whoever runs it and wherever. The import's one uploader calls it from one thread at a time.
 */
final class FleetCallLedger implements ChunkUploader.Listener {
  private record Call(String hash, long sequence, long lineNumber) implements LedgerClient.Entry {}

  /** Calls of an interrupted import that had no effect. */
  private record Release(String importId, long firstSequence, List<Call> calls) {}

  private enum Effect {
    NONE,
    UNKNOWN,
    COMMITTED
  }

  private final LedgerClient ledger;
  private final CallLedger.Scope scope;
  private final String principal;
  private final String importId;
  private final ChunkUploader.Listener listener;
  private final boolean isAtHeadquarters;

  /** No call through this sequence can take effect again. */
  private final long decidedSequence;

  private final List<Release> releases = new ArrayList<>();
  private final List<Call> batch = new ArrayList<>();
  private final Set<Long> committedLines = new HashSet<>();
  private final BitSet repeatedLines = new BitSet();
  private final BitSet uncertainLines = new BitSet();
  private String unfinishedImport = "";

  /** For each other import, the last sequence of a shared call that has not arrived. */
  private final Map<String, Long> absentSequencesByImportId = new HashMap<>();

  private boolean hasCancelledCalls;

  FleetCallLedger(
      LedgerClient ledger,
      CallLedger.Scope scope,
      String principal,
      String importId,
      ChunkUploader.Listener listener) {
    this.ledger = ledger;
    this.scope = scope;
    this.principal = principal;
    this.importId = importId;
    this.listener = listener;
    isAtHeadquarters = scope.plan().validator().getSite().equals(Catalog.HEADQUARTERS);
    decidedSequence =
        ledger
            .getClient()
            .getSessionState(ImportUpload.formatCallSession(importId))
            .verdictSequence();
  }

  /** Throws {@link InputException} if another import has made one of the calls, or may have. */
  void checkNoneRepeated(ChunkSpool spool) throws IOException {
    List<Call> calls = new ArrayList<>();
    long[] sequence = {0};
    spool.readChunks(
        chunk -> {
          if (++sequence[0] > decidedSequence) {
            calls.add(createCall(chunk, sequence[0]));
          }
          if (calls.size() == ImportLedger.MAX_CALL_COUNT) {
            checkCalls(ImportLedger.CHECK, 0, calls);
            calls.clear();
          }
        });
    checkCalls(ImportLedger.CHECK, 0, calls);
    throwIfRepeated("Nothing was sent");
  }

  /**
   * Takes the calls that {@link #checkNoneRepeated} found to have had no effect from their imports.
   * Throws as that does if one of them arrives before its cancellation.
   */
  void releaseUnsentCalls(ChunkSpool spool) throws IOException {
    if (!absentSequencesByImportId.isEmpty()) {
      absentSequencesByImportId.forEach(
          (id, sequence) -> ImportCancellation.cancelCalls(ledger.createClient(), id, sequence));
      hasCancelledCalls = true;
      releases.clear();
      checkNoneRepeated(spool);
    }
    releases.forEach(
        each ->
            ledger.commitAction(
                ImportLedger.RELEASE, each.importId(), each.firstSequence(), each.calls()));
    releases.clear();
  }

  @Override
  public void onSending(Chunk chunk, long sequence) {
    batch.add(createCall(chunk, sequence));
    listener.onSending(chunk, sequence);
  }

  @Override
  public void onBatchReady() {
    checkCalls(
        ImportLedger.CLAIM,
        batch.getFirst().sequence(),
        batch.stream().filter(call -> call.sequence() > decidedSequence).toList());
    throwIfRepeated("Only the rows before line " + batch.getFirst().lineNumber() + " were sent");
  }

  @Override
  public void onCommitted(Chunk chunk, boolean isFromEarlierRun) {
    committedLines.add(chunk.lineNumber());
    listener.onCommitted(chunk, isFromEarlierRun);
  }

  @Override
  public void onRejected(Chunk chunk, Reason reason) {
    listener.onRejected(chunk, reason);
  }

  /** Equal rows have one hash, which stays if any of them has committed. */
  @Override
  public void onBatchDecided() {
    Set<String> committedHashes =
        batch.stream()
            .filter(call -> committedLines.contains(call.lineNumber()))
            .map(Call::hash)
            .collect(Collectors.toSet());
    ledger.commitAction(
        ImportLedger.FINISH,
        importId,
        batch.getFirst().sequence(),
        batch.stream().filter(call -> !committedHashes.contains(call.hash())).toList());
    batch.clear();
    committedLines.clear();
  }

  private Call createCall(Chunk chunk, long sequence) {
    String text = scope.name() + " " + scope.computeHash(chunk);
    return new Call(PutRecords.computeDigest(text.getBytes(UTF_8)), sequence, chunk.lineNumber());
  }

  /** Records the lines of those of {@code calls} that other imports have claimed. */
  private void checkCalls(String action, long firstSequence, List<Call> calls) {
    if (calls.isEmpty()) {
      return;
    }
    JsonNode result = ledger.commitAction(action, importId, firstSequence, calls);
    Map<String, Effect> effectsByHash = new HashMap<>();
    result.path("committed").forEach(hash -> effectsByHash.put(hash.asText(), Effect.COMMITTED));
    for (JsonNode unfinished : result.path("unfinished")) {
      JsonNode other = unfinished.path("batch");
      // A claim that appears after the check is that of a running import.
      boolean canLookUp =
          action.equals(ImportLedger.CHECK) && other.path("principal").asText().equals(principal);
      List<Call> unsentCalls = new ArrayList<>();
      for (Map.Entry<String, JsonNode> call : unfinished.path("calls").properties()) {
        Effect effect = canLookUp ? findEffect(other, call.getValue()) : Effect.UNKNOWN;
        effectsByHash.put(call.getKey(), effect);
        if (effect == Effect.NONE) {
          unsentCalls.add(new Call(call.getKey(), 0, 0));
        } else if (effect == Effect.UNKNOWN) {
          unfinishedImport =
              other.path("principal").asText() + " at " + other.path("site").asText();
        }
      }
      if (!unsentCalls.isEmpty()) {
        releases.add(
            new Release(
                other.path("import_id").asText(),
                other.path("first_sequence").asLong(),
                unsentCalls));
      }
    }
    for (Call call : calls) {
      Effect effect = effectsByHash.getOrDefault(call.hash(), Effect.NONE);
      if (effect != Effect.NONE) {
        (effect == Effect.COMMITTED ? repeatedLines : uncertainLines)
            .set(Math.toIntExact(call.lineNumber()));
      }
    }
  }

  /** A call that a site may have acknowledged is never cancelled. */
  private Effect findEffect(JsonNode otherBatch, JsonNode sequences) {
    String otherId = otherBatch.path("import_id").asText();
    boolean canCancel =
        !hasCancelledCalls
            && isAtHeadquarters
            && otherBatch.path("site").asText().equals(Catalog.HEADQUARTERS);
    Effect effect = Effect.NONE;
    for (JsonNode sequence : sequences) {
      WriteReply.Status status =
          ImportUpload.findCallStatus(ledger.getClient(), otherId, sequence.asLong());
      if (status == WriteReply.Status.COMMITTED) {
        return Effect.COMMITTED;
      }
      if (status == null && canCancel) {
        absentSequencesByImportId.merge(otherId, sequence.asLong(), Math::max);
      } else if (status != WriteReply.Status.REJECTED) {
        effect = Effect.UNKNOWN;
      }
    }
    return effect;
  }

  private void throwIfRepeated(String progress) {
    if (!uncertainLines.isEmpty()) {
      throw new InputException(
          uncertainLines.nextSetBit(0),
          ("an unfinished import by %s may have made the calls of %,d rows, on the lines %s. %s. Finish"
                  + " that import by running its command again, or pass --run with a new name to make all calls of this file")
              .formatted(
                  unfinishedImport,
                  uncertainLines.cardinality(),
                  CallLedger.formatRanges(uncertainLines),
                  progress));
    }
    if (!repeatedLines.isEmpty()) {
      throw CallLedger.createRepetitionError(repeatedLines, progress);
    }
  }
}
