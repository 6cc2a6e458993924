package io.oxbow.service;

import org.jspecify.annotations.Nullable;

/**
 * What a site does with a conflict that it predicts for one copy of a write. It is not part of the
 * write's content, so each submission may have another.
 */
public enum ConflictPolicy {
  /** The conflict binds only if the request has {@code rejectOnPredictedConflict}. */
  EXPLICIT,
  /** Like {@link #EXPLICIT}, for a write whose prediction no worker sees in time. */
  EXPLICIT_UNATTENDED,
  /** The conflict binds. */
  BINDING,
  /** Like {@link #BINDING}, for a write whose prediction no worker sees in time. */
  BINDING_UNATTENDED;

  /**
   * Returns the policy for a value of {@code on_predicted_conflict}, or null if that is unknown.
   */
  public static @Nullable ConflictPolicy parse(@Nullable String fieldValue) {
    return switch (fieldValue) {
      case null -> BINDING;
      case "list" -> BINDING_UNATTENDED;
      case "reject", "submit" -> EXPLICIT;
      default -> null;
    };
  }

  boolean isBinding() {
    return this == BINDING || this == BINDING_UNATTENDED;
  }

  boolean isUnattended() {
    return this == EXPLICIT_UNATTENDED || this == BINDING_UNATTENDED;
  }

  ConflictPolicy toUnattended() {
    return isBinding() ? BINDING_UNATTENDED : EXPLICIT_UNATTENDED;
  }
}
