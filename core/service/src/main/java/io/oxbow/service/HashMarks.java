package io.oxbow.service;

import io.oxbow.engine.write.SessionKey;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.service.SessionToken.Mark;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes the {@link WriteHashes} of a token's marks as further marks, which name no write. A node
 * of an earlier release accepts and ignores those, so a client can change nodes during an upgrade.
 *
 * <p>Such a mark's principal is U+0001, which no client has. Its session is base64url of the hash
 * code of the real session's key, followed by the hashes. Any such mark also stands for {@link
 * SessionToken#hasSiteWrites}.
 */
final class HashMarks {
  private static final String KEY_PREFIX = "\1\0";

  /** The least recently used sessions lose their hashes beyond this many, which bounds a token. */
  private static final int MAX_HASH_COUNT = 2 * (WriteHashes.MAX_COUNT + 1);

  /** Keeps a mark's session within the 128 bytes that release 0.1.0 accepts. */
  private static final int MAX_HASHES_PER_MARK = 14;

  /** Has the hash code 0, and no hashes. */
  private static final Mark EMPTY_HASH_MARK = createHashMark(0, WriteHashes.EMPTY);

  private HashMarks() {}

  /** Returns the marks that encode the hashes of {@code marks}, followed by {@code marks}. */
  static List<Mark> addHashMarks(List<Mark> marks, boolean hasSiteWrites) {
    List<Mark> encoded = new ArrayList<>();
    int hashCount = 0;
    for (Mark mark : marks.reversed()) {
      hashCount += mark.hashes().getCount();
      List<WriteHashes> parts = mark.hashes().splitHashes(MAX_HASHES_PER_MARK);
      if (hashCount > MAX_HASH_COUNT || encoded.size() + parts.size() > SessionToken.MAX_MARKS) {
        break;
      }
      for (WriteHashes part : parts) {
        encoded.add(createHashMark(mark.session().hashCode(), part));
      }
    }
    if (hasSiteWrites && encoded.isEmpty()) {
      encoded.add(EMPTY_HASH_MARK);
    }
    encoded.addAll(marks);
    return encoded;
  }

  static boolean isHashMark(Mark mark) {
    return mark.session().getEncoded()[0] == KEY_PREFIX.charAt(0);
  }

  /** Reverses {@link #addHashMarks}, whatever the order of {@code encoded}. */
  static List<Mark> resolveHashMarks(List<Mark> encoded) {
    List<Mark> marks = new ArrayList<>(encoded.size());
    Map<Integer, WriteHashes> hashesBySession = new HashMap<>();
    for (Mark mark : encoded) {
      if (isHashMark(mark)) {
        ByteReader payload = new ByteReader(decodePayload(mark.session().getSession()));
        hashesBySession.merge(
            (int) payload.readVarint(), WriteHashes.readFrom(payload), WriteHashes::merge);
      } else {
        marks.add(mark);
      }
    }
    marks.replaceAll(
        mark ->
            new Mark(
                mark.session(),
                mark.writtenSequence(),
                mark.verdictSequence(),
                hashesBySession.getOrDefault(mark.session().hashCode(), WriteHashes.EMPTY)));
    return marks;
  }

  private static Mark createHashMark(int sessionHashCode, WriteHashes hashes) {
    ByteWriter payload = new ByteWriter(32);
    payload.writeVarint(Integer.toUnsignedLong(sessionHashCode));
    hashes.writeTo(payload);
    String key =
        KEY_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(payload.toByteArray());
    return new Mark(SessionKey.wrap(key.getBytes(StandardCharsets.UTF_8)), 0, 0);
  }

  static byte[] decodePayload(String text) {
    try {
      return Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("a mark of a session token is not base64url", e);
    }
  }
}
