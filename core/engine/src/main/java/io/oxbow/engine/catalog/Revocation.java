package io.oxbow.engine.catalog;

import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import java.util.Map;
import java.util.TreeMap;

/**
 * The revocation of a credential or a principal in the {@link Catalog}.
 *
 * @param cutoffCsn the CSN to which the {@code CutoffRule} applies; 0 rejects all pending writes
 * @param sinceMillis pending writes with this accept time or a later one are rejected as well
 */
public record Revocation(long cutoffCsn, long sinceMillis) {
  public static final long NO_TIME = Long.MAX_VALUE;

  public byte[] encode(long acceptTimeMillis) {
    Map<String, Long> fields = new TreeMap<>();
    fields.put("accept_time_millis", acceptTimeMillis);
    if (cutoffCsn != 0) {
      fields.put("cutoff_csn", cutoffCsn);
    }
    if (sinceMillis != NO_TIME) {
      fields.put("since_millis", sinceMillis);
    }
    return Values.fromJava(fields);
  }

  static Revocation decode(byte[] value, long version) {
    ValueNode fields = ValueNode.decode("revocation", value);
    return new Revocation(
        Catalog.decodeCsn(fields.getField("cutoff_csn").withDefault(0L), version),
        fields.getField("since_millis").withDefault(NO_TIME).getLong(0, NO_TIME));
  }
}
