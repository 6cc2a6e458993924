package io.oxbow.engine.record;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Why a write enters an exception list even if its verdict equals its prediction. Only the commit
 * group's execution counts.
 *
 * @param replicaSet whose list gets the write; null for the replica set that submitted it
 * @param reason the canonical map {@code {code, details, message}}
 */
public record ExceptionCause(@Nullable String replicaSet, byte[] reason) {
  public static ExceptionCause create(String code, String message, Map<String, ?> details) {
    return new ExceptionCause(null, Execution.encodeReason(code, message, details));
  }

  public ExceptionCause withReplicaSet(String name) {
    return new ExceptionCause(name, reason);
  }
}
