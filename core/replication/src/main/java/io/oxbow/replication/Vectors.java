package io.oxbow.replication;

import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.wire.Vector;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.Arrays;

/** The encodings of a version vector. */
public final class Vectors {
  private Vectors() {}

  public static Vector toWire(VersionVector vector) {
    Vector.Builder wire = Vector.newBuilder();
    for (int index = 0; index < vector.size(); index++) {
      wire.addOriginIds(vector.getOriginIdAt(index)).addTimestamps(vector.getTimestampAt(index));
    }
    return wire.build();
  }

  public static VersionVector fromWire(Vector wire) {
    int size = wire.getOriginIdsCount();
    if (wire.getTimestampsCount() != size) {
      throw new MalformedDataException(
          "vector has " + size + " origins and " + wire.getTimestampsCount() + " timestamps");
    }
    long[] originIds = new long[size];
    long[] timestamps = new long[size];
    Arrays.setAll(originIds, wire::getOriginIds);
    Arrays.setAll(timestamps, wire::getTimestamps);
    return VersionVector.fromSorted(originIds, timestamps);
  }

  public static void writeVector(ByteWriter output, VersionVector vector) {
    output.writeVarint(vector.size());
    for (int index = 0; index < vector.size(); index++) {
      output.writeLong(vector.getOriginIdAt(index));
      output.writeVarint(vector.getTimestampAt(index));
    }
  }

  public static VersionVector readVector(ByteReader input) {
    int size = input.readLength();
    long[] originIds = new long[size];
    long[] timestamps = new long[size];
    for (int index = 0; index < size; index++) {
      originIds[index] = input.readLong();
      timestamps[index] = input.readVarint();
    }
    return VersionVector.fromSorted(originIds, timestamps);
  }
}
