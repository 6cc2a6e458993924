package io.oxbow.commit.admission;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.commit.log.Command;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.BlockBuilder;
import io.oxbow.replication.Blocks;
import io.oxbow.replication.Entry;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.wire.Block;
import io.oxbow.runtime.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The well-formed writes {@code [fromIndex, toIndex)} of a section that exceeds one command's
 * budget. The leader proposes each range as a section of its own, so that the logs do not get the
 * whole section again after each budget. A range may run only after all earlier ones have.
 */
record WriteRange(Source source, int fromIndex, int toIndex) {
  /** An entry and its well-formed writes. A direct section is one entry without a stamp. */
  private record DecodedEntry(Entry entry, List<Write> writes) {}

  /** A decoded section. */
  private record Source(
      Command.Section section, VersionVector base, List<DecodedEntry> entries, int writeCount) {}

  /** Returns all writes of {@code section}, or null if it is malformed or of another kind. */
  static @Nullable WriteRange decode(Command.Section section) {
    VersionVector base = VersionVector.EMPTY;
    List<DecodedEntry> entries;
    try {
      if (section.kind() == Command.Kind.UPLOAD) {
        Block block = Block.parseFrom(section.payload());
        base = Vectors.fromWire(block.getBase());
        entries =
            Blocks.decodeEntries(block).stream()
                .map(entry -> new DecodedEntry(entry, entry.decodeWellFormedWrites()))
                .toList();
      } else if (section.kind() == Command.Kind.DIRECT) {
        List<Write> writes = section.decodeWrites();
        entries = List.of(new DecodedEntry(Entry.fromWrites(0, 0, writes), writes));
      } else {
        return null;
      }
    } catch (InvalidProtocolBufferException | MalformedDataException _) {
      return null;
    }
    int writeCount = entries.stream().mapToInt(entry -> entry.writes().size()).sum();
    return new WriteRange(new Source(section, base, entries, writeCount), 0, writeCount);
  }

  Command.Section getWholeSection() {
    return source.section();
  }

  int getWriteCount() {
    return toIndex - fromIndex;
  }

  /** Returns whether no write of the section follows this range. */
  boolean isLast() {
    return toIndex == source.writeCount();
  }

  WriteRange limitWrites(int count) {
    return new WriteRange(source, fromIndex, fromIndex + count);
  }

  WriteRange skipWrites(int count) {
    return new WriteRange(source, fromIndex + count, toIndex);
  }

  Command.Section encodeSection() {
    Command.Section whole = source.section();
    byte[] payload = whole.kind() == Command.Kind.UPLOAD ? encodeBlock() : encodeDirectWrites();
    return new Command.Section(whole.kind(), whole.replicaSet(), whole.submitterId(), payload);
  }

  private byte[] encodeDirectWrites() {
    List<Write> writes = source.entries().getFirst().writes().subList(fromIndex, toIndex);
    Entry entry = Entry.fromWrites(0, 0, writes);
    return Arrays.copyOf(entry.buffer(), entry.length());
  }

  private byte[] encodeBlock() {
    BlockBuilder builder = new BlockBuilder(source.base());
    boolean hasPartialEntry = false;
    int endIndex = 0;
    for (DecodedEntry decoded : source.entries()) {
      Entry entry = decoded.entry();
      int startIndex = endIndex;
      endIndex += decoded.writes().size();
      if (startIndex >= toIndex && !isLast()) {
        break;
      }
      if (startIndex >= fromIndex && endIndex <= toIndex) {
        // This includes an entry without well-formed writes, which still advances its origin.
        builder.addEntry(entry);
      } else if (endIndex > fromIndex) {
        List<Write> writes =
            decoded
                .writes()
                .subList(
                    Math.max(fromIndex, startIndex) - startIndex,
                    Math.min(toIndex, endIndex) - startIndex);
        builder.addEntry(Entry.fromWrites(entry.originId(), entry.timestamp(), writes));
        hasPartialEntry = endIndex > toIndex;
      }
    }
    return builder.build(/* allowCompression= */ true).toBuilder()
        .setHasPartialEntry(hasPartialEntry)
        .build()
        .toByteArray();
  }
}
