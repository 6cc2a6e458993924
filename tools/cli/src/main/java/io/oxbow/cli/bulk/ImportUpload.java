package io.oxbow.cli.bulk;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.bulk.ChunkUploader.Checkpoint;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.RefusedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends an import's chunks in sessions that are named after their content, so that it resumes. */
final class ImportUpload {
  /** Records take turns in a session per commit node, since one node parses too slowly. */
  private static final int RECORD_SESSION_COUNT = 5;

  /** Opens the file of one of the caller's sessions. */
  interface ObservationFiles {
    ObservationFile openFile(String session) throws IOException;
  }

  private ImportUpload() {}

  /** Returns what an import's id covers besides its chunks. */
  static String createSalt(ImportPlan plan, String runName) {
    return plan.getProcedure() + " " + runName;
  }

  /** Returns how many writes the first run of the import {@code importId} sent. */
  static long countSentWrites(OxbowClient client, String importId) {
    return IntStream.range(0, RECORD_SESSION_COUNT)
        .mapToObj(index -> formatSession(importId + "-" + index, 1))
        .mapToLong(session -> client.getSessionState(session).nextSequence() - 1)
        .sum();
  }

  /** Returns false if that call of an import of calls was rejected, or never arrived. */
  static boolean mayHaveCommitted(OxbowClient client, String importId, long sequence) {
    WriteReply.Status status = findCallStatus(client, importId, sequence);
    return status != null && status != WriteReply.Status.REJECTED;
  }

  /** Returns the one session of an import of calls. */
  static String formatCallSession(String importId) {
    return formatSession(importId + "-0", 1);
  }

  /**
   * Returns null if the node lacks that call. One whose verdict has expired counts as committed,
   * and a cancelled one as rejected.
   */
  static WriteReply.@Nullable Status findCallStatus(
      OxbowClient client, String importId, long sequence) {
    try {
      return client
          .getWrite(formatCallSession(importId), sequence, Duration.ZERO)
          .map(
              reply ->
                  ImportCancellation.isCancellation(reply, importId)
                      ? WriteReply.Status.REJECTED
                      : reply.status())
          .orElse(null);
    } catch (RefusedException e) {
      if (e.hasCode(ErrorCode.EXPIRED)) {
        return WriteReply.Status.COMMITTED;
      }
      throw e;
    }
  }

  /**
   * Returns once every chunk has its verdict.
   *
   * @param siteClaims null if the fleet has no ledger, or the writes do not need it
   */
  static void uploadChunks(
      Supplier<ClientOptions> optionsFactory,
      ObservationFiles observationFiles,
      ImportPlan plan,
      ChunkSpool spool,
      String importId,
      @Nullable SiteClaims siteClaims,
      ChunkUploader.Listener listener)
      throws IOException {
    int sessionCount = plan.isCallPerRow() ? 1 : RECORD_SESSION_COUNT;
    Deque<ChunkUploader> uploaders = new ArrayDeque<>();
    List<ChunkUploader> unfinished = new ArrayList<>();
    for (int index = 0; index < sessionCount; index++) {
      ClientOptions options = optionsFactory.get();
      IntStream.rangeClosed(0, index).forEach(_ -> options.rotateNodes());
      Checkpoint checkpoint =
          findCheckpoint(new OxbowClient(options), plan, importId + "-" + index);
      uploaders.add(
          new ChunkUploader(
              options,
              plan,
              checkpoint,
              observationFiles.openFile(checkpoint.session()),
              listener));
      if (checkpoint.decidedSequence()
          < Math.ceilDiv(spool.getChunkCount() - index, sessionCount)) {
        unfinished.add(uploaders.getLast());
      }
    }
    SiteClaims claims = unfinished.isEmpty() ? null : siteClaims;
    if (claims != null) {
      claims.claimOwnSite(unfinished.stream().allMatch(ChunkUploader::hasSavedAcknowledgement));
    }
    for (boolean isDependent : new boolean[] {false, true}) {
      spool.readChunks(
          chunk -> {
            if (chunk.isDependent() == isDependent) {
              uploaders.element().addChunk(chunk);
              uploaders.add(uploaders.remove());
              if (claims != null
                  && unfinished.stream().allMatch(ChunkUploader::hasDecidedNewBatch)) {
                claims.releaseOtherSites();
              }
            }
          });
      uploaders.forEach(ChunkUploader::awaitVerdicts);
    }
    if (claims != null) {
      claims.releaseAllSites();
    }
  }

  /** A rejected chunk of records ends its session for good, so the next attempt starts another. */
  private static Checkpoint findCheckpoint(OxbowClient client, ImportPlan plan, String importId) {
    long committedCount = 0;
    for (int attempt = 1; ; attempt++) {
      String session = formatSession(importId, attempt);
      long sequence = client.getSessionState(session).verdictSequence();
      if (sequence == 0 || !isRejected(client, session, sequence) || plan.isCallPerRow()) {
        return new Checkpoint(session, sequence, committedCount);
      }
      committedCount = Math.max(committedCount, countCommittedChunks(client, session, sequence));
    }
  }

  private static String formatSession(String importId, int attempt) {
    return "import-" + importId + "-" + attempt;
  }

  /** A binary search, since the chunks that committed are a prefix of their session. */
  private static long countCommittedChunks(
      OxbowClient client, String session, long rejectedSequence) {
    long committed = 0;
    for (long rejected = rejectedSequence; rejected - committed > 1; ) {
      long middle = (committed + rejected) / 2;
      if (isRejected(client, session, middle)) {
        rejected = middle;
      } else {
        committed = middle;
      }
    }
    return committed;
  }

  private static boolean isRejected(OxbowClient client, String session, long sequence) {
    try {
      return client
              .getWrite(session, sequence, Duration.ZERO)
              .orElseThrow(
                  () ->
                      new CommandException(
                          "the node lacks a verdict of an earlier run of this import; run the command where that one ran"))
              .status()
          == WriteReply.Status.REJECTED;
    } catch (RefusedException e) {
      if (e.hasCode(ErrorCode.EXPIRED)) {
        throw new CommandException(
            "this file was imported too long ago to resume; pass --run with a new name", e);
      }
      throw e;
    }
  }
}
