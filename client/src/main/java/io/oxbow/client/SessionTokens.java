package io.oxbow.client;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The session tokens that no later response has merged yet. There are at most as many as there were
 * concurrent requests. Thread-safe.
 */
final class SessionTokens {
  /** The tokens sent with one request. */
  record Snapshot(List<String> tokens, long generation) {}

  private final Set<String> tokens = new LinkedHashSet<>();
  private long generation;

  synchronized Snapshot takeSnapshot() {
    return new Snapshot(List.copyOf(tokens), generation);
  }

  /** Replaces the tokens in {@code sent} by {@code received}, which covers them. */
  synchronized void replaceTokens(Snapshot sent, String received) {
    if (sent.generation() == generation) {
      sent.tokens().forEach(tokens::remove);
      tokens.add(received);
    }
  }

  /** Takes a stream's next token, and returns the snapshot that its following token covers. */
  synchronized Snapshot advanceStream(Snapshot previous, String received) {
    replaceTokens(previous, received);
    return new Snapshot(List.of(received), previous.generation());
  }

  synchronized void addTokens(List<String> restored) {
    tokens.addAll(restored);
  }

  /** Ignores the responses of requests in flight, which would bring dropped guarantees back. */
  synchronized void startGeneration() {
    generation++;
  }
}
