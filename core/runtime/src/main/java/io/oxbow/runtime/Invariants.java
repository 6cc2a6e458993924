package io.oxbow.runtime;

import com.google.errorprone.annotations.FormatMethod;

/** Checks that stay on in production. A failure stops the node. */
public final class Invariants {
  private Invariants() {}

  /** Throws unless {@code condition} holds. {@code template} takes one {@code %s} per value. */
  @FormatMethod
  public static void check(boolean condition, String template, Object... values) {
    if (!condition) {
      throw new IllegalStateException("invariant violated: " + String.format(template, values));
    }
  }
}
