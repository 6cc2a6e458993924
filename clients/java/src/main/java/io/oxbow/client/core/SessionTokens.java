package io.oxbow.client.core;

import java.util.ArrayList;
import java.util.List;

/**
 * One principal's session tokens that no later response has merged yet. There are at most as many
 * as there were concurrent requests.
 */
final class SessionTokens {
  /** The tokens sent with one request. */
  record Snapshot(List<String> tokens, long resetCount) {}

  private Snapshot current = new Snapshot(List.of(), 0);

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
    for (String token : current.tokens()) {
      if (!token.equals(received) && !sent.tokens().contains(token)) {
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
