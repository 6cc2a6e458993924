package io.oxbow.consensus;

import java.util.List;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft catches every exception of its handlers and timers, logs it, and continues with a state
 * that may be half changed. Its log is the only place that has them all, so they are taken from it.
 */
final class LibraryFailures extends Handler {
  private static final Logger LIBRARY_LOGGER = Logger.getLogger("io.microraft");
  private static final LibraryFailures HANDLER = new LibraryFailures();

  /** The library runs on its caller's thread, and one process may simulate many members. */
  private static final ThreadLocal<@Nullable RuntimeException> FIRST_FAILURE = new ThreadLocal<>();

  private LibraryFailures() {}

  /** Each member calls this, because a reset of the log configuration removes the handler. */
  static synchronized void installHandler() {
    if (!LIBRARY_LOGGER.isLoggable(Level.SEVERE)) {
      LIBRARY_LOGGER.setLevel(Level.SEVERE);
    }
    if (!List.of(LIBRARY_LOGGER.getHandlers()).contains(HANDLER)) {
      LIBRARY_LOGGER.addHandler(HANDLER);
    }
  }

  /** Returns the first failure on this thread since the previous call, or null. */
  static @Nullable RuntimeException takeFailure() {
    RuntimeException failure = FIRST_FAILURE.get();
    FIRST_FAILURE.set(null);
    return failure;
  }

  @Override
  public void publish(java.util.logging.LogRecord record) {
    if (record.getLevel().equals(Level.SEVERE)
        && record.getThrown() != null
        && FIRST_FAILURE.get() == null) {
      FIRST_FAILURE.set(new IllegalStateException(record.getMessage(), record.getThrown()));
    }
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}
}
