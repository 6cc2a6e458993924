package io.oxbow.engine.compiler;

import io.oxbow.engine.value.ValueNode;
import java.util.Locale;
import java.util.Set;

/** What an expression may depend on, besides its variables. */
enum Inputs {
  /** The records and the write. */
  ALL,
  /** The caller, as in a precondition. */
  ARGUMENTS,
  /** Nothing, as in a field of an index. */
  RECORD;

  private static final Set<String> STATE_FUNCTIONS =
      Set.of(
          "read",
          "scan",
          "lookup",
          "lookup_range",
          "accept_time",
          "is_observed",
          "is_retry",
          "is_earlier_write",
          "is_partition",
          "was_deleted",
          "find_restriction",
          "is_name");
  private static final Set<String> CALLER_FUNCTIONS =
      Set.of("principal", "site", "first_site", "role", "write_id");

  /** Throws an error at {@code source} unless the expression may call {@code function}. */
  void checkCall(ValueNode source, String function) {
    if ((this != ALL && STATE_FUNCTIONS.contains(function))
        || (this == RECORD && CALLER_FUNCTIONS.contains(function))) {
      throw source.createError(
          "must depend only on the %s, but calls %s"
              .formatted(name().toLowerCase(Locale.ROOT), function));
    }
  }
}
