package io.oxbow.engine.catalog;

import io.oxbow.engine.expression.BodyRequiredException;
import io.oxbow.engine.procedure.RuleScope;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.RecordHead;
import io.oxbow.engine.value.Values;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The latest version of a record rule that has {@code guard}. It runs for every write, whatever its
 * procedure, and can only reject. Its methods test encoded keys and rows without allocating.
 */
public final class Guard {
  private final ProcedureRecord record;
  private final String prefix;
  private final byte[] prefixBytes;
  private final String exceptionCode;

  /** The encoded name of the field that restricts its own record, or null. */
  private final byte @Nullable [] fieldName;

  Guard(ProcedureRecord record, RuleScope scope, RuleScope.GuardOptions options) {
    this.record = record;
    prefix = scope.prefix();
    prefixBytes = prefix.getBytes(StandardCharsets.UTF_8);
    exceptionCode = options.exceptionCode();
    fieldName = options.field() == null ? null : Values.fromJava(options.field());
  }

  public ProcedureRecord getRecord() {
    return record;
  }

  public String getPrefix() {
    return prefix;
  }

  public String getExceptionCode() {
    return exceptionCode;
  }

  /** Returns whether the guard runs only for restricted records. */
  public boolean hasField() {
    return fieldName != null;
  }

  public boolean coversKey(String key) {
    return key.startsWith(prefix);
  }

  public boolean coversKey(RecordKey key) {
    byte[] encoded = key.getEncoded();
    return !key.isInternal() && coversKey(encoded, key.getPartitionLength() + 1, encoded.length);
  }

  /** Tests the key, without its partition, in {@code buffer[start, end)}. */
  public boolean coversKey(byte[] buffer, int start, int end) {
    int length = prefixBytes.length;
    return length <= end - start
        && Arrays.equals(buffer, start, start + length, prefixBytes, 0, length);
  }

  /**
   * Returns the guard's field in the record or head at {@code buffer[offset]} if its value is an
   * object, and otherwise null. Throws {@link BodyRequiredException} if the body may have it.
   */
  public byte @Nullable [] findFieldValue(byte[] buffer, int offset) {
    return fieldName == null ? null : findField(buffer, offset, fieldName, Encoding.MAP);
  }

  /** Like {@link #findFieldValue}, for the field with the encoded {@code name} and {@code tag}. */
  public static byte @Nullable [] findField(byte[] buffer, int offset, byte[] name, int tag) {
    int end = Encoding.getEnd(buffer, offset);
    for (int field = RecordHead.getFieldsStart(buffer, offset); field < end; ) {
      int value = Encoding.getEnd(buffer, field);
      int valueEnd = Encoding.getEnd(buffer, value);
      if (value - field == name.length
          && Arrays.equals(buffer, field, value, name, 0, name.length)) {
        return buffer[value] == tag ? Arrays.copyOfRange(buffer, value, valueEnd) : null;
      }
      field = valueEnd;
    }
    if (buffer[offset] == RecordHead.TAG
        && new RecordHead(buffer, offset).mayHaveColdField(name, 0)) {
      throw new BodyRequiredException();
    }
    return null;
  }
}
