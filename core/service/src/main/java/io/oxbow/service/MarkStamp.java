package io.oxbow.service;

import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.service.SessionToken.Mark;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The entry in which a site acknowledged the last write of a {@link Mark}. Another principal waits
 * for that entry, since no node looks up the session for it.
 *
 * <p>A token encodes it like {@link HashMarks} do, as a further mark with the principal U+0002.
 *
 * @param isDeferred whether the view did not run the write, so that only its commit shows it
 * @param suspensionVersion as in {@link SessionToken}, of a view that ran the write. It is encoded
 *     last and only if it is not 0, and release 0.5.0 ignores it.
 */
public record MarkStamp(long originId, long timestamp, boolean isDeferred, long suspensionVersion) {
  /** Names no entry, because the token's vectors or its CSN cover the write. */
  public static final MarkStamp COVERED = new MarkStamp(0, 0, /* isDeferred= */ false);

  private static final String KEY_PREFIX = "\2\0";

  /** A node of an earlier release keeps the stamp of an older write beside the mark. */
  private record MarkId(int sessionHashCode, long writtenSequence) {}

  public MarkStamp(long originId, long timestamp, boolean isDeferred) {
    this(originId, timestamp, isDeferred, 0);
  }

  /** Returns a token that only a view with this entry covers. */
  public SessionToken addTo(SessionToken token) {
    VersionVector vector = VersionVector.EMPTY.advance(originId, timestamp);
    return isDeferred
        ? token.addCommitVector(vector)
        : token.addReadVector(vector, suspensionVersion);
  }

  /** Returns the marks that encode the stamps of {@code marks}, followed by {@code marks}. */
  static List<Mark> addStampMarks(List<Mark> marks) {
    List<Mark> encoded = new ArrayList<>();
    for (Mark mark : marks) {
      MarkStamp stamp = mark.stamp();
      if (stamp != null) {
        ByteWriter payload = new ByteWriter(32);
        payload.writeVarint(Integer.toUnsignedLong(mark.session().hashCode()));
        payload.writeVarint(mark.writtenSequence());
        payload.writeLong(stamp.originId);
        payload.writeVarint(stamp.timestamp);
        payload.writeByte(stamp.isDeferred ? 1 : 0);
        if (stamp.suspensionVersion != 0) {
          payload.writeVarint(stamp.suspensionVersion);
        }
        String key =
            KEY_PREFIX
                + Base64.getUrlEncoder().withoutPadding().encodeToString(payload.toByteArray());
        encoded.add(new Mark(SessionKey.wrap(key.getBytes(StandardCharsets.UTF_8)), 0, 0));
      }
    }
    encoded.addAll(marks);
    return encoded;
  }

  /** Reverses {@link #addStampMarks}, whatever the order of {@code encoded}. */
  static List<Mark> resolveStampMarks(List<Mark> encoded) {
    List<Mark> marks = new ArrayList<>(encoded.size());
    Map<MarkId, MarkStamp> stamps = new HashMap<>();
    for (Mark mark : encoded) {
      if (mark.session().getEncoded()[0] == KEY_PREFIX.charAt(0)) {
        ByteReader payload = new ByteReader(HashMarks.decodePayload(mark.session().getSession()));
        MarkId id = new MarkId((int) payload.readVarint(), payload.readVarint());
        MarkStamp stamp =
            new MarkStamp(
                payload.readLong(),
                SessionToken.readCounter(payload),
                payload.readByte() != 0,
                payload.hasRemaining() ? SessionToken.readCounter(payload) : 0);
        stamps.put(id, stamp);
      } else {
        marks.add(mark);
      }
    }
    marks.replaceAll(
        mark ->
            mark.withStamp(
                stamps.get(new MarkId(mark.session().hashCode(), mark.writtenSequence()))));
    return marks;
  }
}
