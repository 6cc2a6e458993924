package io.oxbow.witness;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.witness.wire.IndexRange;
import io.oxbow.witness.wire.Status;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Parses the messages of witness.proto, and answers questions about them. */
final class Messages {
  static final byte[] HEARTBEAT = new byte[0];

  /** Leaves room to count upwards from any accepted index. */
  private static final long MAX_INDEX = 1L << 62;

  private Messages() {}

  /** The commands in the result share {@code bytes}, which must not be modified afterwards. */
  static <T> T parse(Parser<T> parser, byte[] bytes) {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("a witness message is invalid: " + e.getMessage(), e);
    }
  }

  static void checkIndex(String name, long index) {
    if (index < 1 || index > MAX_INDEX) {
      throw new MalformedDataException(name + " is " + index + ", expected 1 to " + MAX_INDEX);
    }
  }

  static IndexRange createRange(long firstIndex, long lastIndex) {
    return IndexRange.newBuilder().setFirstIndex(firstIndex).setLastIndex(lastIndex).build();
  }

  /** Returns 0 for an empty log. */
  static long getLastIndex(Status status) {
    return status.getRangesCount() == 0 ? 0 : status.getRangesList().getLast().getLastIndex();
  }

  /** Returns null if no group has joined the witness. */
  static @Nullable Lineage getLineage(Status status) {
    return status.hasLineage() ? Lineage.fromRecord(status.getLineage()) : null;
  }

  /** Returns the first range that ends at or after {@code index}, or null. */
  static @Nullable IndexRange findRange(Status status, long index) {
    return status.getRangesList().stream()
        .filter(range -> range.getLastIndex() >= index)
        .findFirst()
        .orElse(null);
  }

  static int computeChecksum(ByteString command) {
    CRC32C checksum = new CRC32C();
    checksum.update(command.toByteArray());
    return (int) checksum.getValue();
  }
}
