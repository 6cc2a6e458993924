package io.oxbow.service;

import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.Vectors;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What a client has written and read. A node serves a read only from a view that covers it.
 *
 * @param csn the committed prefix that the client has seen
 * @param readVector uncommitted writes that the view must include
 * @param commitVector writes that must have committed, because a site's view cannot include them
 * @param marks the client's own writes, least recently used first. They are named by id, since a
 *     retry at another node gives a write another stamp.
 * @param suspensionVersion the subscription version that had already suspended writes of {@code
 *     readVector} in every view that was read, so that the client has not seen them; otherwise 0
 * @param hasSiteWrites whether a site is known to have served a write of the client, ever. Its lost
 *     writes may then return in a resubmission.
 * @param droppedCsn the CSN that the client had seen before it dropped its read guarantees, or 0
 *     once {@code csn} has reached it. An earlier view may lack the client's decided writes.
 */
public record SessionToken(
    long csn,
    VersionVector readVector,
    VersionVector commitVector,
    List<Mark> marks,
    long suspensionVersion,
    boolean hasSiteWrites,
    long droppedCsn) {
  public static final SessionToken EMPTY = fromCsn(0);

  /** Beyond this many marks, a node replaces those that it covers by its CSN and vector. */
  public static final int MAX_MARKS = 8;

  /**
   * The limit on a request's merged token. A node may lengthen it, and another must decode that.
   */
  public static final int MAX_REQUEST_TEXT_LENGTH = 16 << 10;

  /** Version 2 adds {@code suspensionVersion}. A token without one has version 1. */
  private static final int FORMAT_VERSION = 2;

  /**
   * The session of a further mark, whose verdict sequence encodes {@code droppedCsn}. A node of an
   * earlier release passes it on as the committed mark of another principal.
   */
  private static final SessionKey DROPPED_CSN_KEY = SessionKey.wrap(new byte[] {3, 0, 'd'});

  private static final int MAX_TEXT_LENGTH = 4 * MAX_REQUEST_TEXT_LENGTH;

  /**
   * A session's progress.
   *
   * @param writtenSequence the last write that was acknowledged
   * @param verdictSequence every write through this one has its verdict within the token's CSN
   * @param stamp that of {@code writtenSequence}; null once that write has its verdict
   */
  public record Mark(
      SessionKey session,
      long writtenSequence,
      long verdictSequence,
      WriteHashes hashes,
      @Nullable MarkStamp stamp) {
    public Mark {
      stamp = writtenSequence <= verdictSequence ? null : stamp;
    }

    public Mark(
        SessionKey session, long writtenSequence, long verdictSequence, WriteHashes hashes) {
      this(session, writtenSequence, verdictSequence, hashes, null);
    }

    public Mark(SessionKey session, long writtenSequence, long verdictSequence) {
      this(session, writtenSequence, verdictSequence, WriteHashes.EMPTY);
    }

    public Mark withSequences(long newWrittenSequence, long newVerdictSequence) {
      return new Mark(
          session,
          newWrittenSequence,
          newVerdictSequence,
          hashes,
          newWrittenSequence == writtenSequence ? stamp : null);
    }

    public Mark withStamp(@Nullable MarkStamp newStamp) {
      return new Mark(session, writtenSequence, verdictSequence, hashes, newStamp);
    }

    public boolean isCommitted() {
      return writtenSequence <= verdictSequence;
    }

    /**
     * Returns the union, with this mark's hashes, and a stamp that is not deferred, in preference.
     */
    Mark merge(Mark other) {
      boolean hasLatestStamp =
          writtenSequence == other.writtenSequence
              ? stamp != null
                  && (other.stamp == null || other.stamp.isDeferred() || !stamp.isDeferred())
              : writtenSequence > other.writtenSequence;
      return new Mark(
          session,
          Math.max(writtenSequence, other.writtenSequence),
          Math.max(verdictSequence, other.verdictSequence),
          other.hashes.merge(hashes),
          hasLatestStamp ? stamp : other.stamp);
    }
  }

  /** Only a site issues hashes, so a mark that has any implies {@code hasSiteWrites}. */
  public SessionToken {
    hasSiteWrites = hasSiteWrites || marks.stream().anyMatch(mark -> mark.hashes().getCount() > 0);
    droppedCsn = droppedCsn > csn ? droppedCsn : 0;
  }

  public SessionToken(
      long csn, VersionVector readVector, VersionVector commitVector, List<Mark> marks) {
    this(csn, readVector, commitVector, marks, 0, false, 0);
  }

  public static SessionToken fromCsn(long csn) {
    return new SessionToken(csn, VersionVector.EMPTY, VersionVector.EMPTY, List.of());
  }

  public @Nullable Mark findMark(SessionKey session) {
    for (Mark mark : marks) {
      if (mark.session().equals(session)) {
        return mark;
      }
    }
    return null;
  }

  /** Returns the sequence through which the client has seen the verdicts of {@code session}. */
  public long getVerdictSequence(SessionKey session) {
    Mark mark = findMark(session);
    return mark == null ? 0 : mark.verdictSequence();
  }

  /** Returns a token that also covers {@code added}, as its most recently used mark. */
  public SessionToken withMark(Mark added) {
    List<Mark> merged = new ArrayList<>(marks.size() + 1);
    Mark newest = added;
    for (Mark mark : marks) {
      if (mark.session().equals(added.session())) {
        newest = newest.merge(mark);
      } else {
        merged.add(mark);
      }
    }
    merged.add(newest);
    // A committed mark adds nothing to the CSN but the right to continue at another site.
    for (int index = 0; index < merged.size() - 1 && merged.size() > MAX_MARKS; index++) {
      if (merged.get(index).isCommitted()) {
        merged.remove(index);
        break;
      }
    }
    return new SessionToken(
        csn, readVector, commitVector, merged, suspensionVersion, hasSiteWrites, droppedCsn);
  }

  /** Returns a token in which each mark has the hashes that {@code getHashes} returns for it. */
  public SessionToken updateHashes(Function<Mark, WriteHashes> getHashes) {
    List<Mark> updated = new ArrayList<>(marks);
    updated.replaceAll(
        mark ->
            new Mark(
                mark.session(),
                mark.writtenSequence(),
                mark.verdictSequence(),
                getHashes.apply(mark),
                mark.stamp()));
    return new SessionToken(
        csn, readVector, commitVector, updated, suspensionVersion, hasSiteWrites, droppedCsn);
  }

  public SessionToken withMarks(List<Mark> newMarks) {
    return new SessionToken(
        csn, readVector, commitVector, newMarks, suspensionVersion, hasSiteWrites, droppedCsn);
  }

  public SessionToken withSiteWrites() {
    return hasSiteWrites
        ? this
        : new SessionToken(
            csn, readVector, commitVector, marks, suspensionVersion, true, droppedCsn);
  }

  public SessionToken advanceCsn(long seenCsn) {
    return seenCsn <= csn
        ? this
        : new SessionToken(
            seenCsn, readVector, commitVector, marks, suspensionVersion, hasSiteWrites, droppedCsn);
  }

  /**
   * Returns a token that also covers {@code seen}, of a view with {@code seenSuspensionVersion}.
   */
  public SessionToken addReadVector(VersionVector seen, long seenSuspensionVersion) {
    if (seen.isEmpty()) {
      return this;
    }
    return new SessionToken(
        csn,
        readVector.merge(seen),
        commitVector,
        marks,
        readVector.isEmpty()
            ? seenSuspensionVersion
            : Math.min(suspensionVersion, seenSuspensionVersion),
        hasSiteWrites,
        droppedCsn);
  }

  /** Returns a token that no view covers until the writes of {@code vector} have committed. */
  public SessionToken addCommitVector(VersionVector vector) {
    return new SessionToken(
        csn,
        readVector,
        commitVector.merge(vector),
        marks,
        suspensionVersion,
        hasSiteWrites,
        droppedCsn);
  }

  /**
   * Returns the equivalent token, given that all that this one names is within {@code coveringCsn}.
   */
  public SessionToken resolveAt(long coveringCsn) {
    List<Mark> committed = new ArrayList<>(marks.size());
    for (Mark mark : marks) {
      long sequence = Math.max(mark.writtenSequence(), mark.verdictSequence());
      committed.add(mark.withSequences(sequence, sequence));
    }
    return new SessionToken(
        Math.max(csn, coveringCsn),
        VersionVector.EMPTY,
        VersionVector.EMPTY,
        committed,
        0,
        hasSiteWrites,
        droppedCsn);
  }

  /** Returns a token that covers both, for a client that made concurrent requests. */
  public SessionToken merge(SessionToken other) {
    // A mark's age is its least distance from the end of either list, so neither token's newest is
    // evicted.
    Map<SessionKey, Mark> marksBySession = new LinkedHashMap<>();
    for (int age = Math.max(marks.size(), other.marks.size()); age > 0; age--) {
      for (List<Mark> source : List.of(marks, other.marks)) {
        if (age <= source.size()) {
          Mark mark = source.get(source.size() - age);
          Mark older = marksBySession.remove(mark.session());
          marksBySession.put(mark.session(), older == null ? mark : mark.merge(older));
        }
      }
    }
    SessionToken merged =
        new SessionToken(
                csn,
                readVector,
                commitVector,
                List.of(),
                suspensionVersion,
                hasSiteWrites || other.hasSiteWrites,
                Math.max(droppedCsn, other.droppedCsn))
            .advanceCsn(other.csn)
            .addReadVector(other.readVector, other.suspensionVersion)
            .addCommitVector(other.commitVector);
    for (Mark mark : marksBySession.values()) {
      merged = merged.withMark(mark);
    }
    return merged;
  }

  /**
   * Returns a token that names the writes of all but its last {@link #MAX_MARKS} marks by their
   * stamps, which needs no knowledge of them. Only the acknowledged copies cover it, and no resend.
   */
  public SessionToken replaceOldMarksByStamps() {
    SessionToken stamped = this;
    List<Mark> kept = new ArrayList<>();
    for (int index = 0; index < marks.size(); index++) {
      Mark mark = marks.get(index);
      MarkStamp stamp = mark.stamp();
      if (stamp == null || index >= marks.size() - MAX_MARKS) {
        kept.add(mark);
      } else {
        stamped = stamp.addTo(stamped);
      }
    }
    return stamped.withMarks(kept);
  }

  /** Returns a token that every view covers, and that still lets the sessions continue anywhere. */
  public SessionToken dropReadGuarantees() {
    List<Mark> kept = new ArrayList<>(marks.size());
    for (Mark mark : marks) {
      kept.add(mark.withSequences(0, mark.verdictSequence()));
    }
    return new SessionToken(
        0,
        VersionVector.EMPTY,
        VersionVector.EMPTY,
        kept,
        0,
        hasSiteWrites,
        Math.max(csn, droppedCsn));
  }

  /** Returns the opaque text of the HTTP header. */
  public String encode() {
    ByteWriter output = new ByteWriter(96);
    output.writeByte(suspensionVersion == 0 ? 1 : FORMAT_VERSION);
    output.writeVarint(csn);
    Vectors.writeVector(output, readVector);
    Vectors.writeVector(output, commitVector);
    List<Mark> encodedMarks = MarkStamp.addStampMarks(HashMarks.addHashMarks(marks, hasSiteWrites));
    if (droppedCsn != 0) {
      encodedMarks.add(new Mark(DROPPED_CSN_KEY, 0, droppedCsn));
    }
    output.writeVarint(encodedMarks.size());
    for (Mark mark : encodedMarks) {
      output.writeBytes(mark.session().getEncoded());
      output.writeVarint(mark.writtenSequence());
      output.writeVarint(mark.verdictSequence());
    }
    if (suspensionVersion != 0) {
      output.writeVarint(suspensionVersion);
    }
    output.writeVarint(computeChecksum(output.getBuffer(), output.getLength()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }

  /** Parses what {@link #encode} returned, or throws {@link MalformedDataException}. */
  public static SessionToken decode(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new MalformedDataException("session token exceeds " + MAX_TEXT_LENGTH + " characters");
    }
    ByteReader input;
    try {
      input = new ByteReader(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("session token is not base64url", e);
    }
    int formatVersion = input.readVersion(FORMAT_VERSION, "session token");
    long csn = readCounter(input);
    VersionVector readVector = Vectors.readVector(input);
    VersionVector commitVector = Vectors.readVector(input);
    List<Mark> marks = new ArrayList<>();
    long droppedCsn = 0;
    for (int remaining = input.readLength(); remaining > 0; remaining--) {
      SessionKey session = SessionKey.wrap(input.readBytes());
      Mark mark = new Mark(session, readCounter(input), readCounter(input));
      if (session.equals(DROPPED_CSN_KEY)) {
        droppedCsn = mark.verdictSequence();
      } else {
        marks.add(mark);
      }
    }
    long suspensionVersion = formatVersion == 1 ? 0 : readCounter(input);
    long expectedChecksum = computeChecksum(input.getBuffer(), input.getPosition());
    if (input.readVarint() != expectedChecksum || input.hasRemaining()) {
      throw new MalformedDataException("session token fails its checksum");
    }
    return new SessionToken(
        csn,
        readVector,
        commitVector,
        MarkStamp.resolveStampMarks(HashMarks.resolveHashMarks(marks)),
        suspensionVersion,
        marks.stream().anyMatch(HashMarks::isHashMark),
        droppedCsn);
  }

  /** Reads a CSN or a sequence, to which 1 can be added without overflow. */
  static long readCounter(ByteReader input) {
    long value = input.readVarint();
    if (value < 0 || value == Long.MAX_VALUE) {
      throw new MalformedDataException("the CSN or sequence " + value + " is out of range");
    }
    return value;
  }

  private static long computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return checksum.getValue();
  }
}
