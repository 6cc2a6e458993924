package io.oxbow.client.core;

import io.oxbow.api.Problem;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an outbox stores about one principal's tokens, apart from the session tokens. Immutable.
 *
 * @param verifiedHashes see {@link VerifiedTokens}
 * @param unverifiedRanges in sequence order
 * @param unreportedFork see {@link SessionTokens#unreportedFork}
 */
public record TokenState(
    List<String> verifiedHashes,
    List<UnverifiedRange> unverifiedRanges,
    @Nullable Problem unreportedFork) {
  static final TokenState EMPTY = new TokenState(List.of(), List.of(), null);

  /** Writes whose bearer token no node has verified yet. Only that token may send them. */
  public record UnverifiedRange(long firstSequence, long lastSequence, String tokenHash) {}

  /** Returns this state with {@code added}, which follows its ranges. */
  TokenState addRange(UnverifiedRange added) {
    List<UnverifiedRange> ranges = new ArrayList<>(unverifiedRanges);
    UnverifiedRange last = ranges.isEmpty() ? null : ranges.get(ranges.size() - 1);
    if (last != null
        && last.tokenHash().equals(added.tokenHash())
        && last.lastSequence() + 1 == added.firstSequence()) {
      ranges.set(
          ranges.size() - 1,
          new UnverifiedRange(last.firstSequence(), added.lastSequence(), added.tokenHash()));
    } else {
      ranges.add(added);
    }
    return new TokenState(verifiedHashes, ranges, unreportedFork);
  }
}
