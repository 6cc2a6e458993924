package io.oxbow.replication.state;

import io.oxbow.engine.record.RecordKey;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One version of a record.
 *
 * @param version the CSN that wrote it
 * @param value null for a deletion; shared, so nobody may modify it
 */
public record Effect(RecordKey key, long version, byte @Nullable [] value) {
  public boolean isDeletion() {
    return value == null;
  }

  /** Returns the value of an effect that is not a deletion. */
  public byte[] getLiveValue() {
    return Objects.requireNonNull(value, "the effect is a deletion");
  }

  /** Returns the length of the encoded key and the value. */
  public int getSizeBytes() {
    return key.getEncoded().length + (value == null ? 0 : value.length);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Effect effect
        && key.equals(effect.key)
        && version == effect.version
        && Arrays.equals(value, effect.value);
  }

  @Override
  public int hashCode() {
    return Objects.hash(key, version, Arrays.hashCode(value));
  }

  @Override
  public String toString() {
    return key + "@" + version + (value == null ? " deleted" : " (" + value.length + " bytes)");
  }
}
