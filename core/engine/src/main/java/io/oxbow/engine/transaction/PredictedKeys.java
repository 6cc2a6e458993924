package io.oxbow.engine.transaction;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.procedure.Footprint;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteExtension;
import io.oxbow.runtime.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The guarded records that a prediction changed. Most calls name them in their arguments or their
 * result. Any other call stores their hashes as {@link WriteExtension#GUARDED_KEYS}.
 */
final class PredictedKeys {
  private static final byte[] NO_ARGUMENTS = Values.fromJava(Map.of());

  private PredictedKeys() {}

  static byte[] encodeHashes(List<String> keys) {
    ByteBuffer hashes = ByteBuffer.allocate(keys.size() * Long.BYTES);
    keys.forEach(key -> hashes.putLong(computeHash(key)));
    return hashes.array();
  }

  /** {@code hashes} is untrusted, and may have any length. */
  static boolean containsHash(byte[] hashes, String key) {
    long expected = computeHash(key);
    for (ByteBuffer input = ByteBuffer.wrap(hashes); input.remaining() >= Long.BYTES; ) {
      if (input.getLong() == expected) {
        return true;
      }
    }
    return false;
  }

  private static long computeHash(String key) {
    return RecordKey.of("", key).computeStableHash();
  }

  /**
   * Returns whether the prediction of {@code write} was about {@code key}: {@code result} names
   * that record, or the write can change no other key with {@code prefix}. The caller has validated
   * the write's arguments or inline program.
   */
  static boolean containsKey(
      Catalog catalog, Write write, byte @Nullable [] result, String prefix, String key) {
    return canChangeOnlyKey(catalog, write, prefix, key)
        || containsText(decodeResult(result), List.of(key, key.substring(prefix.length())));
  }

  private static boolean canChangeOnlyKey(Catalog catalog, Write write, String prefix, String key) {
    ProcedureRecord record = catalog.getProcedure(write);
    if (record == null && !write.isInline()) {
      // An import changes exactly the keys in its arguments.
      return true;
    }
    Procedure procedure = record == null ? Procedure.link(write.getProgram()) : record.procedure();
    byte[] arguments = record == null ? NO_ARGUMENTS : write.getArgs();
    for (Footprint.Target target : procedure.getFootprint().getTargets()) {
      String start = target.key().prefix();
      if (start.startsWith(prefix) || prefix.startsWith(start)) {
        String resolved = target.key().resolveEncoded(arguments);
        if (resolved == null || (resolved.startsWith(prefix) && !resolved.equals(key))) {
          return false;
        }
      }
    }
    return true;
  }

  private static @Nullable Object decodeResult(byte @Nullable [] result) {
    if (result == null) {
      return null;
    }
    try {
      Values.validate(result);
    } catch (MalformedDataException _) {
      return null;
    }
    return Values.toJava(result);
  }

  private static boolean containsText(@Nullable Object value, List<String> texts) {
    return switch (value) {
      case String text -> texts.contains(text);
      case List<?> list -> list.stream().anyMatch(element -> containsText(element, texts));
      case Map<?, ?> map -> map.values().stream().anyMatch(field -> containsText(field, texts));
      case null, default -> false;
    };
  }
}
