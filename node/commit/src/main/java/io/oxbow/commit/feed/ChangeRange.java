package io.oxbow.commit.feed;

import java.util.ArrayList;
import java.util.List;

/** The encoded changes of some partitions over contiguous CSNs. One thread at a time uses it. */
public final class ChangeRange {
  /** The end of an epoch or a flush unit, and the number of chunks up to it. */
  record Boundary(long csn, int chunkCount) {}

  private final long fromCsn;
  private final List<Boundary> boundaries = new ArrayList<>();
  private final List<byte[]> chunks = new ArrayList<>();
  private long toCsn;
  private long sizeBytes;

  ChangeRange(long fromCsn) {
    this.fromCsn = fromCsn;
    this.toCsn = fromCsn;
  }

  /** Returns the exclusive start, which may precede the CSN that the reader asked for. */
  public long getFromCsn() {
    return fromCsn;
  }

  public long getToCsn() {
    return toCsn;
  }

  /** Returns the chunks in the order in which they apply. */
  public List<byte[]> getChunks() {
    return chunks;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  void addChunk(byte[] chunk) {
    chunks.add(chunk);
    sizeBytes += chunk.length;
  }

  void extendTo(long csn) {
    toCsn = csn;
    boundaries.add(new Boundary(csn, chunks.size()));
  }

  List<Boundary> getBoundaries() {
    return boundaries;
  }

  /** Returns the changes up to the first boundary past {@code maxCsn} or {@code maxBytes}. */
  ChangeRange copyPrefix(long maxCsn, long maxBytes) {
    ChangeRange prefix = new ChangeRange(fromCsn);
    for (Boundary boundary : boundaries) {
      chunks.subList(prefix.chunks.size(), boundary.chunkCount()).forEach(prefix::addChunk);
      prefix.extendTo(boundary.csn());
      if (boundary.csn() >= maxCsn || prefix.sizeBytes >= maxBytes) {
        break;
      }
    }
    return prefix;
  }
}
