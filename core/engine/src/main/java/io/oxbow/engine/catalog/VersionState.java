package io.oxbow.engine.catalog;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import java.util.Map;

/**
 * Whether a procedure version takes new writes.
 *
 * @param cutoffCsn the CSN that closed the version, or {@link Long#MAX_VALUE} while it is open
 * @param listsLateWrites whether a write that runs after the closing is listed. False for a version
 *     with a compatible successor, and for one that release 0.1.0 superseded
 * @param wasLatest whether it was closed as the latest version. Any other state needs a successor
 */
public record VersionState(long cutoffCsn, boolean listsLateWrites, boolean wasLatest) {
  static final VersionState OPEN = new VersionState(Long.MAX_VALUE, false, false);

  public boolean isOpen() {
    return cutoffCsn == Long.MAX_VALUE;
  }

  public static RecordKey createKey(String name, int version) {
    return Catalog.createKey(Catalog.VERSION_STATE_PREFIX + name + "/" + version);
  }

  public static byte[] encode(boolean isOpen) {
    return Values.fromJava(Map.of("open", isOpen));
  }

  public static byte[] encodeClosedCompatible() {
    return Values.fromJava(Map.of("open", false, "compatible", true));
  }

  public static byte[] encodeClosedLatest() {
    return Values.fromJava(Map.of("open", false, "latest", true));
  }

  static VersionState decode(byte[] value, long version) {
    ValueNode state = ValueNode.decode("state", value);
    return state.getField("open").getBoolean()
        ? OPEN
        : new VersionState(version, !state.hasField("compatible"), state.hasField("latest"));
  }
}
