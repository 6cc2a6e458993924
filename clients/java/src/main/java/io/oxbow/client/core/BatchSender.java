package io.oxbow.client.core;

import io.oxbow.api.BatchReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import io.oxbow.api.WriteReply;
import io.oxbow.client.core.OutgoingWrite.Listing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends a chain's writes in order, one batch at a time, and decides what each refusal means.
 *
 * <p>A refused write is reported and skipped only if no node can hold it. If one can, or if the
 * write has waited in the outbox, it is sent again with {@code "on_refusal": "submit"}: the commit
 * group then decides its id once, and lists a rejection for the supervisor. A write that another
 * site has or may have accepted should commit there, so it blocks its chain until a node takes it
 * or its verdict arrives.
 */
final class BatchSender {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_BLOCKED_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** IDLE leads to SENDING or BACKING_OFF, and those lead back to it. Any state can stop. */
  private enum State {
    IDLE,
    SENDING,
    BACKING_OFF,
    STOPPED
  }

  private record Batch(List<ChainedWrite> writes, long bytes) {
    ChainedWrite getFirst() {
      return writes.get(0);
    }

    long getLastSequence() {
      return writes.get(writes.size() - 1).sequence;
    }
  }

  private final WriteQueue queue;
  private final WriteChain chain;
  private final NodePool pool;
  private final BatchBudget budget = new BatchBudget();

  private State state = State.IDLE;
  private Cancellable nextStep = Cancellable.NONE;
  private long nextSequence;
  private long inFlightSequence;

  /** The last batch as it was sent, and the optional fields that it lacked. */
  private List<OutgoingWrite> sentWrites = List.of();

  private Set<String> omittedFields = Set.of();
  private long backoffNanos = MIN_BACKOFF_NANOS;

  /** The highest {@link #nextSequence} at a backoff since the last batch without an error. */
  private long backoffSequence;

  BatchSender(WriteQueue queue, WriteChain chain) {
    this.queue = queue;
    this.chain = chain;
    this.pool = queue.core.pool;
  }

  boolean isIdle() {
    return state == State.IDLE;
  }

  /** Returns the last sequence of the batch that has no result yet, or 0. */
  long getInFlightSequence() {
    return inFlightSequence;
  }

  void resendFrom(long sequence) {
    rewindTo(sequence);
    sendNextBatch();
  }

  void cancelBackoff() {
    if (state == State.BACKING_OFF) {
      nextStep.cancel();
      state = State.IDLE;
      sendNextBatch();
    }
  }

  void stop() {
    nextStep.cancel();
    state = State.STOPPED;
  }

  /** Sends the next batch, unless one is in flight or the sender is backing off. */
  void sendNextBatch() {
    if (state != State.IDLE) {
      return;
    }
    if (chain.findWriteAfter(nextSequence - 1) == null) {
      budget.recordIdle();

      return;
    }
    BearerCredential credential = queue.findCredential();
    if (credential == null || queue.core.awaitsDelivery(credential)) {
      chain.markWritesDelayed();
      startBackoff(WriteQueue.POLL_INTERVAL_NANOS);
      return;
    }
    try {
      Batch batch = takeBatch(credential);
      if (!batch.writes().isEmpty() && !maySend(batch.getFirst(), credential)) {
        verifySubmitter(batch.getFirst());
      } else if (!batch.writes().isEmpty() && isHeldElsewhere(batch.getFirst())) {
        leaveToHoldingSite(batch.getFirst(), credential);
      } else if (!batch.writes().isEmpty()) {
        queue.storeAttempt(batch.getLastSequence());
        sendBatch(batch, credential);
      }
    } catch (IOException e) {
      retryLater(Failure.ofCause(e));
    }
  }

  /**
   * Returns the writes that are still to be sent, up to the first of an unverified token, and takes
   * them to be at any node.
   */
  List<OutgoingWrite> releaseWrites(@Nullable String signerId) throws IOException {
    List<ChainedWrite> writes = new ArrayList<>();
    for (ChainedWrite write = chain.findFirstUnresolved();
        write != null && (write.isResolved || queue.findUnverifiedHash(write.sequence) == null);
        write = chain.findWriteAfter(write.sequence)) {
      if (isSendable(write)) {
        writes.add(write);
      }
    }
    List<OutgoingWrite> released = new ArrayList<>(writes.size());
    for (ChainedWrite write : writes) {
      write.markOutcomeUnknown();
      queue.markHeld(write.sequence);
      // A node lists the conflicts of signed writes by itself.
      released.add(toOutgoing(write, Listing.NEVER, signerId));
    }
    return released;
  }

  private boolean maySend(ChainedWrite write, BearerCredential credential) {
    String hash = queue.findUnverifiedHash(write.sequence);
    return hash == null || hash.equals(SigningKey.computeTokenHash(credential.bearerToken()));
  }

  /**
   * A delivered write lacks its observations, so a copy at another site would act for that site.
   */
  private boolean isHeldElsewhere(ChainedWrite write) {
    String site = queue.core.findHoldingSite(write.stored);
    return site != null && !site.equals(pool.findSite(pool.getCurrentIndex()));
  }

  /** Blocks {@code write}, unless a node now turns out to be of the site that holds it. */
  private void leaveToHoldingSite(ChainedWrite write, BearerCredential credential) {
    state = State.SENDING;
    nextStep =
        pool.sendRequest(
            new Request.GetStatus(false),
            credential,
            pool.getCurrentIndex(),
            result -> {
              state = State.IDLE;
              ErrorCode code = ErrorCode.FORBIDDEN;
              try {
                if (result.failure() != null) {
                  retryLater(result.failure());
                } else if (isHeldElsewhere(write) && !write.isResolved) {
                  String detail =
                      "the write was delivered to another site, and waits for its verdict";
                  blockWrite(
                      write,
                      new Problem(code.getHttpStatus(), code.getCode(), detail, null, false, null));
                  chain.follower.followWrites();
                }
              } catch (IOException e) {
                retryLater(Failure.ofCause(e));
              }
              sendNextBatch();
            });
  }

  /** Asks a node about the earlier token that submitted {@code write}, which may be forged. */
  private void verifySubmitter(ChainedWrite write) throws IOException {
    chain.markWritesDelayed();
    BearerCredential submitter =
        queue.verifiedTokens.submitters.get(queue.findUnverifiedHash(write.sequence));
    if (submitter == null) {
      String detail = "the write waits for the token that submitted it, which no node has verified";
      ErrorCode code = ErrorCode.UNAUTHORIZED;
      blockWrite(
          write, new Problem(code.getHttpStatus(), code.getCode(), detail, null, false, null));
      chain.follower.followWrites();
      return;
    }
    state = State.SENDING;
    nextStep =
        pool.sendRequest(
            new Request.GetStatus(false),
            submitter,
            pool.getCurrentIndex(),
            result -> {
              state = State.IDLE;
              try {
                handleVerification(write, result);
              } catch (IOException e) {
                retryLater(Failure.ofCause(e));
              }
              sendNextBatch();
            });
  }

  private void handleVerification(ChainedWrite write, Result<Object> result) throws IOException {
    if (queue.findUnverifiedHash(write.sequence) == null
        || chain.findUnresolvedWrite(write.sequence) == null) {
      return;
    }
    if (!result.hasCode(ErrorCode.UNAUTHORIZED)) {
      retryLater(Objects.requireNonNull(result.failure()));
    } else if (write.mayBeHeld()) {
      blockWrite(write, Objects.requireNonNull(result.findProblem()));
      chain.follower.followWrites();
    } else {
      queue.dropWrite(
          write.stored, Objects.requireNonNull(result.findProblem()), /* isSkipped= */ true);
    }
  }

  /** Drops {@code write} if no node may ever get it. */
  private boolean isSendable(ChainedWrite write) throws IOException {
    return !write.isResolved && !dropIfTooLarge(write) && !dropIfDependencyRefused(write);
  }

  private OutgoingWrite toOutgoing(ChainedWrite write, Listing listing, @Nullable String senderId) {
    String submitterId = write.stored.submitterId();

    return new OutgoingWrite(
        write.stored,
        chain.getOldestSequence() - 1,
        write.findAttemptKind(),
        write.submittedRefusal != null,
        write.findResendAgeMillis(pool.scheduler),
        listing,
        Objects.equals(submitterId, senderId) ? null : submitterId);
  }

  private Batch takeBatch(BearerCredential credential) throws IOException {
    List<ChainedWrite> writes = new ArrayList<>(1);
    long bytes = 0;
    boolean exceedsHeader = queue.tokens.getSnapshot().exceedsHeader();
    for (ChainedWrite write = chain.findWriteAfter(nextSequence - 1);
        write != null && writes.size() < Protocol.MAX_BATCH_WRITES;
        write = chain.findWriteAfter(write.sequence)) {
      if (!isSendable(write)) {
        continue;
      }
      int writeBytes = write.stored.body().length();
      if (!writes.isEmpty()
          && (bytes + writeBytes > budget.getLimitBytes()
              || !maySend(write, credential)
              || isHeldElsewhere(write)
              || (exceedsHeader
                  && write.stored.needsSessionTokens()
                  && !writes.get(0).stored.needsSessionTokens()))) {
        break;
      }
      writes.add(write);
      bytes += writeBytes;
    }
    return new Batch(writes, bytes);
  }

  /** No attempt of such a write is ever sent, so its refusal is final. */
  private boolean dropIfTooLarge(ChainedWrite write) throws IOException {
    if (!write.stored.isTooLarge() || write.wasEverAcknowledged()) {
      return false;
    }
    ErrorCode code = ErrorCode.TOO_LARGE;
    String detail = "the write's JSON exceeds " + Protocol.MAX_WRITE_BYTES + " bytes";
    queue.dropWrite(
        write.stored,
        new Problem(code.getHttpStatus(), code.getCode(), detail, "args", false, null),
        /* isSkipped= */ true);
    return true;
  }

  private boolean dropIfDependencyRefused(ChainedWrite write) throws IOException {
    for (long required : write.stored.requires()) {
      if (queue.state.wasRefused(required) && !write.mayBeHeld()) {
        String detail = "required sequence " + required + " was refused";
        queue.dropWrite(
            write.stored,
            new Problem(409, "dependency_rejected", detail, "requires", false, null),
            /* isSkipped= */ true);
        return true;
      }
    }
    return false;
  }

  private void sendBatch(Batch batch, BearerCredential credential) {
    List<OutgoingWrite> writes = new ArrayList<>(batch.writes().size());
    omittedFields = Set.copyOf(pool.unsupportedFields);
    for (ChainedWrite write : batch.writes()) {
      boolean isListable = write.conflictPolicy == null && !write.wasEverAcknowledged();
      String senderId = queue.findCredentialId(credential);
      // Without submitted_with, a node takes the sender's sites for the only ones with a copy.
      write.wasSentWithAnotherToken |= !Objects.equals(write.stored.submitterId(), senderId);
      OutgoingWrite outgoing =
          toOutgoing(
              write,
              isListable ? Listing.IF_DELAYED : Listing.NEVER,
              write.wasSentWithAnotherToken ? null : senderId);
      writes.add(
          (chain.wasDelayed(write) ? outgoing.toDelayed() : outgoing).omitFields(omittedFields));
    }
    sentWrites = writes;
    int unansweredNode =
        batch.getFirst().refusalCount == 0 ? -1 : batch.getFirst().findUnansweredNode();
    state = State.SENDING;
    inFlightSequence = batch.getLastSequence();
    nextSequence = inFlightSequence + 1;
    nextStep =
        pool.sendRequest(
            new Request.SubmitWrites(writes, budget.getTransferNanos(batch.bytes())),
            credential,
            unansweredNode < 0 ? pool.getCurrentIndex() : unansweredNode,
            result -> handleResult(batch, result));
  }

  private void handleResult(Batch batch, Result<BatchReply> result) {
    if (!result.unanswered().isEmpty()) {
      batch.writes().forEach(write -> write.addUnanswered(result.unanswered()));
      queue.markHeld(batch.getLastSequence());
    }
    if (result.wasRetried()) {
      chain.markWritesDelayed();
    }
    try {
      if (result.value() == null) {
        handleFailure(batch, result);
      } else if (result.value().results() == null
          || result.value().results().size() != batch.writes().size()) {
        handleMalformedReply(batch, result.nodeIndex());
      } else {
        budget.recordAnswer(batch.bytes(), result.latencyNanos());
        handleReply(batch, result.value().results(), result);
      }
    } catch (IOException e) {
      retryLater(Failure.ofCause(e));
    }
    inFlightSequence = 0;
    chain.follower.followWrites();
    if (state == State.SENDING) {
      state = State.IDLE;
      sendNextBatch();
    }
  }

  private void handleFailure(Batch batch, Result<BatchReply> result) throws IOException {
    rewindTo(batch.getFirst().sequence);
    Problem problem = result.findProblem();
    if (problem == null || !Refusals.isAboutBody(problem)) {
      if (!result.unanswered().isEmpty()) {
        budget.recordTimeout(batch.bytes());
      }
      retryLater(Objects.requireNonNull(result.failure()));
    } else if (batch.writes().size() > 1) {
      // One write can make the whole request too large or too deep. Halving isolates it.
      budget.recordRefusedBatch(batch.bytes());
    } else if (chain.findUnresolvedWrite(batch.getFirst().sequence) != null) {
      handleProblem(batch.getFirst(), problem, result);
    }
  }

  /** A proxy may have answered in place of the node, or changed its answer. */
  private void handleMalformedReply(Batch batch, int nodeIndex) {
    batch.writes().forEach(ChainedWrite::markOutcomeUnknown);
    queue.markHeld(batch.getLastSequence());
    rewindTo(batch.getFirst().sequence);
    pool.switchToNextNode(nodeIndex);
    String message =
        pool.nodeNames.get(nodeIndex) + " did not return " + batch.writes().size() + " results";
    retryLater(new Failure(message, null, null));
  }

  private void handleReply(Batch batch, List<BatchReply.Result> results, Result<BatchReply> result)
      throws IOException {
    if (!result.isOnlyCopy() && hasUnconfirmedPrediction(batch, results)) {
      resendAsLaterAttempt(batch, results);
      return;
    }
    if (!storeBindingConflicts(batch, results)) {
      chain.markWritesDelayed();
      resendAsLaterAttempt(batch, results);
      return;
    }
    keepAcknowledgements(batch, results);
    int firstErrorIndex = -1;
    for (int index = 0; index < batch.writes().size(); index++) {
      ChainedWrite write = chain.findUnresolvedWrite(batch.writes().get(index).sequence);
      Problem problem = results.get(index).error();
      if (problem != null && firstErrorIndex < 0 && !isVerdictUnreachable(problem)) {
        firstErrorIndex = index;
      }
      if (write == null) {
        continue;
      }
      if (problem == null) {
        chain.applyAcknowledgement(write, Objects.requireNonNull(results.get(index).write()));
      } else if (problem.hasCode(ErrorCode.EXPIRED)) {
        chain.applyExpiry(write, problem);
      } else if (problem.hasCode(ErrorCode.OUTCOME_UNKNOWN)) {
        write.markOutcomeUnknown();
        queue.markHeld(write.sequence);
        if (isVerdictUnreachable(problem)) {
          skipDecidedWrites(write, Objects.requireNonNull(problem.expectedSequence()));
        }
      }
    }
    if (firstErrorIndex < 0) {
      resetBackoff(0);
      return;
    }
    // The later errors follow from the first.
    ChainedWrite write = batch.writes().get(firstErrorIndex);
    rewindTo(write.sequence);
    budget.recordRefusedWrite();
    if (chain.findUnresolvedWrite(write.sequence) != null) {
      handleProblem(write, Objects.requireNonNull(results.get(firstErrorIndex).error()), result);
    }
  }

  /**
   * Returns false if {@code batch} must be resent to ask for a listing, because a conflict is not
   * stored, and so is withheld from the application.
   */
  private boolean storeBindingConflicts(Batch batch, List<BatchReply.Result> results) {
    Set<Long> boundSequences = findBindingConflicts(batch, results);
    boolean needsListing = false;
    for (OutgoingWrite sent : sentWrites) {
      ChainedWrite write = chain.findUnresolvedWrite(sent.write().sequence());
      if (write != null && boundSequences.contains(write.sequence)) {
        queue.storeBindingConflict(write);
        write.hasConflictStorageFailed = !write.stored.hasBindingConflict();
        needsListing |= write.hasConflictStorageFailed && sent.listing() == Listing.IF_DELAYED;
      }
    }
    return !needsListing;
  }

  /**
   * Returns the sequences whose conflict the application takes as final. A node reports it for a
   * first attempt, or confirms it for a resend. A node that lacks these fields only predicts it.
   */
  private Set<Long> findBindingConflicts(Batch batch, List<BatchReply.Result> results) {
    boolean confirmsConflicts =
        !omittedFields.contains(BindingConflicts.ATTEMPT_FIELD)
            && !omittedFields.contains(BindingConflicts.POLICY_FIELD);
    Set<Long> sequences = new HashSet<>();
    for (int index = 0; index < batch.writes().size(); index++) {
      ChainedWrite write = batch.writes().get(index);
      WriteReply reply = results.get(index).write();
      if (reply != null
          && BindingConflicts.isPredictedConflict(reply)
          && (sentWrites.get(index).isFirstAttempt()
              ? !BindingConflicts.SUBMIT.equals(write.conflictPolicy)
              : confirmsConflicts
                  && write.conflictPolicy == null
                  && !write.wasEverAcknowledged())) {
        sequences.add(write.sequence);
      }
    }
    return sequences;
  }

  /** The node may have taken its copy of each first attempt for the only one. */
  private boolean hasUnconfirmedPrediction(Batch batch, List<BatchReply.Result> results) {
    for (int index = 0; index < batch.writes().size(); index++) {
      WriteReply reply = results.get(index).write();
      if (reply != null
          && sentWrites.get(index).isFirstAttempt()
          && BindingConflicts.needsOnlyCopy(reply, batch.writes().get(index).conflictPolicy)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Treats the reply as lost. The node then confirms or withholds each prediction, and logs what
   * the application is told, on which the listing of the verdict depends.
   */
  private void resendAsLaterAttempt(Batch batch, List<BatchReply.Result> results) {
    for (int index = 0; index < batch.writes().size(); index++) {
      Problem problem = results.get(index).error();
      if (problem == null || problem.hasCode(ErrorCode.OUTCOME_UNKNOWN)) {
        batch.writes().get(index).markOutcomeUnknown();
        queue.markHeld(batch.writes().get(index).sequence);
      }
    }
    rewindTo(batch.getFirst().sequence);
  }

  /** Precedes the acknowledgements, since the application may act on them and stop. */
  private void keepAcknowledgements(Batch batch, List<BatchReply.Result> results) {
    List<StoredWrite> changed = new ArrayList<>();
    for (int index = 0; index < batch.writes().size(); index++) {
      ChainedWrite write = chain.findUnresolvedWrite(batch.writes().get(index).sequence);
      WriteReply reply = results.get(index).write();
      if (write != null
          && reply != null
          && reply.observations() != null
          && write.stored.observations() == null) {
        write.stored =
            write.stored.withAcknowledgement(
                reply.observations(), Predictions.findPrediction(write, reply));
        changed.add(write.stored);
      }
    }
    if (!changed.isEmpty()) {
      queue.storeAcknowledgements(changed);
    }
  }

  private static boolean isVerdictUnreachable(Problem problem) {
    return problem.hasCode(ErrorCode.OUTCOME_UNKNOWN) && problem.expectedSequence() != null;
  }

  /**
   * Leaves the session's writes below {@code endSequence} to the follower. Sending them again would
   * hold up the later writes for as long as the site is cut off.
   */
  private void skipDecidedWrites(ChainedWrite first, long endSequence) {
    String session = first.stored.session();
    for (ChainedWrite write = first;
        write != null
            && !write.isDecided
            && write.sequence < endSequence
            && write.stored.session().equals(session);
        write = chain.findWriteAfter(write.sequence)) {
      write.isDecided = true;
      if (nextSequence >= first.sequence) {
        nextSequence = Math.max(nextSequence, write.sequence + 1);
      }
    }
  }

  private void handleProblem(ChainedWrite write, Problem problem, Result<BatchReply> result)
      throws IOException {
    String field = String.valueOf(problem.field());
    if (OutgoingWrite.isOptionalFieldRefusal(problem) && !omittedFields.contains(field)) {
      pool.unsupportedFields.add(field);
    } else if (Refusals.isAboutWrite(problem)
        && Refusals.isUnsupportedField(problem)
        && !Protocol.ON_REFUSAL_FIELD.equals(problem.field())) {
      handleUnsupportedField(write, problem, result.nodeIndex());
    } else if (Refusals.isAboutWrite(problem)) {
      handleRefusal(write, problem, result.answering());
    } else if (problem.hasCode(ErrorCode.SCOPE_CHANGED)) {
      // The pool has taken the new scope from the response.
      startBackoff(MAX_BACKOFF_NANOS);
    } else if (problem.hasCode(ErrorCode.SEQUENCE_REUSED)) {
      handleReusedId(write, problem);
    } else if (!problem.hasCode(ErrorCode.SEQUENCE_GAP) || !rewindToGap(write, problem)) {
      // Inside a batch, a node's own failure is a result, which the exchange does not see.
      pool.switchToNextNode(result.nodeIndex());
      retryLater(Failure.ofProblem(problem));
    }
  }

  /** The write needs the field, so it waits for a node that supports that. */
  private void handleUnsupportedField(ChainedWrite write, Problem problem, int nodeIndex)
      throws IOException {
    if (++write.refusalCount < pool.nodeNames.size()) {
      pool.switchToNextNode(nodeIndex);
      chain.markWritesDelayed();
      startBackoff(MAX_BACKOFF_NANOS);
    } else {
      queue.splitChain(write.stored);
      blockWrite(write, problem);
    }
  }

  private void handleRefusal(ChainedWrite write, Problem answer, @Nullable Destination answering)
      throws IOException {
    budget.recordRefusedWrite();
    boolean wasSubmitted = write.submittedRefusal != null;
    // A node of release 0.6.0 refuses the field itself.
    boolean isOlderNode = Protocol.ON_REFUSAL_FIELD.equals(answer.field());
    Problem problem =
        isOlderNode ? Objects.requireNonNullElse(write.submittedRefusal, answer) : answer;
    write.recordRefusal(problem, answering);
    if (wasSubmitted
        && !wasSentAsFirstAttempt(write)
        && BindingConflicts.FIRST_ATTEMPT.equals(write.findAttemptKind())
        && omittedFields.isEmpty()) {
      // Every other attempt has now been answered, so the site can list a forbidden write too.
      write.submittedRefusal = problem;
      return;
    }
    // A site that was excluded from an upgrade lacks the procedures that were registered since. A
    // site lists a forbidden write only as a first attempt, and another site may still take it.
    boolean isFinal =
        !write.wasEverAcknowledged()
            && !(isOlderNode && problem.hasCode(ErrorCode.UNKNOWN_PROCEDURE))
            && !(wasSubmitted
                && problem.hasCode(ErrorCode.FORBIDDEN)
                && !wasSentAsFirstAttempt(write))
            && (Refusals.followsFromBytes(problem) || !write.mayBeHeld());
    if (!isFinal
        && write.findUnansweredNode() >= 0
        && write.refusalCount <= 2 * pool.nodeNames.size()) {
      // Ask the nodes that may hold it, before later writes lose their order behind it.
      startBackoff(MAX_BACKOFF_NANOS);
      return;
    }
    if (!wasSubmitted
        && (!isFinal || chain.wasDelayed(write))
        && !problem.hasCode(ErrorCode.TOO_LARGE)
        && (!write.isAcknowledged || write.stored.observations() != null)
        && !write.wasSentToAnotherSite(answering)) {
      write.submittedRefusal = problem;
      return;
    }
    if (isFinal) {
      queue.dropWrite(write.stored, problem, /* isSkipped= */ true);
    } else {
      blockWrite(write, problem);
    }
  }

  private boolean wasSentAsFirstAttempt(ChainedWrite write) {
    return sentWrites.stream()
        .anyMatch(sent -> sent.write().sequence() == write.sequence && sent.isFirstAttempt());
  }

  private void blockWrite(ChainedWrite write, Problem problem) throws IOException {
    queue.closeChain(write.stored);
    if (write.blockingProblem == null) {
      queue.core.observer.onError(Failure.ofProblem(problem));
    }
    write.blockingProblem = problem;
    startBackoff(MAX_BLOCKED_BACKOFF_NANOS);
  }

  private void handleReusedId(ChainedWrite write, Problem problem) throws IOException {
    Problem noopCause = write.stored.noopCause();
    if (noopCause != null && write.verdict == null) {
      // The noop may be tentative here while the write commits elsewhere. The verdict decides.
      write.isContested = true;
      nextSequence = Math.max(nextSequence, write.sequence + 1);
    } else {
      queue.dropWrite(
          write.stored, noopCause == null ? problem : noopCause, /* isSkipped= */ false);
    }
  }

  /** Returns false if the outbox has no earlier write that could fill the gap. */
  private boolean rewindToGap(ChainedWrite write, Problem problem) {
    long sequence = Objects.requireNonNull(chain.findFirstUnresolved()).sequence;
    Long expectedSequence = problem.expectedSequence();
    if (expectedSequence != null && "sequence".equals(problem.field())) {
      sequence = Math.max(sequence, expectedSequence);
    }
    if (sequence >= write.sequence) {
      return false;
    }
    rewindTo(sequence);
    startBackoff(MAX_BACKOFF_NANOS);
    return true;
  }

  private void rewindTo(long sequence) {
    nextSequence = Math.min(nextSequence, sequence);
  }

  private void retryLater(Failure failure) {
    chain.markWritesDelayed();
    startBackoff(MAX_BACKOFF_NANOS);
    queue.core.observer.onError(failure);
  }

  private void resetBackoff(long sequence) {
    backoffNanos = MIN_BACKOFF_NANOS;
    backoffSequence = sequence;
  }

  /**
   * Doubles the delay only while the chain makes no progress. In a backlog with many refused writes
   * every batch has an error, and each of those writes would otherwise wait {@code maxNanos}.
   */
  private void startBackoff(long maxNanos) {
    if (nextSequence > backoffSequence) {
      resetBackoff(nextSequence);
    }

    state = State.BACKING_OFF;
    nextStep = pool.scheduler.scheduleTask(Math.min(backoffNanos, maxNanos), this::cancelBackoff);
    backoffNanos = Math.min(2 * backoffNanos, maxNanos);
  }
}
