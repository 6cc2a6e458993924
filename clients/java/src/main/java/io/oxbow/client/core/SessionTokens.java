package io.oxbow.client.core;

import io.oxbow.api.Problem;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One principal's session tokens that no later response has merged yet. Each concurrent request,
 * stream and opened outbox can add one.
 */
final class SessionTokens {
  /** A node takes 64 tokens in a request. */
  private static final int MAX_HEADER_TOKENS = 48;

  /** Proxies commonly limit a header to 8 KiB. */
  private static final int MAX_HEADER_LENGTH = 6 << 10;

  /** The tokens sent with one request. */
  record Snapshot(List<String> tokens, long resetCount) {
    boolean exceedsHeader() {
      return selectHeaderTokens(tokens).size() < tokens.size();
    }
  }

  /**
   * The {@code history_forked} that a copy or an outbox has met, and no call of the application
   * has.
   */
  @Nullable Problem unreportedFork;

  private Snapshot current = new Snapshot(List.of(), 0);

  /** Returns the leading tokens that fit one request. Merging needs at least two. */
  static List<String> selectHeaderTokens(List<String> tokens) {
    int length = 0;
    for (int index = 0; index < tokens.size(); index++) {
      length += tokens.get(index).length() + 1;
      if (index == MAX_HEADER_TOKENS || (index >= 2 && length > MAX_HEADER_LENGTH)) {
        return tokens.subList(0, index);
      }
    }
    return tokens;
  }

  Snapshot getSnapshot() {
    return current;
  }

  /** Returns false if the tokens were reset after {@code sent}. */
  boolean isCurrent(Snapshot sent) {
    return sent.resetCount() == current.resetCount();
  }

  /** Replaces the tokens in {@code sent} by {@code received}, which covers them. */
  void replaceTokens(Snapshot sent, String received) {
    if (!isCurrent(sent)) {
      return;
    }
    List<String> remaining = new ArrayList<>(current.tokens().size() + 1);
    Set<String> covered = new HashSet<>(sent.tokens());
    for (String token : current.tokens()) {
      if (!token.equals(received) && !covered.contains(token)) {
        remaining.add(token);
      }
    }
    remaining.add(received);
    current = new Snapshot(remaining, current.resetCount());
  }

  void addToken(String token) {
    replaceTokens(new Snapshot(List.of(), current.resetCount()), token);
  }

  /** Also ignores the requests in flight, whose tokens would bring dropped guarantees back. */
  void resetTokens(Snapshot sent, String received) {
    if (isCurrent(sent)) {
      current = new Snapshot(List.of(received), current.resetCount() + 1);
    }
  }
}
