package io.oxbow.engine.value;

import io.oxbow.runtime.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;

/** The fields of a valid map or {@link RecordHead} by index. A field is a name and its value. */
public final class MapFields {
  private final byte[] buffer;

  /** The offset of each field, and then the end of the last one. */
  private int[] offsets = new int[16];

  private int count;

  public MapFields(byte[] map) {
    buffer = map;
    offsets[0] = RecordHead.getFieldsStart(map, 0);
    while (offsets[count] < map.length) {
      if (++count == offsets.length) {
        offsets = Arrays.copyOf(offsets, 2 * count);
      }
      offsets[count] = Encoding.getEnd(map, Encoding.getEnd(map, offsets[count - 1]));
    }
  }

  public int getCount() {
    return count;
  }

  /** Returns the UTF-8 name of a field. */
  public byte[] getName(int index) {
    int name = offsets[index];
    return Arrays.copyOfRange(
        buffer, Encoding.getContentStart(buffer, name), Encoding.getEnd(buffer, name));
  }

  public int getEncodedNameLength(int index) {
    return Encoding.getEnd(buffer, offsets[index]) - offsets[index];
  }

  public int getByteCount(int index) {
    return offsets[index + 1] - offsets[index];
  }

  public int getByteCount(BitSet indexes) {
    return indexes.stream().map(this::getByteCount).sum();
  }

  /** Returns the indexes of the fields that {@code other} lacks, or has with another value. */
  public BitSet findDifferences(MapFields other) {
    BitSet differences = new BitSet(count);
    int otherIndex = 0;
    for (int index = 0; index < count; index++) {
      while (otherIndex < other.count && compareNames(index, other, otherIndex) > 0) {
        otherIndex++;
      }
      differences.set(index, otherIndex == other.count || !areEqual(index, other, otherIndex));
    }
    return differences;
  }

  /** Returns the indexes of all other fields. */
  public BitSet complementIndexes(BitSet indexes) {
    BitSet complement = (BitSet) indexes.clone();
    complement.flip(0, count);
    return complement;
  }

  /** Returns the canonical map of the fields at {@code indexes}. */
  public byte[] buildMap(BitSet indexes) {
    ByteWriter output = startValue(Encoding.MAP, getByteCount(indexes));
    indexes.stream().forEach(index -> writeField(index, output));
    return output.toByteArray();
  }

  int compareNames(int index, MapFields other, int otherIndex) {
    return Encoding.compareStrings(buffer, offsets[index], other.buffer, other.offsets[otherIndex]);
  }

  void writeField(int index, ByteWriter output) {
    output.writeRaw(buffer, offsets[index], getByteCount(index));
  }

  /** Returns a writer that holds a value's header, and has capacity for its content. */
  static ByteWriter startValue(byte tag, int contentLength) {
    ByteWriter output = new ByteWriter(Encoding.MAX_HEADER_BYTES + contentLength);
    output.writeByte(tag);
    output.writeVarint(contentLength);
    return output;
  }

  private boolean areEqual(int index, MapFields other, int otherIndex) {
    return Arrays.equals(
        buffer,
        offsets[index],
        offsets[index + 1],
        other.buffer,
        other.offsets[otherIndex],
        other.offsets[otherIndex + 1]);
  }
}
