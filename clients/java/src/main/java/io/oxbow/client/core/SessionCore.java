package io.oxbow.client.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One opening of an outbox. Its writes use a new server-side session, {@code NAME.RANDOM}, so a
 * restored, cloned or reset device never gives an old id to a new write. Each principal has its own
 * {@link WriteQueue}.
 */
public final class SessionCore {
  private static final int MAX_NAME_BYTES = 128;
  private static final int RANDOM_SUFFIX_BYTES = 12;
  private static final long MIN_COMPACTION_BYTES = 256 << 10;

  /** A write in the outbox, and the refusal that blocks its chain, if it is the blocked one. */
  public record Entry(
      StoredWrite write, @Nullable Problem blockingProblem, boolean isAcknowledged) {}

  final String name;
  final NodePool pool;
  final SessionObserver observer;

  private final OutboxStorage storage;
  private final LongSupplier random;
  private final Map<String, WriteQueue> queues = new LinkedHashMap<>();
  private @Nullable SignIns signIns;
  private @Nullable Cancellable verification;
  private boolean areVerdictsFollowed = true;
  private boolean isClosed;

  private SessionCore(
      String name,
      OutboxStorage storage,
      NodePool pool,
      LongSupplier random,
      SessionObserver observer) {
    this.name = name;
    this.storage = storage;
    this.pool = pool;
    this.random = random;
    this.observer = observer;
  }

  /** Resumes the writes in {@code storage}. It needs no node. */
  public static SessionCore open(
      String name,
      OutboxStorage storage,
      NodePool pool,
      LongSupplier random,
      SessionObserver observer)
      throws IOException {
    checkName(name);
    Map<String, QueueState> states = new LinkedHashMap<>();
    for (OutboxRecord record : storage.readRecords()) {
      if (!record.name().equals(name)) {
        throw new IOException(storage + " belongs to session " + record.name() + ", not " + name);
      }
      states.computeIfAbsent(record.principal(), principal -> new QueueState()).applyRecord(record);
    }
    SessionCore core = new SessionCore(name, storage, pool, random, observer);
    states.forEach(
        (principal, state) -> core.queues.put(principal, new WriteQueue(core, principal, state)));
    core.queues.values().forEach(WriteQueue::resumeWrites);
    pool.sessions.add(core);
    // The application may have read before it opened the outbox.
    core.scheduleTask(0, () -> pool.listPrincipals().forEach(core::storeTokens));
    return core;
  }

  /**
   * Stores {@code calls} for the current principal in one record, and starts sending them. A call's
   * id is ignored, and its dependencies are plain sequences.
   *
   * @throws BlockedDependencyException if a call requires a write that is pending in another chain
   */
  public List<StoredWrite> submitWrites(List<WriteBody> calls) throws IOException {
    BearerCredential credential = pool.fetchCredential();
    WriteQueue queue = getQueue(credential);
    if (signIns != null) {
      signIns.prepareSubmission(credential);
    }
    return queue.submitWrites(calls, credential);
  }

  /** From now on signs the pending writes at a sign-out, and delivers those of other principals. */
  public void startSigning(RecordLog<SigningRecord> log, Worker worker) throws IOException {
    signIns = new SignIns(this, log, worker);
  }

  public boolean hasCertifiedKey() {
    return signIns != null && signIns.hasCertifiedKey();
  }

  /** Signs the pending writes of the last sign-in, and erases its key. */
  public void signOut() throws IOException {
    checkOpen();
    Objects.requireNonNull(signIns).signOut();
  }

  /** Lets a write leave the outbox, because the application has taken its outcome. */
  public void confirmDelivery(StoredWrite write) {
    if (!isClosed) {
      Objects.requireNonNull(queues.get(write.principal())).confirmDelivery(write);
    }
  }

  /** Skips the current principal's blocked write {@code sequence}. Its outcome stays unknown. */
  public void abandonWrite(long sequence) throws IOException {
    getCurrentQueue().abandonWrite(sequence);
  }

  /**
   * Leaves the next sequence to a write that the caller sends and follows itself, and returns its
   * server-side session. The next write is ordered after it.
   */
  public String reserveSequence() throws IOException {
    return getCurrentQueue().reserveSequence();
  }

  /** Suspends or resumes the verdict streams and look-ups. Writes are sent either way. */
  public void setVerdictsFollowed(boolean isFollowed) {
    areVerdictsFollowed = isFollowed;
    queues.values().forEach(WriteQueue::restartFollowers);
  }

  public long getNextSequence() {
    return getCurrentQueue().state.getNextSequence();
  }

  /** Returns how many writes of the current principal, or of all if none is known, are stored. */
  public int getPendingCount() {
    BearerCredential credential = pool.fetchCredential();
    int count = 0;
    for (WriteQueue queue : queues.values()) {
      count +=
          credential.principal() == null || queue.acceptsCredential(credential)
              ? queue.state.getWrites().size()
              : 0;
    }
    return count;
  }

  /**
   * Returns whether the current token may get the outcomes of {@code principal}, who has a queue.
   * It asks a node to verify a token that only names that principal.
   */
  public boolean isSignedIn(String principal) {
    WriteQueue queue = Objects.requireNonNull(queues.get(principal));
    BearerCredential credential = queue.findCredential();
    if (credential == null || queue.isReadableWith(credential)) {
      return credential != null;
    }
    if (verification == null) {
      verification =
          pool.sendRequest(
              new Request.GetStatus(false),
              credential,
              pool.getCurrentIndex(),
              result -> verification = null);
    }
    return false;
  }

  /** Returns the writes of all principals. */
  public List<Entry> listPendingWrites() {
    List<Entry> entries = new ArrayList<>();
    for (WriteQueue queue : queues.values()) {
      for (StoredWrite write : queue.state.getWrites()) {
        entries.add(
            new Entry(
                write,
                queue.findBlockingProblem(write),
                queue.wasAcknowledged(write) || (signIns != null && signIns.isDelivered(write))));
      }
    }
    return entries;
  }

  /** Returns the server-side session of the current principal's write {@code sequence}. */
  public String resolveSession(long sequence) {
    WriteQueue queue = queues.get(pool.fetchCredential().principal());
    String session = queue == null ? null : queue.state.findSession(sequence);
    return session == null ? name : session;
  }

  /** Stops all requests and timers, and stores the session tokens and confirmed deliveries. */
  public void close() throws IOException {
    if (isClosed) {
      return;
    }
    isClosed = true;
    pool.sessions.remove(this);
    if (verification != null) {
      verification.cancel();
    }
    if (signIns != null) {
      signIns.stop();
    }
    queues.values().forEach(WriteQueue::stop);
    for (WriteQueue queue : queues.values()) {
      queue.removeConfirmedWrites();
    }
  }

  /** A failure costs only the guarantees across a restart, so it does not fail the read. */
  void storeTokens(String principal) {
    try {
      getOrCreateQueue(principal).storeTokens();
      compactIfSparse();
    } catch (IOException e) {
      observer.onError(Failure.ofCause(e));
    }
  }

  boolean awaitsDelivery(BearerCredential credential) {
    return signIns != null && signIns.awaitsDelivery(credential);
  }

  void releaseSigningSpace() throws IOException {
    storage.releaseSigningSpace();
  }

  @Nullable String findHoldingSite(StoredWrite write) {
    return signIns == null ? null : signIns.findHoldingSite(write);
  }

  boolean isClosed() {
    return isClosed;
  }

  @Nullable WriteQueue findQueue(String principal) {
    return queues.get(principal);
  }

  /** A restored or reset outbox gives the batch's sequences to other sessions. */
  boolean hasWriteOf(SignedBatch batch) {
    WriteQueue queue = queues.get(batch.principal());
    return queue != null
        && queue.state.hasWriteBetween(batch.firstSequence(), batch.lastSequence())
        && batch.session().equals(queue.state.findSession(batch.lastSequence()));
  }

  boolean areVerdictsFollowed() {
    return areVerdictsFollowed;
  }

  String createSessionName() {
    ByteBuffer suffix = ByteBuffer.allocate(RANDOM_SUFFIX_BYTES);
    suffix.putLong(random.getAsLong()).putInt((int) random.getAsLong());
    return name + "." + Base64.getUrlEncoder().encodeToString(suffix.array());
  }

  /**
   * On a full disk it rewrites the log, so that the stored writes can still be sent and finished.
   */
  void appendRecord(OutboxRecord record) throws IOException {
    try {
      storage.appendRecord(record);
    } catch (IOException e) {
      compactLog(List.of(record));
    }
  }

  void appendSubmission(OutboxRecord record) throws IOException {
    try {
      storage.appendSubmission(record);
    } catch (IOException e) {
      if (sumBytes(QueueState::getObsoleteBytes) <= sumBytes(QueueState::getLiveBytes) / 8) {
        throw e;
      }
      compactLog(List.of());
      storage.appendSubmission(record);
    }
  }

  /** Rewrites the log once most of it is obsolete, so the cost per write is constant. */
  void compactIfSparse() throws IOException {
    if (sumBytes(QueueState::getObsoleteBytes)
        > Math.max(sumBytes(QueueState::getLiveBytes), MIN_COMPACTION_BYTES)) {
      compactLog(List.of());
    }
  }

  private long sumBytes(ToLongFunction<QueueState> measure) {
    long bytes = 0;
    for (WriteQueue queue : queues.values()) {
      bytes += measure.applyAsLong(queue.state);
    }
    return bytes;
  }

  private void compactLog(List<OutboxRecord> addedRecords) throws IOException {
    List<OutboxRecord> records = new ArrayList<>();
    queues.forEach((principal, queue) -> records.add(queue.state.toRecord(name, principal)));
    records.addAll(addedRecords);
    storage.replaceRecords(records);
    queues.values().forEach(queue -> queue.state.recordCompaction());
  }

  /** Runs {@code task} after a delay, unless the session is closed by then. */
  void scheduleTask(long delayNanos, Runnable task) {
    pool.scheduler.scheduleTask(
        delayNanos,
        () -> {
          if (!isClosed) {
            task.run();
          }
        });
  }

  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("session " + name + " is closed");
    }
  }

  private WriteQueue getCurrentQueue() {
    return getQueue(pool.fetchCredential());
  }

  private WriteQueue getQueue(BearerCredential credential) {
    checkOpen();
    String principal = credential.principal();
    if (principal == null) {
      throw new IllegalStateException(BearerCredential.UNREADABLE_MESSAGE);
    }
    return getOrCreateQueue(principal);
  }

  private WriteQueue getOrCreateQueue(String principal) {
    return queues.computeIfAbsent(principal, key -> new WriteQueue(this, key, new QueueState()));
  }

  private static void checkName(String name) {
    if (name.isEmpty()
        || name.getBytes(UTF_8).length > MAX_NAME_BYTES
        || !UTF_8.newEncoder().canEncode(name)
        || name.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          "the session name must be 1 to " + MAX_NAME_BYTES + " bytes without control characters");
    }
  }
}
