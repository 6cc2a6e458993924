package io.oxbow.checker;

import io.oxbow.checker.CheckResult.Counter;
import io.oxbow.checker.history.EventCodec;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.HistoryEvent.Acknowledgement;
import io.oxbow.checker.history.HistoryEvent.Read;
import io.oxbow.checker.history.HistoryEvent.ReplicaDigest;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.HistoryEvent.Write;
import io.oxbow.checker.history.HistoryReader;
import io.oxbow.checker.model.InitialRecords;
import io.oxbow.runtime.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks a client history against the promises. Feed it events in any order, then call {@link
 * #finishCheck}. The history must contain every freight write that the store executed, from an
 * empty store or from given {@link InitialRecords} onward, and end after every write has its
 * verdict.
 *
 * <p>Events are sorted twice: by session and sequence for {@link SessionOrderCheck}, which joins
 * each write with its verdict, and then by CSN for {@link CommitOrderCheck}, which runs the model.
 * Memory holds the live records and a few counters per session, not the history. Not thread-safe.
 */
public final class HistoryChecker implements Consumer<HistoryEvent>, AutoCloseable {
  private static final long SORT_BUFFER_BYTES = 48 << 20;

  private final CheckResult result = new CheckResult();
  private final FaultCheck faultCheck = new FaultCheck(result);
  private final LinkCheck linkCheck = new LinkCheck(result);
  private final RestoreCheck restoreCheck = new RestoreCheck(result);
  private final GoodsCheck goodsCheck;
  private final CommitOrderCheck commitOrderCheck;
  private final SessionOrderCheck sessionOrderCheck;
  private final ByteWriter encodingBuffer = new ByteWriter(256);

  /** Creates a checker that stays in memory and on the calling thread. */
  public HistoryChecker() {
    this(null, SORT_BUFFER_BYTES, InitialRecords.NONE);
  }

  /** Creates a checker that sorts through temporary files in {@code spillDirectory}. */
  public HistoryChecker(Path spillDirectory) {
    this(spillDirectory, SORT_BUFFER_BYTES, InitialRecords.NONE);
  }

  HistoryChecker(
      @Nullable Path spillDirectory, long sortBufferBytes, InitialRecords initialRecords) {
    goodsCheck = new GoodsCheck(result, restoreCheck, initialRecords);
    commitOrderCheck =
        new CommitOrderCheck(
            result,
            new EventSorter(spillDirectory, sortBufferBytes),
            goodsCheck,
            linkCheck,
            restoreCheck,
            initialRecords);
    sessionOrderCheck =
        new SessionOrderCheck(
            result,
            new EventSorter(spillDirectory, sortBufferBytes),
            commitOrderCheck,
            linkCheck,
            restoreCheck,
            initialRecords);
  }

  /** Checks the history that {@code files} hold together. */
  public static CheckResult checkFiles(List<Path> files, Path spillDirectory) throws IOException {
    return checkFiles(files, spillDirectory, InitialRecords.NONE);
  }

  /** Checks a history whose digests and final goods are relative to {@code initialRecords}. */
  public static CheckResult checkFiles(
      List<Path> files, Path spillDirectory, InitialRecords initialRecords) throws IOException {
    try (HistoryChecker checker =
        new HistoryChecker(spillDirectory, SORT_BUFFER_BYTES, initialRecords)) {
      for (Path file : files) {
        HistoryReader.readBlocks(
            file,
            block -> {
              while (block.hasRemaining()) {
                int start = block.getPosition();
                HistoryEvent event = EventCodec.readEvent(block);
                checker.routeEvent(
                    new EncodedEvent(event, block.getBuffer(), start, block.getPosition() - start));
              }
            });
      }
      return checker.finishCheck();
    }
  }

  @Override
  public void accept(HistoryEvent event) {
    encodingBuffer.truncate(0);
    EventCodec.writeEvent(encodingBuffer, event);
    routeEvent(new EncodedEvent(event, encodingBuffer.getBuffer(), 0, encodingBuffer.getLength()));
  }

  /** Runs the checks. Call it once. */
  public CheckResult finishCheck() {
    sessionOrderCheck.checkSessions();
    commitOrderCheck.checkCommitOrder();
    goodsCheck.checkConservation();
    faultCheck.checkFaults(commitOrderCheck.getLastVerdictCsn());
    return result;
  }

  /** Deletes any temporary files. */
  @Override
  public void close() {
    sessionOrderCheck.close();
    commitOrderCheck.close();
  }

  private void routeEvent(EncodedEvent encoded) {
    switch (encoded.event()) {
      case Write write -> {
        sessionOrderCheck.addWrite(write, encoded);
        goodsCheck.addWrite(write);
      }
      case Verdict verdict -> sessionOrderCheck.addVerdict(verdict, encoded);
      case Acknowledgement acknowledgement -> sessionOrderCheck.addAcknowledgement(acknowledgement);
      case HistoryEvent.Link link -> linkCheck.addLink(link);
      case HistoryEvent.Requirement requirement -> linkCheck.addRequirement(requirement);
      case HistoryEvent.Restore restore -> restoreCheck.addRestore(restore);
      case HistoryEvent.LateWrite write -> restoreCheck.addLateWrite(write);
      case HistoryEvent.ListedWrite write -> restoreCheck.addListedWrite(write);

      case HistoryEvent.Resend resend -> {
        goodsCheck.addResend(resend);
        commitOrderCheck.addResend(resend);
      }
      case HistoryEvent.SubmissionCsn event -> commitOrderCheck.addSubmissionCsn(event);
      case HistoryEvent.ForbiddenAttempt attempt -> commitOrderCheck.addForbiddenAttempt(attempt);
      case HistoryEvent.Skip skip -> linkCheck.addSkip(skip);
      case HistoryEvent.SessionSite site -> commitOrderCheck.addSessionSite(site);
      case HistoryEvent.Submission submission -> {
        goodsCheck.addSubmission(submission);
        sessionOrderCheck.addAttempt(submission.session(), submission.sequence(), encoded);
      }
      case HistoryEvent.Prediction prediction ->
          sessionOrderCheck.addAttempt(prediction.session(), prediction.sequence(), encoded);
      case HistoryEvent.PredictedSuccess prediction -> goodsCheck.addPrediction(prediction);
      case HistoryEvent.FinalGoods goods -> goodsCheck.addFinalGoods(goods);
      case Read read -> {
        result.incrementCount(Counter.READS);
        sessionOrderCheck.addRead(read, encoded);
        commitOrderCheck.addObservation(read.csn(), encoded);
      }
      case ReplicaDigest digest -> commitOrderCheck.addObservation(digest.csn(), encoded);
      case HistoryEvent.ExactDigest digest ->
          commitOrderCheck.addObservation(digest.csn(), encoded);
      default -> faultCheck.addEvent(encoded.event());
    }
  }
}
