package io.oxbow.engine.record;

import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.RecordHead;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.MalformedDataException;

/**
 * Finds the strings and numbers in an encoded value or {@link RecordHead}, so that a compressor can
 * store them apart from the structure. The bytes may be malformed. Any thread may use it.
 */
public final class ValueFields {
  /** The members of deeper lists and maps are not reported. */
  private static final int MAX_DEPTH = 4;

  private static final int BODY_SIZE_NAME_HASH = -1;
  private static final int BODY_HASH_NAME_HASH = -2;

  /** Receives disjoint ranges of the buffer, in ascending order. */
  public interface Visitor {
    /** Receives the content of a string or a number, with the hash of its map key. */
    void visitValue(int nameHash, int start, int end);
  }

  private ValueFields() {}

  /** Visits the value in a range of {@code buffer}. Outside any map, it has {@code nameHash}. */
  public static void visitFields(byte[] buffer, int start, int end, int nameHash, Visitor visitor) {
    try {
      if (start < end) {
        visitValue(new ByteReader(buffer, start, end - start), nameHash, 0, visitor);
      }
    } catch (MalformedDataException _) {
      // The bytes are no value, so they have no further fields.
    }
  }

  private static void visitValue(ByteReader input, int nameHash, int depth, Visitor visitor) {
    int tagOffset = input.getPosition();
    byte tag = (byte) input.readByte();
    int start = skipContent(input, tag);
    int end = input.getPosition();
    if (tag < Encoding.LIST || tag > RecordHead.TAG) {
      // A small int is its tag.
      boolean isSmallInt = tag != Encoding.INT && Encoding.isInt(tag);
      if (isSmallInt || start < end) {
        visitor.visitValue(nameHash, isSmallInt ? tagOffset : start, end);
      }
      return;
    }
    ByteReader members = new ByteReader(input.getBuffer(), start, end - start);
    if (tag == RecordHead.TAG) {
      visitDescriptor(members, visitor);
    }
    while (depth < MAX_DEPTH && members.hasRemaining()) {
      int memberHash = nameHash;
      if (tag != Encoding.LIST) {
        int keyStart = skipContent(members, (byte) members.readByte());
        memberHash =
            (int) ByteHashing.computeHash(input.getBuffer(), keyStart, members.getPosition());
      }
      visitValue(members, memberHash, depth + 1, visitor);
    }
  }

  private static void visitDescriptor(ByteReader head, Visitor visitor) {
    int length = head.readLength();
    int start = head.skip(length);
    ByteReader descriptor = new ByteReader(head.getBuffer(), start, length);
    var _ = descriptor.readVarint();
    var _ = descriptor.readVarint();
    int hashStart = descriptor.skip(Long.BYTES);
    visitor.visitValue(BODY_SIZE_NAME_HASH, start, hashStart);
    visitor.visitValue(BODY_HASH_NAME_HASH, hashStart, descriptor.getPosition());
  }

  /** Skips the rest of a value that began with {@code tag}, and returns its content's offset. */
  private static int skipContent(ByteReader input, byte tag) {
    if (tag == Encoding.INT) {
      int start = input.getPosition();
      var _ = input.readVarint();
      return start;
    }
    if (tag < 0) {
      return input.skip(tag & Byte.MAX_VALUE);
    }
    return input.skip(tag > Encoding.INT && tag <= RecordHead.TAG ? input.readLength() : 0);
  }
}
