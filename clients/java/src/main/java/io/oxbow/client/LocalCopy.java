package io.oxbow.client;

import io.oxbow.client.core.CopyFollower;
import io.oxbow.client.core.CopyRecord;
import io.oxbow.client.core.CopyState;
import io.oxbow.client.core.Failure;
import io.oxbow.client.core.NodePool;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A durable copy of the records under one prefix, which follows the site in the background. Reads
 * answer from memory, with or without a network. Thread-safe.
 */
public final class LocalCopy implements Closeable {
  /** The free space that a copy leaves to the outbox, which holds about 1,000 scans. */
  private static final long RESERVED_BYTES = 1 << 20;

  private final String prefix;
  private final Session session;
  private final CoreLock lock;
  private final Supplier<@Nullable String> principals;
  private final CopyListener listener;

  /** Its monitor guards the storage and the staged pages. */
  private final FileLog<CopyRecord> log;

  private final CopyState state;
  private final CopyFollower follower;
  private final Executor worker = CoreLock.createSerialExecutor("oxbow-copy");
  private final Executor callbacks = CoreLock.createSerialExecutor("oxbow-copy-callbacks");

  // The events that the listener has yet to get, of which there is at most one of each kind.
  private final AtomicBoolean hasQueuedUpdate = new AtomicBoolean();
  private final AtomicReference<@Nullable RuntimeException> queuedError = new AtomicReference<>();

  private volatile boolean isClosed;

  // Guarded by the core's lock.
  private long servedRefreshCount;
  private boolean hasFailed = true;

  LocalCopy(
      Session session,
      NodePool pool,
      CoreLock lock,
      Supplier<@Nullable String> principals,
      Path file,
      String partition,
      String prefix,
      CopyListener listener)
      throws IOException {
    this.session = session;
    this.lock = lock;
    this.principals = principals;
    this.prefix = prefix;
    this.listener = listener;
    log = new FileLog<>(file, CopyRecord.class, RESERVED_BYTES);
    try {
      state = loadState();
      warmUpReads();
    } catch (IOException | RuntimeException e) {
      log.close();
      throw e;
    }
    synchronized (lock) {
      follower = new CopyFollower(pool, partition, prefix, state, this::runWork, new Observer());
      // A JVM's first request loads classes under the lock, for which a later read would wait.
      follower.sendFirstRequest();
    }
  }

  /**
   * Reads one record. The result has none if it does not exist.
   *
   * @param view tentative or committed
   * @throws UnavailableException if no node has served this copy to the current principal yet
   */
  public LocalRead getRecord(String key, View view) {
    checkKey(key);
    return createRead(state.findRecord(principals.get(), key, isTentative(view)));
  }

  /** Like {@link #getRecord}, for up to {@code limit} records that follow {@code afterKey}. */
  public LocalRead scanRecords(String keyPrefix, @Nullable String afterKey, int limit, View view) {
    checkKey(keyPrefix);
    if (limit < 1) {
      throw new IllegalArgumentException("limit is " + limit + ", but must be at least 1");
    }
    return createRead(
        state.scanRecords(principals.get(), keyPrefix, afterKey, limit, isTentative(view)));
  }

  /**
   * Returns whether the copy has caught up within {@code timeout}. It then includes every write
   * that was acknowledged to the current principal before this call.
   */
  public boolean awaitRefresh(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    synchronized (lock) {
      long count = follower.requestRefresh();
      while (servedRefreshCount < count && !isClosed && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(lock, deadlineNanos - System.nanoTime());
      }
      return servedRefreshCount >= count;
    }
  }

  /** Stops following. The stored records stay for the next opening. */
  @Override
  public void close() throws IOException {
    closeLog(/* erasesRecords= */ false);
  }

  /** Closes the copy, and removes its records from the device. */
  public void erase() throws IOException {
    checkOpen();
    closeLog(/* erasesRecords= */ true);
  }

  private void closeLog(boolean erasesRecords) throws IOException {
    synchronized (lock) {
      if (isClosed) {
        return;
      }
      isClosed = true;
      follower.stop();
      session.removeCopy(this);
      lock.notifyAll();
    }
    synchronized (log) {
      try (log) {
        if (erasesRecords) {
          log.replaceRecords(List.of());
        } else {
          storeCheckpoint();
        }
      }
    }
  }

  private void storeCheckpoint() {
    try {
      state.storeCheckpoint();
    } catch (IOException e) {
      // The next opening only overstates the age.
    }
  }

  /** A node has the records too, so a damaged file is replaced. */
  private CopyState loadState() throws IOException {
    try {
      return new CopyState(log);
    } catch (IOException e) {
      log.replaceRecords(List.of());
      queueError(
          new UncheckedIOException("the stored copy is unreadable, and is fetched again", e));
      return new CopyState(log);
    }
  }

  /** A JVM's first read loads about 40 classes, which takes a hundred times as long as a read. */
  private void warmUpReads() {
    CopyState.Snapshot first =
        state.scanRecords(principals.get(), prefix, null, 1, /* isTentativeView= */ true);
    if (first != null && !first.records().isEmpty()) {
      getRecord(first.records().get(0).key(), View.TENTATIVE).listPendingWrites();
    }
  }

  private void runWork(Supplier<Runnable> work) {
    worker.execute(
        () -> {
          Runnable completion;
          synchronized (log) {
            if (isClosed) {
              return;
            }
            completion = work.get();
          }
          synchronized (lock) {
            completion.run();
          }
        });
  }

  private void queueUpdate() {
    queuedError.set(null);
    if (!hasQueuedUpdate.getAndSet(true)) {
      callbacks.execute(
          () -> {
            hasQueuedUpdate.set(false);
            if (!isClosed) {
              listener.onUpdate();
            }
          });
    }
  }

  private void queueError(RuntimeException failure) {
    if (queuedError.getAndSet(failure) == null) {
      callbacks.execute(
          () -> {
            RuntimeException latest = queuedError.getAndSet(null);
            if (latest != null && !isClosed) {
              listener.onError(latest);
            }
          });
    }
  }

  private LocalRead createRead(CopyState.@Nullable Snapshot snapshot) {
    if (snapshot == null) {
      throw new UnavailableException(
          "no node has served the copy of prefix \"" + prefix + "\" to the current principal yet");
    }
    return new LocalRead(snapshot, lock.getWallClockMillis(), session);
  }

  private void checkKey(String key) {
    checkOpen();
    if (!key.startsWith(prefix)) {
      throw new IllegalArgumentException(
          "key \"" + key + "\" is outside the copy of prefix \"" + prefix + "\"");
    }
  }

  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the copy of prefix \"" + prefix + "\" is closed");
    }
  }

  private static boolean isTentative(View view) {
    if (view == View.LATEST) {
      throw new IllegalArgumentException("view must be TENTATIVE or COMMITTED");
    }
    return view == View.TENTATIVE;
  }

  private final class Observer implements CopyFollower.Observer {
    @Override
    public void onCurrent(boolean isChanged, long refreshCount) {
      servedRefreshCount = refreshCount;
      lock.notifyAll();
      if (isChanged || hasFailed) {
        hasFailed = false;
        queueUpdate();
      }
    }

    @Override
    public void onError(Failure failure) {
      hasFailed = true;
      queueError(OxbowException.fromFailure(failure));
    }
  }
}
