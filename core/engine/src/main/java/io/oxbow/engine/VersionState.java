package io.oxbow.engine;

import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import java.util.Map;

/**
 * Whether a procedure version takes new writes. The latest version always does.
 *
 * @param cutoffCsn the CSN that closed the version, or {@link Long#MAX_VALUE} while it is open
 * @param listsLateWrites whether a write that runs after the closing is listed. False for a version
 *     that release 0.1.0 superseded, whose logged commands must replay with the same effects
 */
record VersionState(long cutoffCsn, boolean listsLateWrites) {
  static final VersionState OPEN = new VersionState(Long.MAX_VALUE, false);

  boolean isOpen() {
    return cutoffCsn == Long.MAX_VALUE;
  }

  static RecordKey createKey(String name, int version) {
    return Catalog.createKey(Catalog.VERSION_STATE_PREFIX + name + "/" + version);
  }

  static byte[] encode(boolean isOpen) {
    return Values.fromJava(Map.of("open", isOpen));
  }

  static VersionState decode(byte[] value, long version) {
    return ValueNode.decode("state", value).getField("open").getBoolean()
        ? OPEN
        : new VersionState(version, true);
  }
}
