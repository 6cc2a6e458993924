package io.oxbow.commit.feed;

import io.oxbow.replication.wire.ChangeDigests;
import java.util.Arrays;
import java.util.OptionalLong;

/** One member's digests of the changes of its latest commands, by each command's last CSN. */
final class CommandDigests {
  /** At least this many are kept, which a storm commits in about a minute. */
  static final int RETAINED_COUNT = 32 << 10;

  /** Stands for the digest of a covered CSN at which no command ends. No digest is negative. */
  private static final long NO_COMMAND = -1;

  private long[] csns = new long[16];
  private long[] digests = new long[16];
  private int count;

  /** The digests cover the CSNs after this one. */
  private long startCsn;

  CommandDigests(long startCsn) {
    this.startCsn = startCsn;
  }

  long getStartCsn() {
    return startCsn;
  }

  long getEndCsn() {
    return count == 0 ? startCsn : csns[count - 1];
  }

  /** {@code csn} must exceed {@link #getEndCsn}. */
  void addDigest(long csn, long digest) {
    if (count == 2 * RETAINED_COUNT) {
      count = RETAINED_COUNT;
      startCsn = csns[count - 1];
      System.arraycopy(csns, count, csns, 0, count);
      System.arraycopy(digests, count, digests, 0, count);
    } else if (count == csns.length) {
      csns = Arrays.copyOf(csns, 2 * count);
      digests = Arrays.copyOf(digests, 2 * count);
    }
    csns[count] = csn;
    digests[count++] = digest;
  }

  /** Returns the digest of the command that ends at {@code csn}, if that CSN is covered. */
  OptionalLong findDigest(long csn) {
    if (csn <= startCsn || csn > getEndCsn()) {
      return OptionalLong.empty();
    }
    int index = Arrays.binarySearch(csns, 0, count, csn);
    return OptionalLong.of(index < 0 ? NO_COMMAND : digests[index]);
  }

  /** Returns the digests after {@code csn}, which is a command's last CSN or precedes them all. */
  ChangeDigests.Builder encodeDigestsAfter(long csn) {
    ChangeDigests.Builder message = ChangeDigests.newBuilder().setFromCsn(Math.max(csn, startCsn));
    int firstIndex = csn <= startCsn ? 0 : Arrays.binarySearch(csns, 0, count, csn) + 1;
    for (int index = firstIndex; index < count; index++) {
      message.addToCsns(csns[index]).addDigests(digests[index]);
    }
    return message;
  }
}
