package io.oxbow.client.core;

import org.jspecify.annotations.Nullable;

/**
 * Where an attempt can have been accepted. The index alone does not say: after a journey, its URL
 * may belong to another site.
 *
 * @param validationScope the only scope in which a node accepts the attempt, or null for any
 */
public record Destination(int nodeIndex, @Nullable String validationScope) {
  /** Returns whether {@code otherScope} is known to be of the same site. */
  boolean hasSiteOf(@Nullable String otherScope) {
    return validationScope != null
        && otherScope != null
        && otherScope.startsWith(validationScope.substring(0, validationScope.indexOf(':') + 1));
  }
}
