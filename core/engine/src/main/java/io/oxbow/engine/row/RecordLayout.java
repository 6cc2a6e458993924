package io.oxbow.engine.row;

import io.oxbow.engine.expression.Frame;
import io.oxbow.engine.value.FieldNames;
import io.oxbow.engine.value.MapFields;
import io.oxbow.engine.value.RecordHead;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Divides a record between its head and its body. The head gets the small fields that the catalog's
 * procedures name, and the fields that writes have changed since the body was written.
 *
 * <p>No verdict depends on these rules, but the stored rows do, and all members must have the same
 * ones. The rules and their constants are therefore part of the write format.
 */
public final class RecordLayout {
  /** A smaller body would save less than its own row and the head's descriptor cost. */
  public static final int MIN_BODY_BYTES = 192;

  private static final int MAX_NAMED_FIELD_BYTES = 96;

  /** Limits the hot fields of a record whose body is new. */
  private static final int MAX_INITIAL_HOT_BYTES = 256;

  /**
   * A head may grow by this times the square root of the cold bytes. With changes of 32 bytes, that
   * minimizes the sum of the heads written and the body that is rewritten after them.
   */
  private static final int HEAD_GROWTH_FACTOR = 8;

  private static final int MIN_COLD_BYTES_PER_OBSOLETE_BYTE = 4;

  /** What a write stores under the record's key, and under its body's key. */
  public record Rows(byte[] head, byte[] body) {}

  private final MapFields fields;
  private final FieldNames usedNames;

  public RecordLayout(byte[] record, FieldNames usedNames) {
    this.fields = new MapFields(record);
    this.usedNames = usedNames;
  }

  /** Returns whether {@code head} is so large that its changes should move into a new body. */
  public static boolean isOversized(byte[] head) {
    int hotBytes = head.length - RecordHead.getFieldsStart(head, 0);
    int coldBytes = new RecordHead(head, 0).getColdByteCount();
    return hotBytes > MAX_INITIAL_HOT_BYTES + HEAD_GROWTH_FACTOR * (int) Math.sqrt(coldBytes);
  }

  /** Returns a head for the existing {@code body}, or null if the record differs too much. */
  public byte @Nullable [] createHeadForBody(byte[] body) {
    MapFields bodyFields = new MapFields(body);
    BitSet hotIndexes = fields.findDifferences(bodyFields);
    addNamedFields(hotIndexes);
    byte[] coldFields = fields.buildMap(fields.complementIndexes(hotIndexes));
    BitSet obsoleteIndexes = bodyFields.findDifferences(new MapFields(coldFields));
    if (bodyFields.getByteCount(obsoleteIndexes) * MIN_COLD_BYTES_PER_OBSOLETE_BYTE
        > coldFields.length) {
      return null;
    }
    byte[] head = encodeHead(hotIndexes, body, obsoleteIndexes);
    return isOversized(head) ? null : head;
  }

  /** Returns a head with a new body, or null if the record is better stored whole. */
  public @Nullable Rows createRows(byte @Nullable [] previousRecord) {
    BitSet hotIndexes =
        previousRecord == null
            ? new BitSet()
            : fields.findDifferences(new MapFields(previousRecord));
    if (fields.getByteCount(hotIndexes) > MAX_NAMED_FIELD_BYTES) {
      hotIndexes.clear();
    }
    addNamedFields(hotIndexes);
    byte[] body = fields.buildMap(fields.complementIndexes(hotIndexes));
    // A record that is one changing list, such as a dock's bookings, has no constant part.
    if (body.length < MIN_BODY_BYTES || (previousRecord != null && fields.getCount() == 1)) {
      return null;
    }
    return new Rows(encodeHead(hotIndexes, body, new BitSet()), body);
  }

  private void addNamedFields(BitSet hotIndexes) {
    int hotBytes = fields.getByteCount(hotIndexes);
    for (int index = 0; index < fields.getCount(); index++) {
      int fieldBytes = fields.getByteCount(index);
      if (!hotIndexes.get(index)
          && fieldBytes <= Math.min(MAX_NAMED_FIELD_BYTES, MAX_INITIAL_HOT_BYTES - hotBytes)
          && usedNames.contains(fields.getName(index))) {
        hotIndexes.set(index);
        hotBytes += fieldBytes;
      }
    }
  }

  private byte[] encodeHead(BitSet hotIndexes, byte[] body, BitSet obsoleteIndexes) {
    int coldScanSteps =
        fields.complementIndexes(hotIndexes).stream()
            .map(index -> Frame.getComparisonSteps(fields.getEncodedNameLength(index)))
            .sum();
    long bodyHash = SplitRecords.computeBodyHash(body);
    return RecordHead.encode(
        fields, hotIndexes, coldScanSteps, bodyHash, obsoleteIndexes, usedNames);
  }
}
