package io.oxbow.consensus;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.LoggerFactory;

/**
 * MicroRaft catches every exception of its handlers and timers, logs it, and continues with a state
 * that may be half changed. Its log is the only place that has them all, so they are taken from it.
 */
final class LibraryFailures extends Handler {
  private static final Logger LIBRARY_LOGGER = Logger.getLogger("io.microraft");
  private static final Logger PROBE_LOGGER = Logger.getLogger("io.microraft.provider-probe");
  private static final LibraryFailures HANDLER = new LibraryFailures();

  /** The library runs on its caller's thread, and one process may simulate many members. */
  private static final ThreadLocal<@Nullable RuntimeException> FIRST_FAILURE = new ThreadLocal<>();

  private LibraryFailures() {}

  /** Each member calls this, because a reset of the log configuration removes the handler. */
  static synchronized void installHandler() {
    checkProvider(LoggerFactory.getILoggerFactory());
    if (!LIBRARY_LOGGER.isLoggable(Level.SEVERE)) {
      LIBRARY_LOGGER.setLevel(Level.SEVERE);
    }
    if (!List.of(LIBRARY_LOGGER.getHandlers()).contains(HANDLER)) {
      LIBRARY_LOGGER.addHandler(HANDLER);
    }
  }

  /** Throws unless what is logged through {@code provider} reaches {@code java.util.logging}. */
  static synchronized void checkProvider(ILoggerFactory provider) {
    RuntimeException probe = new RuntimeException("probe");
    AtomicBoolean isReceived = new AtomicBoolean();
    PROBE_LOGGER.setLevel(Level.SEVERE);
    PROBE_LOGGER.setFilter(
        record -> {
          isReceived.set(probe.equals(record.getThrown()));
          return false;
        });
    provider.getLogger(PROBE_LOGGER.getName()).error("checking the SLF4J provider", probe);
    if (!isReceived.get()) {
      throw new IllegalStateException(
          "the SLF4J provider %s hides the Raft library's failures; a commit node needs slf4j-jdk14"
              .formatted(provider.getClass().getName()));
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
