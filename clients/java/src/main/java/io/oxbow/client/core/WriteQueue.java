package io.oxbow.client.core;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReference;
import io.oxbow.client.core.TokenState.UnverifiedRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One principal's writes in an outbox. It assigns their ids, and makes each change durable before
 * it is visible. New writes join the newest {@link WriteChain}; older chains exist only while a
 * refusal has blocked them.
 */
final class WriteQueue {
  /** How often a queue checks for its principal's token, or retries a failed storage. */
  static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  final SessionCore core;
  final QueueState state;
  final SessionTokens tokens;
  final VerifiedTokens verifiedTokens;

  private final String principal;
  private final Map<Long, WriteChain> chains = new TreeMap<>();
  private final List<StoredWrite> confirmedWrites = new ArrayList<>();
  private @Nullable String session;
  private @Nullable String parsedToken;
  private @Nullable String parsedCredentialId;

  /** The last write that a node may hold, apart from the requests in flight. */
  private long heldSequence;

  WriteQueue(SessionCore core, String principal, QueueState state) {
    this.core = core;
    this.principal = principal;
    this.state = state;
    this.tokens = core.pool.getTokens(principal);
    this.verifiedTokens = core.pool.getVerifiedTokens(principal);
    this.heldSequence = state.getAttemptedSequence();
  }

  void resumeWrites() {
    state.getSessionTokens().forEach(tokens::addToken);
    state.getTokenState().verifiedHashes().forEach(verifiedTokens::addHash);
    if (tokens.unreportedFork == null) {
      tokens.unreportedFork = state.getTokenState().unreportedFork();
    }
    for (StoredWrite write : state.getWrites()) {
      if (write.refusal() == null) {
        getChain(write.link())
            .addWrite(
                new ChainedWrite(write, /* isResumed= */ true, write.sequence() <= heldSequence));
      } else {
        core.scheduleTask(0, () -> reportRefusal(write));
      }
    }
    chains.values().forEach(chain -> core.scheduleTask(0, chain.sender::sendNextBatch));
  }

  List<StoredWrite> submitWrites(List<WriteBody> calls, BearerCredential credential)
      throws IOException {
    closeUnverifiableChain(credential);
    long firstSequence = state.getNextSequence();
    ChainPosition link = state.getNextLink();
    List<StoredWrite> writes = new ArrayList<>(calls.size());
    for (WriteBody call : calls) {
      StoredWrite write =
          createWrite(call, firstSequence + writes.size(), link, findCredentialId(credential));
      writes.add(write);
      link = write.getNextLink();
    }
    WriteChain chain = getChain(link);
    // A lone write that is sent at once then needs no second record.
    long sentSequence = writes.size() == 1 && chain.sender.isIdle() ? firstSequence : 0;
    long nextSequence = firstSequence + writes.size();
    TokenState tokenState = getCurrentTokenState();
    if (!writes.isEmpty() && !verifiedTokens.containsToken(credential.bearerToken())) {
      String hash = SigningKey.computeTokenHash(credential.bearerToken());
      verifiedTokens.submitters.put(hash, credential);
      tokenState = tokenState.addRange(new UnverifiedRange(firstSequence, nextSequence - 1, hash));
    }
    storeChange(nextSequence, link, sentSequence, writes, List.of(), tokenState);
    for (StoredWrite write : writes) {
      ChainedWrite chained =
          new ChainedWrite(write, /* isResumed= */ false, /* wasAttempted= */ false);
      chained.submittedAtNanos = core.pool.scheduler.getNanos();
      chain.addWrite(chained);
    }
    chain.sender.sendNextBatch();
    return writes;
  }

  String reserveSequence() throws IOException {
    long sequence = state.getNextSequence();
    ChainPosition link =
        new ChainPosition(
            state.getNextLink().chain(),
            new WriteReference(getOrCreateSession(), sequence),
            List.of());
    storeChange(sequence + 1, link, 0, List.of(), List.of());
    return getOrCreateSession();
  }

  void restartFollowers() {
    for (WriteChain chain : chains.values()) {
      chain.follower.stop();
      chain.follower.followWrites();
    }
  }

  boolean acceptsCredential(BearerCredential credential) {
    return principal.equals(credential.principal());
  }

  @Nullable String findCredentialId(BearerCredential credential) {
    if (!credential.bearerToken().equals(parsedToken)) {
      parsedToken = credential.bearerToken();
      parsedCredentialId = BearerCredential.findCredentialId(parsedToken);
    }
    return parsedCredentialId;
  }

  /** Returns whether {@code credential} is verified, or has submitted every pending write. */
  boolean isReadableWith(BearerCredential credential) {
    if (verifiedTokens.containsToken(credential.bearerToken())) {
      return true;
    }
    String hash = SigningKey.computeTokenHash(credential.bearerToken());
    return state.getWrites().stream()
        .allMatch(write -> hash.equals(findUnverifiedHash(write.sequence())));
  }

  /** Returns the hash of the token that submitted {@code sequence}, unless that is verified. */
  @Nullable String findUnverifiedHash(long sequence) {
    for (UnverifiedRange range : state.getTokenState().unverifiedRanges()) {
      if (range.firstSequence() <= sequence && sequence <= range.lastSequence()) {
        return verifiedTokens.getHashes().contains(range.tokenHash()) ? null : range.tokenHash();
      }
    }
    return null;
  }

  /** Makes the principal's current tokens durable, unless they are. */
  void storeTokens() throws IOException {
    if (!tokens.getSnapshot().tokens().equals(state.getSessionTokens())
        || !getCurrentTokenState().equals(state.getTokenState())) {
      storeChange(state.getNextSequence(), state.getNextLink(), 0, List.of(), List.of());
    }
  }

  /** Returns the token to send, or null while the client has none for this principal. */
  @Nullable BearerCredential findCredential() {
    try {
      BearerCredential credential = core.pool.fetchCredential();
      if (credential.principal() == null && !credential.bearerToken().isEmpty()) {
        core.observer.onError(new Failure(BearerCredential.UNREADABLE_MESSAGE, null, null));
      }
      return acceptsCredential(credential) ? credential : null;
    } catch (RuntimeException e) {
      core.observer.onError(Failure.ofCause(e));
      return null;
    }
  }

  /** Makes it durable that the writes through {@code sequence} may reach a node. */
  void storeAttempt(long sequence) throws IOException {
    if (sequence > state.getAttemptedSequence()) {
      storeChange(state.getNextSequence(), state.getNextLink(), sequence, List.of(), List.of());
    }
  }

  /**
   * Returns each chain's writes without an outcome, for another principal to deliver. From now on
   * any node may hold them.
   */
  List<List<OutgoingWrite>> releaseWrites(@Nullable String signerId) throws IOException {
    List<List<OutgoingWrite>> released = new ArrayList<>();
    for (WriteChain chain : chains.values()) {
      released.add(chain.sender.releaseWrites(signerId));
    }
    storeAttempt(heldSequence);
    return released;
  }

  /** Makes it durable that every later copy of {@code write} must be rejected. */
  void storeBindingConflict(ChainedWrite write) {
    StoredWrite bound = write.stored.withBindingConflict();
    try {
      storeChange(state.getNextSequence(), state.getNextLink(), 0, List.of(bound), List.of());
      write.stored = bound;
    } catch (IOException e) {
      // The application is told that the write is deferred.
      core.observer.onError(Failure.ofCause(e));
    }
  }

  /**
   * Makes the first acknowledgements that {@code writes} have just received durable, with one
   * record.
   */
  void storeAcknowledgements(List<StoredWrite> writes) {
    try {
      storeChange(state.getNextSequence(), state.getNextLink(), 0, writes, List.of());
    } catch (IOException e) {
      // This opening still sends them.
      core.observer.onError(Failure.ofCause(e));
    }
  }

  void markHeld(long sequence) {
    heldSequence = Math.max(heldSequence, sequence);
  }

  /**
   * Takes {@code write} out of its chain, and reports {@code problem} as its outcome.
   *
   * @param isSkipped false if another write has its id, and so precedes its successor
   */
  void dropWrite(StoredWrite write, Problem problem, boolean isSkipped) throws IOException {
    WriteChain chain = getChain(write.link());
    StoredWrite refused = write.withRefusal(problem);
    ChainedWrite successor = isSkipped ? chain.findWriteAfter(write.sequence()) : null;
    ChainPosition nextLink = isSkipped ? state.getNextLink().skipWrite(write) : state.getNextLink();
    if (successor == null) {
      storeChange(state.getNextSequence(), nextLink, 0, List.of(refused), List.of());
    } else {
      StoredWrite relinked = successor.stored.withLink(successor.stored.link().skipWrite(write));
      storeChange(state.getNextSequence(), nextLink, 0, List.of(refused, relinked), List.of());
      successor.stored = relinked;
    }
    chain.removeWrite(write.sequence());
    chain.reportOutcomes();
    core.scheduleTask(0, () -> reportRefusal(refused));
  }

  /** Makes new writes independent of {@code blocked}, in a session without a link. */
  void closeChain(StoredWrite blocked) throws IOException {
    if (blocked.link().chain() == state.getNextLink().chain()) {
      startChain();
    }
  }

  /**
   * Lets this opening's writes go ahead of {@code blocked}, a write of an earlier opening, as if
   * they had been submitted after its block. It does nothing if a node may hold one, or if one
   * requires an earlier write.
   */
  void splitChain(StoredWrite blocked) throws IOException {
    WriteChain chain = getChain(blocked.link());
    List<ChainedWrite> moved = new ArrayList<>();
    for (ChainedWrite write = chain.findWriteAfter(blocked.sequence());
        write != null;
        write = chain.findWriteAfter(write.sequence)) {
      if (write.stored.session().equals(session)) {
        moved.add(write);
      }
    }
    if (moved.isEmpty() || blocked.session().equals(session)) {
      return;
    }
    long chainId = moved.get(0).sequence;
    List<StoredWrite> relinked = new ArrayList<>();
    for (ChainedWrite write : moved) {
      if (write.mayBeHeld()
          || write.stored.requires().stream().anyMatch(required -> required < chainId)) {
        return;
      }
      ChainPosition link = write.stored.link();
      relinked.add(
          write.stored.withLink(
              relinked.isEmpty()
                  ? ChainPosition.startChain(chainId)
                  : new ChainPosition(chainId, link.previous(), link.skip())));
    }
    ChainPosition nextLink =
        new ChainPosition(chainId, state.getNextLink().previous(), state.getNextLink().skip());
    storeChange(state.getNextSequence(), nextLink, 0, relinked, List.of());
    WriteChain newChain = getChain(nextLink);
    for (int index = 0; index < moved.size(); index++) {
      ChainedWrite write = moved.get(index);
      write.stored = relinked.get(index);
      chain.removeWrite(write.sequence);
      newChain.addWrite(write);
    }
    newChain.markWritesDelayed();
    core.scheduleTask(0, newChain.sender::sendNextBatch);
  }

  void abandonWrite(long sequence) throws IOException {
    StoredWrite write = state.findWrite(sequence);
    Problem problem = write == null ? null : findBlockingProblem(write);
    if (write == null || problem == null) {
      throw new IllegalArgumentException("sequence " + sequence + " is not a blocked write");
    }
    ErrorCode code = ErrorCode.OUTCOME_UNKNOWN;
    String detail = "abandoned after " + Failure.ofProblem(problem).message();
    dropWrite(
        write,
        new Problem(code.getHttpStatus(), code.getCode(), detail, null, false, null),
        /* isSkipped= */ true);
    getChain(write.link()).sender.cancelBackoff();
  }

  @Nullable Problem findBlockingProblem(StoredWrite write) {
    WriteChain chain = chains.get(write.link().chain());
    ChainedWrite pending = chain == null ? null : chain.findUnresolvedWrite(write.sequence());
    return pending == null ? null : pending.blockingProblem;
  }

  /** Returns whether a site has acknowledged {@code write}, in this opening or an earlier one. */
  boolean wasAcknowledged(StoredWrite write) {
    WriteChain chain = chains.get(write.link().chain());
    ChainedWrite pending = chain == null ? null : chain.findWriteAfter(write.sequence() - 1);
    return pending != null && pending.sequence == write.sequence() && pending.wasEverAcknowledged();
  }

  /** Confirmations of one turn of the host's loop share one record. */
  void confirmDelivery(StoredWrite write) {
    confirmedWrites.add(write);
    if (confirmedWrites.size() == 1) {
      core.scheduleTask(0, this::finishWrites);
    }
  }

  void removeConfirmedWrites() throws IOException {
    List<Long> sequences = new ArrayList<>(confirmedWrites.size());
    confirmedWrites.forEach(write -> sequences.add(write.sequence()));
    storeChange(state.getNextSequence(), state.getNextLink(), 0, List.of(), sequences);
    for (StoredWrite write : confirmedWrites) {
      long chainId = write.link().chain();
      WriteChain chain = chains.get(chainId);
      if (chain != null) {
        chain.removeWrite(write.sequence());
        if (chain.isEmpty() && chainId != state.getNextLink().chain()) {
          chains.remove(chainId);
          chain.stop();
        }
      }
    }
    confirmedWrites.clear();
  }

  void stop() {
    chains.values().forEach(WriteChain::stop);
  }

  private void finishWrites() {
    try {
      removeConfirmedWrites();
      core.observer.onWritesFinished();
      core.compactIfSparse();
    } catch (IOException e) {
      core.observer.onError(Failure.ofCause(e));
      if (!confirmedWrites.isEmpty()) {
        core.scheduleTask(POLL_INTERVAL_NANOS, this::finishWrites);
      }
    }
  }

  private void reportRefusal(StoredWrite write) {
    Problem problem = Objects.requireNonNull(write.refusal());
    if (findCredential() == null) {
      core.scheduleTask(POLL_INTERVAL_NANOS, () -> reportRefusal(write));
    } else if (problem.hasCode(ErrorCode.OUTCOME_UNKNOWN)) {
      core.observer.onOutcomeUnknown(write, problem);
    } else {
      core.observer.onRefusal(write, problem);
    }
  }

  /** Keeps new writes from waiting behind those of an unverified token that is no longer here. */
  private void closeUnverifiableChain(BearerCredential credential) throws IOException {
    for (UnverifiedRange range : getCurrentTokenState().unverifiedRanges()) {
      if (!verifiedTokens.submitters.containsKey(range.tokenHash())
          && !range.tokenHash().equals(SigningKey.computeTokenHash(credential.bearerToken()))
          && range.firstSequence() >= state.getNextLink().chain()) {
        startChain();
      }
    }
  }

  private void startChain() throws IOException {
    long nextSequence = state.getNextSequence();
    storeChange(nextSequence, ChainPosition.startChain(nextSequence), 0, List.of(), List.of());
    session = null;
  }

  private TokenState getCurrentTokenState() {
    List<UnverifiedRange> ranges = new ArrayList<>(state.getTokenState().unverifiedRanges());
    ranges.removeIf(
        range ->
            verifiedTokens.getHashes().contains(range.tokenHash())
                || !state.hasWriteBetween(range.firstSequence(), range.lastSequence()));
    return new TokenState(verifiedTokens.getHashes(), ranges, tokens.unreportedFork);
  }

  private String getOrCreateSession() {
    if (session == null) {
      session = core.createSessionName();
    }
    return session;
  }

  private StoredWrite createWrite(
      WriteBody call, long sequence, ChainPosition link, @Nullable String submitterId) {
    List<WriteReference> dependencies = null;
    if (call.dependencies() != null) {
      dependencies = new ArrayList<>();
      for (WriteReference required : call.dependencies()) {
        dependencies.add(resolveDependency(required.sequence(), link));
      }
    }
    WriteBody body =
        new WriteBody(
                getOrCreateSession(),
                sequence,
                call.procedure(),
                call.args(),
                dependencies,
                call.onPredictedConflict(),
                call.minCopies(),
                null,
                call.writesFollowReads(),
                null,
                null,
                null)
            .withVersion(call.version());
    StoredWrite write =
        StoredWrite.create(principal, link, body, null)
            .withSubmission(core.pool.scheduler.getWallClockMillis(), submitterId);
    // Later tokens name the write itself, so no node covers them once its only copy is lost.
    List<String> readTokens = tokens.getSnapshot().tokens();
    return Boolean.TRUE.equals(call.writesFollowReads())
            && SessionTokens.selectHeaderTokens(readTokens).size() == readTokens.size()
        ? write.withReadToken(String.join(",", readTokens))
        : write;
  }

  private WriteReference resolveDependency(long sequence, ChainPosition link) {
    StoredWrite required = state.findWrite(sequence);
    if (required != null
        && required.refusal() == null
        && required.link().chain() != link.chain()
        && getChain(required.link()).findUnresolvedWrite(sequence) != null) {
      throw new BlockedDependencyException(sequence);
    }
    String owner = sequence < state.getNextSequence() ? state.findSession(sequence) : null;
    return new WriteReference(Objects.equals(owner, session) ? null : owner, sequence);
  }

  private WriteChain getChain(ChainPosition link) {
    return chains.computeIfAbsent(link.chain(), chainId -> new WriteChain(this));
  }

  private void storeChange(
      long nextSequence,
      ChainPosition nextLink,
      long sentSequence,
      List<StoredWrite> writes,
      List<Long> finishedSequences)
      throws IOException {
    storeChange(
        nextSequence, nextLink, sentSequence, writes, finishedSequences, getCurrentTokenState());
  }

  private void storeChange(
      long nextSequence,
      ChainPosition nextLink,
      long sentSequence,
      List<StoredWrite> writes,
      List<Long> finishedSequences,
      TokenState tokenState)
      throws IOException {
    long attemptedSequence = Math.max(heldSequence, sentSequence);
    for (WriteChain chain : chains.values()) {
      attemptedSequence = Math.max(attemptedSequence, chain.sender.getInFlightSequence());
    }
    OutboxRecord record =
        new OutboxRecord(
            core.name,
            principal,
            nextSequence,
            nextLink,
            attemptedSequence,
            tokens.getSnapshot().tokens(),
            List.copyOf(writes),
            finishedSequences,
            null,
            tokenState.equals(state.getTokenState()) ? null : tokenState);
    if (nextSequence > state.getNextSequence()) {
      core.appendSubmission(record);
    } else {
      core.appendRecord(record);
    }
    state.applyRecord(record);
  }
}
