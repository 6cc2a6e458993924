package io.oxbow.fleet.load;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the store of an unfinished load holds. It is that store's metadata, so it changes atomically
 * with the records. Its user synchronizes.
 */
record LoadProgress(String catalogDigest, Map<String, Partition> partitions) {
  private static final int FORMAT_VERSION = 1;

  /** {@code inputId} identifies the rows that were loaded. */
  record Partition(String inputId, long recordCount) {
    static final Partition INCOMPLETE = new Partition("", 0);
  }

  static LoadProgress decode(byte[] bytes) {
    if (bytes.length == 0) {
      return new LoadProgress("", new TreeMap<>());
    }
    ByteReader input = new ByteReader(bytes);
    input.expectVersion(FORMAT_VERSION, "the progress of a bulk load");
    LoadProgress progress = new LoadProgress(input.readString(), new TreeMap<>());
    while (input.hasRemaining()) {
      progress.partitions.put(
          input.readString(), new Partition(input.readString(), input.readVarint()));
    }
    return progress;
  }

  byte[] encode() {
    ByteWriter output = new ByteWriter(1024);
    output.writeByte(FORMAT_VERSION);
    output.writeString(catalogDigest);
    partitions.forEach(
        (name, partition) -> {
          output.writeString(name);
          output.writeString(partition.inputId());
          output.writeVarint(partition.recordCount());
        });
    return output.toByteArray();
  }
}
