package io.oxbow.service;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.IndexEntries;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.MalformedDataException;
import java.util.Base64;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a {@link ScanRequest} covers in one state: records, or the entries of an index.
 *
 * @param prefix starts every such row's key
 * @param range the part of those rows that follows the request's {@code after}
 * @param index null if the rows are the records themselves
 */
record ScanPlan(RecordKey prefix, KeyRange range, @Nullable IndexRecord index) {
  /** Ends the planning of a request that the state cannot answer. */
  static final class RefusedScanException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    final transient Refusal refusal;

    RefusedScanException(ErrorCode code, String field, String message) {
      this(new Refusal(code, message, field, 0));
    }

    RefusedScanException(Refusal refusal) {
      super(refusal.message(), null, false, false);
      this.refusal = refusal;
    }
  }

  /** Plans {@code request}, or throws {@link RefusedScanException}. */
  static ScanPlan create(StateView state, ScanRequest request) {
    String partition = request.partition();
    String after = request.after();
    if (request.index() == null) {
      RecordKey prefix = RecordKey.of(partition, request.prefix());
      KeyRange range =
          KeyRange.ofPrefix(prefix).endAt(SplitRecords.createHiddenStartKey(partition));
      return new ScanPlan(
          prefix, after == null ? range : range.startAfter(RecordKey.of(partition, after)), null);
    }
    IndexRecord index = readReadyIndex(state, request.index());
    byte[] values = parseJson("equals", request.prefix());
    RecordKey prefix =
        parseKey("equals", () -> IndexEntries.createPrefix(partition, index, values));
    RecordKey start =
        parseKey(
            "from",
            () ->
                IndexEntries.createStart(prefix, index, values, parseJson("from", request.from())));
    RecordKey end =
        parseKey(
            "to",
            () -> IndexEntries.createEnd(prefix, index, values, parseJson("to", request.to())));
    KeyRange range = new KeyRange(start.getEncoded(), end.getEncoded());
    return new ScanPlan(
        prefix, after == null ? range : range.startAfter(parseCursor(prefix, after)), index);
  }

  /** Returns the {@code after} that continues behind the row with {@code key}. */
  String formatCursor(RecordKey key) {
    return index == null
        ? key.getKey()
        : Base64.getUrlEncoder().withoutPadding().encodeToString(key.getKeyBytes());
  }

  private static IndexRecord readReadyIndex(StateView state, String name) {
    Effect record = state.get(IndexRecord.createKey(name));
    IndexRecord index =
        record == null ? null : IndexRecord.decode(record.getLiveValue(), record.version());
    if (index == null || index.state() == IndexRecord.State.DROPPING) {
      throw new RefusedScanException(Refusal.createIndexNotFound(name));
    }
    if (index.state() == IndexRecord.State.BUILDING) {
      throw new RefusedScanException(
          ErrorCode.NOT_READY, "index", "index " + name + " is still being built");
    }
    return index;
  }

  private static byte[] parseJson(String field, @Nullable String json) {
    try {
      return Values.fromJson(json == null ? "null" : json);
    } catch (MalformedDataException e) {
      throw new RefusedScanException(ErrorCode.INVALID, field, field + " is not valid JSON");
    } catch (InvalidFieldException e) {
      throw createInvalid(field, e);
    }
  }

  /** Returns the key that {@code createKey} makes of the request's {@code field}. */
  private static RecordKey parseKey(String field, Supplier<RecordKey> createKey) {
    try {
      return createKey.get();
    } catch (InvalidFieldException e) {
      throw createInvalid(field, e);
    }
  }

  private static RefusedScanException createInvalid(String field, InvalidFieldException cause) {
    return new RefusedScanException(
        ErrorCode.INVALID, field, String.valueOf(cause.withParent(field).getMessage()));
  }

  private static RecordKey parseCursor(RecordKey prefix, String after) {
    RecordKey key;
    try {
      key = RecordKey.of(prefix.getPartition(), Base64.getUrlDecoder().decode(after));
    } catch (IllegalArgumentException e) {
      key = null;
    }
    if (key == null || !key.startsWith(prefix)) {
      throw new RefusedScanException(
          ErrorCode.INVALID, "after", "after is not the next of a page of this index and equals");
    }
    return key;
  }
}
