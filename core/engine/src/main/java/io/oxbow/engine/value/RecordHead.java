package io.oxbow.engine.value;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The head of a record that is stored as two rows. The other row, the body, is a canonical map. The
 * record consists of the head's <em>hot</em> fields and the body's <em>cold</em> fields, which have
 * no name in common. A head is {@link #TAG}, the varint length of the rest, and:
 *
 * <pre>
 * descriptor (bytes)
 *   cold byte count (varint)
 *   cold scan steps (varint)   what the evaluator charges for comparing a name with each cold one
 *   body hash (8)
 *   obsolete fields (bytes)    the varint indexes of the body's fields that are not cold
 *   name prefixes (bytes each) one of them starts each cold name, see {@link FieldNames}
 * hot fields, as in a map
 * </pre>
 *
 * <p>An instance is a view of a buffer, whose content it does not check.
 */
public final class RecordHead {
  /** Has a length like a map. {@link ValueValidator} refuses it, so no client can send a head. */
  public static final byte TAG = 8;

  private final byte[] buffer;
  private final int descriptorStart;
  private final int descriptorEnd;
  private final int coldByteCount;
  private final int coldScanSteps;
  private final long bodyHash;
  private final int obsoleteStart;
  private final int prefixesStart;

  public RecordHead(byte[] buffer, int offset) {
    this.buffer = buffer;
    int contentStart = Encoding.getContentStart(buffer, offset);
    ByteReader input = new ByteReader(buffer, contentStart, buffer.length - contentStart);
    int descriptorLength = input.readLength();
    descriptorStart = input.getPosition();
    descriptorEnd = descriptorStart + descriptorLength;
    coldByteCount = (int) input.readVarint();
    coldScanSteps = (int) input.readVarint();
    bodyHash = input.readLong();
    obsoleteStart = input.skip(input.readLength());
    prefixesStart = input.getPosition();
  }

  /**
   * Encodes the head of {@code record}.
   *
   * @param hotIndexes the fields of {@code record} that the head holds; the body has all others
   * @param obsoleteIndexes the fields of the body that are not among those others
   * @param usedNames the names whose absence from the body the head must be able to show
   */
  public static byte[] encode(
      MapFields record,
      BitSet hotIndexes,
      int coldScanSteps,
      long bodyHash,
      BitSet obsoleteIndexes,
      FieldNames usedNames) {
    BitSet coldIndexes = record.complementIndexes(hotIndexes);
    ByteWriter obsolete = new ByteWriter(0);
    obsoleteIndexes.stream().forEach(obsolete::writeVarint);
    ByteWriter descriptor = new ByteWriter(64);
    descriptor.writeVarint(record.getByteCount(coldIndexes));
    descriptor.writeVarint(coldScanSteps);
    descriptor.writeLong(bodyHash);
    descriptor.writeBytes(obsolete.toByteArray());
    byte[] previousPrefix = {};
    for (int index : coldIndexes.stream().toArray()) {
      byte[] prefix = usedNames.findDistinctPrefix(record.getName(index));
      if (!Arrays.equals(prefix, previousPrefix)) {
        descriptor.writeBytes(prefix);
        previousPrefix = prefix;
      }
    }
    ByteWriter content = new ByteWriter(256);
    content.writeBytes(descriptor.toByteArray());
    hotIndexes.stream().forEach(index -> record.writeField(index, content));
    ByteWriter head = MapFields.startValue(TAG, content.getLength());
    head.writeRaw(content.getBuffer(), 0, content.getLength());
    return head.toByteArray();
  }

  /** Returns the canonical record that {@code head} and its {@code body} form. */
  public static byte[] joinRecord(byte[] head, byte[] body) {
    RecordHead descriptor = new RecordHead(head, 0);
    MapFields hotFields = new MapFields(head);
    MapFields bodyFields = new MapFields(body);
    BitSet obsoleteIndexes = descriptor.decodeObsoleteIndexes();
    ByteWriter output =
        MapFields.startValue(
            Encoding.MAP, head.length - descriptor.descriptorEnd + descriptor.coldByteCount);
    int hotIndex = 0;
    int coldIndex = obsoleteIndexes.nextClearBit(0);
    while (hotIndex < hotFields.getCount() || coldIndex < bodyFields.getCount()) {
      if (coldIndex == bodyFields.getCount()
          || (hotIndex < hotFields.getCount()
              && hotFields.compareNames(hotIndex, bodyFields, coldIndex) < 0)) {
        hotFields.writeField(hotIndex++, output);
      } else {
        bodyFields.writeField(coldIndex, output);
        coldIndex = obsoleteIndexes.nextClearBit(coldIndex + 1);
      }
    }
    return output.toByteArray();
  }

  /** Returns the offset of the first field of the map or head at {@code offset}. */
  public static int getFieldsStart(byte[] buffer, int offset) {
    return buffer[offset] == TAG
        ? new RecordHead(buffer, offset).descriptorEnd
        : Encoding.getContentStart(buffer, offset);
  }

  public int getFieldsStart() {
    return descriptorEnd;
  }

  /** Returns the size of the cold fields. The record is smaller than they and the head together. */
  public int getColdByteCount() {
    return coldByteCount;
  }

  public int getColdScanSteps() {
    return coldScanSteps;
  }

  public long getBodyHash() {
    return bodyHash;
  }

  public boolean hasSameDescriptor(RecordHead other) {
    return Arrays.equals(
        buffer,
        descriptorStart,
        descriptorEnd,
        other.buffer,
        other.descriptorStart,
        other.descriptorEnd);
  }

  /** Returns false only if no cold field has the string at offset {@code name} as its name. */
  public boolean mayHaveColdField(int name) {
    return mayHaveColdField(buffer, name);
  }

  /** Like {@link #mayHaveColdField(int)}, for the string at {@code nameBuffer[name]}. */
  public boolean mayHaveColdField(byte[] nameBuffer, int name) {
    int nameStart = Encoding.getContentStart(nameBuffer, name);
    int nameLength = Encoding.getEnd(nameBuffer, name) - nameStart;
    for (int end = prefixesStart; end < descriptorEnd; ) {
      int start = end + 1;
      end = start + buffer[end];
      boolean isWholeName = buffer[end - 1] == FieldNames.TERMINATOR;
      int length = end - start - (isWholeName ? 1 : 0);
      if ((isWholeName ? length == nameLength : length <= nameLength)
          && Arrays.equals(
              buffer, start, start + length, nameBuffer, nameStart, nameStart + length)) {
        return true;
      }
    }
    return false;
  }

  private BitSet decodeObsoleteIndexes() {
    BitSet indexes = new BitSet();
    ByteReader input = new ByteReader(buffer, obsoleteStart, prefixesStart - obsoleteStart);
    while (input.hasRemaining()) {
      indexes.set((int) input.readVarint());
    }
    return indexes;
  }
}
