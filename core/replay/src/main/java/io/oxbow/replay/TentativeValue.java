package io.oxbow.replay;

import io.oxbow.engine.record.RecordKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What the last tentative write to a record left there.
 *
 * @param value null if that write deleted the record
 */
public record TentativeValue(RecordKey key, byte @Nullable [] value) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TentativeValue tentative
        && key.equals(tentative.key)
        && Arrays.equals(value, tentative.value);
  }

  @Override
  public int hashCode() {
    return 31 * key.hashCode() + Arrays.hashCode(value);
  }
}
