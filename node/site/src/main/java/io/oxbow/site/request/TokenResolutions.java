package io.oxbow.site.request;

import io.oxbow.service.SessionToken;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The first CSN that the commit group named as covering each recent token. It names its latest CSN,
 * so a node whose feed lags would never reach the answer to a repeated question in time. Owned by
 * the main loop.
 */
public final class TokenResolutions {
  private static final int MAX_TOKEN_COUNT = 1024;

  /** A restore may lose the commits that an answer was based on. */
  private record Key(long historyId, SessionToken token) {}

  private final SequencedMap<Key, Long> coveringCsns = new LinkedHashMap<>();

  @Nullable Long findCoveringCsn(long historyId, SessionToken token) {
    return coveringCsns.get(new Key(historyId, token));
  }

  void addCoveringCsn(long historyId, SessionToken token, long csn) {
    coveringCsns.putIfAbsent(new Key(historyId, token), csn);
    if (coveringCsns.size() > MAX_TOKEN_COUNT) {
      coveringCsns.pollFirstEntry();
    }
  }
}
