package io.oxbow.commit.hints;

import io.oxbow.replication.MessageLink;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.LinkProtocol;
import io.oxbow.runtime.Metrics;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;

/**
 * This member's latest hints and confirmations, for a member that restarts. That one executes the
 * log again from its last flush, and without hints would do so more slowly than a drain extends the
 * log. Owned by the loop of the {@link HintExchange}.
 */
final class HintHistory {
  private static final long RETENTION_MILLIS = 60_000;

  /** Limits a resend to about 50 MB/s, which the receiver can write to its scratch file. */
  private static final int RESEND_STEP_BYTES = 256 << 10;

  private static final long RESEND_INTERVAL_MILLIS = 5;

  private record SentHint(
      byte[] envelope, long logIndex, boolean isConfirmation, long expiryMillis) {}

  private final Clock clock;
  private final EventLoop loop;
  private final long maxBytes;
  private final Metrics.Counter resentHints;
  private final Queue<SentHint> hints = new ArrayDeque<>();
  private long sizeBytes;
  private boolean isExpiryScheduled;

  HintHistory(Clock clock, EventLoop loop, long maxBytes, Metrics metrics) {
    this.clock = clock;
    this.loop = loop;
    this.maxBytes = maxBytes;
    resentHints =
        metrics.getCounter("commit_resent_hints", "Hints sent again to a member that restarted");
  }

  /** Adds the encoded {@code envelope} for a block that follows the entry {@code logIndex}. */
  void addHint(byte[] envelope, long logIndex, boolean isConfirmation) {
    hints.add(
        new SentHint(
            envelope, logIndex, isConfirmation, clock.getMonotonicMillis() + RETENTION_MILLIS));
    sizeBytes += envelope.length;
    evictHints();
  }

  /** Sends {@code link} the hints whose blocks may follow the entry {@code appliedIndex}. */
  void resendHints(MessageLink link, long appliedIndex) {
    resendStep(
        link,
        hints.stream()
            .filter(hint -> hint.logIndex() + HintStore.MAX_ORDERING_ENTRY_COUNT > appliedIndex)
            .filter(hint -> !hint.isConfirmation() || link.hasProtocol(LinkProtocol.RELEASE_0_8))
            .toList()
            .iterator());
  }

  private void resendStep(MessageLink link, Iterator<SentHint> remaining) {
    long stepBytes = link.getQueuedBytes();
    while (link.isOpen() && remaining.hasNext()) {
      if (stepBytes >= RESEND_STEP_BYTES) {
        loop.schedule(RESEND_INTERVAL_MILLIS, () -> resendStep(link, remaining));
        return;
      }
      byte[] envelope = remaining.next().envelope();
      link.sendEncoded(envelope);
      stepBytes += envelope.length;
      resentHints.increment();
    }
  }

  private void evictHints() {
    long nowMillis = clock.getMonotonicMillis();
    while (!hints.isEmpty()
        && (sizeBytes > maxBytes || hints.element().expiryMillis() <= nowMillis)) {
      sizeBytes -= hints.remove().envelope().length;
    }
    if (!hints.isEmpty() && !isExpiryScheduled) {
      isExpiryScheduled = true;
      loop.schedule(
          RETENTION_MILLIS,
          () -> {
            isExpiryScheduled = false;
            evictHints();
          });
    }
  }
}
