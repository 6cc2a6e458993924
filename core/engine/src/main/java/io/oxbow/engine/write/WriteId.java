package io.oxbow.engine.write;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The id of a write, among those of one principal. */
public record WriteId(String session, long sequence) {
  static final Comparator<WriteId> CANONICAL_ORDER =
      Comparator.comparingLong(WriteId::sequence).thenComparing(WriteId::session);

  void writeTo(ByteWriter writer) {
    writer.writeString(session);
    writer.writeVarint(sequence);
  }

  /** Reads an id that the write with {@code referringSequence} names. */
  static WriteId readFrom(ByteReader reader, long referringSequence) {
    WriteId id = new WriteId(reader.readString(), reader.readVarint());
    if (!id.isValidBefore(referringSequence)) {
      throw new MalformedDataException(
          "write " + referringSequence + " names the invalid id " + id);
    }
    return id;
  }

  static void writeList(ByteWriter writer, List<WriteId> ids) {
    writer.writeVarint(ids.size());
    ids.forEach(id -> id.writeTo(writer));
  }

  static List<WriteId> readList(ByteReader reader, long referringSequence) {
    int count = reader.readLength();
    if (count > Write.MAX_REFERENCE_COUNT) {
      throw new MalformedDataException(
          "write names " + count + " ids, above the limit of " + Write.MAX_REFERENCE_COUNT);
    }
    List<WriteId> ids = new ArrayList<>(count);
    while (ids.size() < count) {
      ids.add(readFrom(reader, referringSequence));
    }
    return ids;
  }

  public boolean isValidBefore(long referringSequence) {
    return sequence >= 1 && sequence < referringSequence && SessionKey.isValidSession(session);
  }

  @Override
  public String toString() {
    return session + "#" + sequence;
  }
}
