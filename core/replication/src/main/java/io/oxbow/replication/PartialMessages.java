package io.oxbow.replication;

import com.google.protobuf.ByteString;
import io.oxbow.runtime.Metrics;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The first bytes of incomplete messages, which outlast the links that brought them. Owned by those
 * links' loop.
 */
public final class PartialMessages {
  /** Beyond this total, the oldest are dropped whenever a link closes. */
  private static final long MAX_BYTES = 128 << 20;

  private final SequencedMap<String, ByteString> prefixesBySender = new LinkedHashMap<>();
  private final Metrics.Counter resumedBytes;
  private int discardCount;

  public PartialMessages(Metrics metrics) {
    resumedBytes =
        metrics.getCounter(
            "link_resumed_bytes", "Bytes of interrupted messages that were not sent again");
  }

  /** Returns how many prefixes no sender could continue, since a message was last completed. */
  public int getDiscardCount() {
    return discardCount;
  }

  /** Drops all prefixes, whose messages are no longer needed and so count as completed. */
  public void clear() {
    prefixesBySender.clear();
    discardCount = 0;
  }

  ByteString getPrefix(String sender) {
    return prefixesBySender.getOrDefault(sender, ByteString.EMPTY);
  }

  void putPrefix(String sender, ByteString prefix) {
    prefixesBySender.putLast(sender, prefix);
  }

  void recordResumption(int byteCount) {
    resumedBytes.add(byteCount);
  }

  void recordDiscard() {
    discardCount++;
  }

  void recordCompletion(String sender) {
    prefixesBySender.remove(sender);
    discardCount = 0;
  }

  void dropOldest() {
    long totalBytes = prefixesBySender.values().stream().mapToLong(ByteString::size).sum();
    while (totalBytes > MAX_BYTES) {
      totalBytes -= prefixesBySender.pollFirstEntry().getValue().size();
    }
  }
}
