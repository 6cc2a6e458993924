package io.oxbow.client.core;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One principal's bearer tokens whose signature a node has verified. A client cannot verify a
 * token, so any other may be forged. Any thread may call {@link #containsToken}.
 */
final class VerifiedTokens {
  private static final int MAX_HASH_COUNT = 4;

  /** Nodes of all releases give these refusals only after they have verified the signature. */
  private static final Pattern VALIDITY_REFUSAL =
      Pattern.compile("the token (expired|is not valid) ");

  /** By hash, the unverified tokens with which writes were submitted. They are never stored. */
  final Map<String, BearerCredential> submitters = new HashMap<>();

  private volatile List<String> hashes = List.of();
  private volatile @Nullable String lastToken;

  /** Returns whether {@code response} to an authenticated request shows a valid signature. */
  static boolean provesSignature(Response<?> response) {
    Problem problem = response.problem();
    return response.value() != null
        || response.validationScope() != null
        || (problem != null
            && problem.hasCode(ErrorCode.UNAUTHORIZED)
            && VALIDITY_REFUSAL.matcher(String.valueOf(problem.detail())).lookingAt());
  }

  List<String> getHashes() {
    return hashes;
  }

  boolean containsToken(String bearerToken) {
    return bearerToken.equals(lastToken)
        || hashes.contains(SigningKey.computeTokenHash(bearerToken));
  }

  /** Returns whether {@code bearerToken} was not known to be verified. */
  boolean addToken(String bearerToken) {
    if (bearerToken.equals(lastToken)) {
      return false;
    }
    lastToken = bearerToken;
    return addHash(SigningKey.computeTokenHash(bearerToken));
  }

  /** Returns whether {@code hash} is new. It then replaces the oldest of a full list. */
  boolean addHash(String hash) {
    if (hashes.contains(hash)) {
      return false;
    }
    List<String> changed = new ArrayList<>(hashes);
    changed.add(hash);
    hashes = List.copyOf(changed.subList(changed.size() > MAX_HASH_COUNT ? 1 : 0, changed.size()));
    submitters.remove(hash);
    return true;
  }
}
