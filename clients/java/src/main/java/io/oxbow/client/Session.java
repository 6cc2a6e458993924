package io.oxbow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReference;
import io.oxbow.api.WriteReply;
import io.oxbow.client.core.BearerCredential;
import io.oxbow.client.core.BlockedDependencyException;
import io.oxbow.client.core.Failure;
import io.oxbow.client.core.NodePool;
import io.oxbow.client.core.SessionCore;
import io.oxbow.client.core.SessionObserver;
import io.oxbow.client.core.SigningRecord;
import io.oxbow.client.core.StoredWrite;
import io.oxbow.client.core.Worker;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of writes with a durable outbox. Thread-safe.
 *
 * <p>A submitted write stays in the outbox until its verdict. The session sends it, and sends it
 * again after a failover, a restart or a node's loss of it; it takes effect once.
 */
public final class Session implements Closeable {
  private static final SecureRandom RANDOM = new SecureRandom();

  private final CoreLock lock;
  private final FileOutbox outbox;
  private final FileLog<SigningRecord> signingLog;
  private final NodePool pool;
  private final BearerTokens tokens;
  private final List<LocalCopy> copies = new ArrayList<>();
  private final CallbackDispatcher callbacks;

  /**
   * Completes the futures, whose dependent actions must run neither in the core nor after a slow
   * callback.
   */
  private final Executor completions;

  private final Map<WriteReference, SubmittedWrite> handles = new LinkedHashMap<>();
  private final SessionCore core;
  private boolean isClosed;

  /** The caller holds {@code lock}. */
  Session(
      String name,
      FileOutbox outbox,
      NodePool pool,
      CoreLock lock,
      BearerTokens tokens,
      SessionListener listener)
      throws IOException {
    this.lock = lock;
    this.outbox = outbox;
    this.pool = pool;
    this.tokens = tokens;
    this.completions = CoreLock.createSerialExecutor("oxbow-futures-" + name);
    this.core = SessionCore.open(name, outbox, pool, RANDOM::nextLong, new Observer());
    this.callbacks =
        new CallbackDispatcher(name, listener, lock, core::isSignedIn, core::confirmDelivery);
    this.signingLog = startSigning();
  }

  /** The outbox has the writes too, so an unreadable file is replaced. */
  private FileLog<SigningRecord> startSigning() throws IOException {
    Executor thread = CoreLock.createSerialExecutor("oxbow-signing");
    Worker worker =
        work ->
            thread.execute(
                () -> {
                  Runnable completion = work.get();
                  synchronized (lock) {
                    completion.run();
                  }
                });
    FileLog<SigningRecord> log = null;
    try {
      log =
          new FileLog<>(
              outbox.getSiblingPath(".signing"), SigningRecord.class, /* reservedBytes= */ 0);
      try {
        core.startSigning(log, worker);
      } catch (IOException e) {
        log.replaceRecords(List.of());
        core.startSigning(log, worker);
        callbacks.reportError(new UncheckedIOException("the signed writes are unreadable", e));
      }
      return log;
    } catch (IOException | RuntimeException e) {
      try (FileLog<SigningRecord> opened = log) {
        core.close();
      }
      throw e;
    }
  }

  /**
   * Returns whether a node has certified the current token's signing key. Until then, the writes
   * that are pending at a sign-out wait for their principal.
   */
  public boolean hasCertifiedKey() {
    synchronized (lock) {
      return core.hasCertifiedKey();
    }
  }

  /**
   * Returns whether a node has verified the current token, now or in an earlier opening. Until then
   * it may be forged, so show nothing that the application has stored for its principal.
   */
  public boolean hasVerifiedToken() {
    return findVerifiedPrincipal() != null;
  }

  /**
   * Signs the current principal's pending writes, so that the next principal's token can deliver
   * them, and erases the signing key. Call it when a worker leaves. A change of the token has the
   * same effect within a second.
   */
  public void signOut() throws IOException {
    synchronized (lock) {
      tokens.markSignedOut();
      core.signOut();
    }
  }

  /**
   * Returns once {@code call} is durable in the outbox. Reads include it after its acknowledgement.
   *
   * @throws UncheckedIOException if the outbox cannot store it; the write was then not submitted
   * @throws RefusedException if it depends on a blocked write
   */
  public SubmittedWrite submitWrite(ProcedureCall call) {
    return submitWrites(List.of(call)).get(0);
  }

  /** Submits separate writes with consecutive sequences, with one sync of the outbox. */
  public List<SubmittedWrite> submitWrites(List<ProcedureCall> calls) {
    List<WriteBody> bodies = new ArrayList<>(calls.size());
    calls.forEach(call -> bodies.add(call.toBody("", 0, 0)));
    List<SubmittedWrite> submitted = new ArrayList<>(calls.size());
    synchronized (lock) {
      try {
        for (StoredWrite write : core.submitWrites(bodies)) {
          SubmittedWrite handle = new SubmittedWrite(write.session(), write.sequence());
          handles.put(write.toReference(), handle);
          submitted.add(handle);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } catch (BlockedDependencyException e) {
        throw new RefusedException(e.getProblem());
      }
    }
    return submitted;
  }

  /** Returns how many writes of the current token's principal are in the outbox. */
  public int getPendingCount() {
    synchronized (lock) {
      return core.getPendingCount();
    }
  }

  /** Returns the writes in the outbox, including those that wait for another principal's token. */
  public List<OutboxEntry> listPendingWrites() {
    return listPendingWrites(principal -> true);
  }

  List<OutboxEntry> listPendingWrites(Predicate<String> isSelected) {
    List<SessionCore.Entry> entries;
    synchronized (lock) {
      entries = core.listPendingWrites();
    }
    return entries.stream()
        .filter(entry -> isSelected.test(entry.write().principal()))
        .map(
            entry ->
                new OutboxEntry(
                    entry.write().principal(),
                    entry.write().toBody(),
                    entry.blockingProblem(),
                    entry.isAcknowledged()))
        .collect(Collectors.toList());
  }

  /**
   * Opens the durable copy of the records under {@code prefix}, in a file beside the outbox, and
   * keeps it current until it or the session is closed. It needs no node.
   *
   * @throws IOException if that copy is already open, or its file cannot be written
   */
  public LocalCopy openCopy(String partition, String prefix, CopyListener listener)
      throws IOException {
    UUID id = UUID.nameUUIDFromBytes((partition + '\0' + prefix).getBytes(UTF_8));
    Path file = outbox.getSiblingPath(".copy-" + id);
    LocalCopy copy =
        new LocalCopy(
            this, pool, lock, this::findVerifiedPrincipal, file, partition, prefix, listener);
    synchronized (lock) {
      if (!isClosed) {
        copies.add(copy);
        return copy;
      }
    }
    copy.close();
    throw new IllegalStateException("the session of " + outbox + " is closed");
  }

  private @Nullable String findVerifiedPrincipal() {
    BearerCredential credential = tokens.getCurrentOrLast();
    return pool.isVerified(credential) ? credential.principal() : null;
  }

  /** The caller holds {@code lock}. */
  void removeCopy(LocalCopy copy) {
    copies.remove(copy);
  }

  /**
   * Stops sending a blocked write, so that the writes behind it proceed. It ends with {@link
   * SessionListener#onOutcomeUnknown}, and still takes effect if some site holds it.
   *
   * @throws IllegalArgumentException if the write has no {@link OutboxEntry#blockingProblem}
   */
  public void abandonWrite(long sequence) throws IOException {
    synchronized (lock) {
      core.abandonWrite(sequence);
    }
  }

  /** Returns whether {@link #getPendingCount} became 0 within {@code timeout}. */
  public boolean awaitVerdicts(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    synchronized (lock) {
      while (core.getPendingCount() > 0 && !isClosed && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(lock, deadlineNanos - System.nanoTime());
      }
      return core.getPendingCount() == 0;
    }
  }

  /** Stops without waiting. Pending writes resume when the outbox is opened again. */
  @Override
  public void close() throws IOException {
    synchronized (lock) {
      if (isClosed) {
        return;
      }
      isClosed = true;
      lock.notifyAll();
      callbacks.close();
      for (SubmittedWrite handle : handles.values()) {
        String message =
            "the session was closed; sequence " + handle.getSequence() + " stays in the outbox";
        completions.execute(() -> handle.completeWithFailure(new UnavailableException(message)));
      }
      handles.clear();
      try (outbox;
          signingLog) {
        core.close();
      } finally {
        for (LocalCopy copy : List.copyOf(copies)) {
          copy.close();
        }
      }
    }
  }

  String resolveSession(long sequence) {
    synchronized (lock) {
      return core.resolveSession(sequence);
    }
  }

  private void completeHandle(
      @Nullable SubmittedWrite handle, Consumer<SubmittedWrite> completion) {
    if (handle != null) {
      completions.execute(() -> completion.accept(handle));
    }
  }

  private final class Observer implements SessionObserver {
    @Override
    public void onAcknowledged(StoredWrite write, WriteReply reply) {
      completeHandle(
          handles.get(write.toReference()), handle -> handle.completeAcknowledgement(reply));
    }

    @Override
    public void onPredictionChanged(StoredWrite write, WriteReply prediction) {
      callbacks.queueNotice(
          write, listener -> listener.onPredictionChanged(write.toBody(), prediction));
    }

    @Override
    public void onVerdict(StoredWrite write, WriteReply verdict) {
      queueOutcome(
          write,
          listener -> listener.onVerdict(write.toBody(), verdict),
          handle -> handle.completeVerdict(verdict));
    }

    @Override
    public void onRefusal(StoredWrite write, Problem problem) {
      // A callback may be waiting for this write's acknowledgement.
      completeHandle(
          handles.get(write.toReference()),
          handle -> handle.completeWithFailure(new RefusedException(problem)));
      queueOutcome(write, listener -> listener.onRefusal(write.toBody(), problem), handle -> {});
    }

    @Override
    public void onOutcomeUnknown(StoredWrite write, Problem problem) {
      queueOutcome(
          write,
          listener -> listener.onOutcomeUnknown(write.toBody(), problem),
          handle ->
              handle.completeWithFailure(new OutcomeUnknownException(write.toBody(), problem)));
    }

    @Override
    public void onError(Failure failure) {
      callbacks.reportError(OxbowException.fromFailure(failure));
    }

    @Override
    public void onWritesFinished() {
      lock.notifyAll();
    }

    private void queueOutcome(
        StoredWrite write,
        Consumer<SessionListener> callback,
        Consumer<SubmittedWrite> completion) {
      callbacks.queueOutcome(
          write, callback, () -> completeHandle(handles.remove(write.toReference()), completion));
    }
  }
}
