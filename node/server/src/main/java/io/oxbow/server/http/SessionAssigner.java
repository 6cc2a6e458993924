package io.oxbow.server.http;

import io.oxbow.replication.OneWriteSessions;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Assigns {@link OneWriteSessions}. Any thread may call it. */
final class SessionAssigner {
  /** Beyond this, every principal starts a new series. */
  private static final int MAX_PRINCIPAL_COUNT = 10_000;

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Map<String, Series> SERIES_BY_PRINCIPAL = new ConcurrentHashMap<>();

  private static final class Series {
    final byte[] id = new byte[OneWriteSessions.SERIES_BYTES];
    final AtomicLong nextNumber = new AtomicLong();

    Series() {
      RANDOM.nextBytes(id);
    }
  }

  private SessionAssigner() {}

  static String assignSession(Exchange exchange) {
    if (SERIES_BY_PRINCIPAL.size() > MAX_PRINCIPAL_COUNT) {
      SERIES_BY_PRINCIPAL.clear();
    }
    Series series =
        SERIES_BY_PRINCIPAL.computeIfAbsent(exchange.getCaller().principal(), _ -> new Series());
    return OneWriteSessions.formatId(series.id, series.nextNumber.getAndIncrement());
  }
}
