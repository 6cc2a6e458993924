package io.oxbow.replication.state;

/** Takes effects, also as slices of a buffer, which spares a bulk writer an object per record. */
public interface EffectSink {
  /** The {@code valueLength} of a deletion. */
  int DELETION = -1;

  /** Adds an effect. The key slice is an encoded {@code RecordKey}. Both slices are copied. */
  void add(
      byte[] keyBuffer,
      int keyOffset,
      int keyLength,
      long version,
      byte[] valueBuffer,
      int valueOffset,
      int valueLength);

  default void add(Effect effect) {
    byte[] key = effect.key().getEncoded();
    byte[] value = effect.value();
    if (value == null) {
      add(key, 0, key.length, effect.version(), key, 0, DELETION);
    } else {
      add(key, 0, key.length, effect.version(), value, 0, value.length);
    }
  }
}
