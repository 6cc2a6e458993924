package io.oxbow.replication.state;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.KeyValueReader;
import io.oxbow.storage.StoreBatch;
import io.oxbow.storage.UnusableDirectoryException;

/**
 * The row that describes a {@link CommittedStore}, written in the same batch as its records. Like
 * the tombstone index, it lies in the partition with the empty name, which no record can use.
 *
 * @param metadata the owner's bytes
 * @param installation what recovery needs to redo an unfinished installation; empty without one
 */
record StoreHeader(Position position, long tombstoneHorizon, byte[] metadata, byte[] installation) {
  /** Sorts after the rows of the tombstone index. */
  private static final byte[] KEY = {0, 'h'};

  /** All have one layout. A reader of 1 would misjudge the catalog, and one of 2 miss packs. */
  private static final int FORMAT_VERSION = 3;

  static StoreHeader read(KeyValueReader store) {
    byte[] stored = store.get(KEY);
    if (stored == null) {
      return new StoreHeader(Position.getDefaultInstance(), 0, new byte[0], new byte[0]);
    }
    ByteReader input = new ByteReader(stored);
    int version = input.readByte();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new UnusableDirectoryException(
          "committed state has format version %d, but this release reads versions 1 to %d"
              .formatted(version, FORMAT_VERSION));
    }
    try {
      return new StoreHeader(
          Position.parseFrom(input.readBytes()),
          input.readVarint(),
          input.readBytes(),
          input.readBytes());
    } catch (InvalidProtocolBufferException e) {
      throw new DamagedDataException("committed state has an invalid position", e);
    }
  }

  void addTo(StoreBatch batch) {
    ByteWriter output = new ByteWriter(256);
    output.writeByte(FORMAT_VERSION);
    output.writeBytes(position.toByteArray());
    output.writeVarint(tombstoneHorizon);
    output.writeBytes(metadata);
    output.writeBytes(installation);
    batch.put(KEY, output.toByteArray());
  }

  boolean isInstalling() {
    return installation.length > 0;
  }
}
