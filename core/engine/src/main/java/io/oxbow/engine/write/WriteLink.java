package io.oxbow.engine.write;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What precedes a write. Without a link, that is its session's previous sequence. A link is outside
 * the content hash, so copies of one write may differ in it.
 *
 * @param previous the preceding write, or null if there is none
 * @param skipped refused writes between the two. Their sequences stay open for a late copy.
 */
public record WriteLink(@Nullable WriteId previous, List<WriteId> skipped) {
  public static final WriteLink FIRST = new WriteLink(null, List.of());

  /**
   * Returns whether a write of {@code session} with {@code link} follows one of {@code sessions}.
   */
  public static boolean followsSession(
      Set<SessionKey> sessions, SessionKey session, @Nullable WriteLink link) {
    if (sessions.isEmpty()) {
      return false;
    }
    WriteId previous = link == null ? null : link.previous();
    return sessions.contains(session)
        || (previous != null && sessions.contains(session.withSession(previous.session())));
  }

  public static WriteLink createAfter(String session, long sequence) {
    return new WriteLink(new WriteId(session, sequence), List.of());
  }

  /** Returns whether the link says only what the write's own id implies. */
  boolean isImpliedBy(String session, long sequence) {
    return skipped.isEmpty()
        && (previous == null
            ? sequence == 1
            : previous.sequence() == sequence - 1 && previous.session().equals(session));
  }

  void writeTo(ByteWriter writer) {
    writer.writeByte(previous == null ? 0 : 1);
    if (previous != null) {
      previous.writeTo(writer);
    }
    WriteId.writeList(writer, skipped);
  }

  static WriteLink readFrom(ByteReader reader, long sequence) {
    return new WriteLink(
        reader.readByte() == 0 ? null : WriteId.readFrom(reader, sequence),
        WriteId.readList(reader, sequence));
  }
}
