package io.oxbow.replication;

import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Queue;

/**
 * Measures the round trip of a link and the rate of its outgoing direction, and derives the window
 * and the fragment size from them. Owned by the link's loop.
 *
 * <p>The sender ends each <em>segment</em> of its bytes with a probe, and the receiver replies with
 * the probe's arrival time. The rate follows from those times, so a slow return path does not lower
 * it. See journal/resumable-fragments.md.
 */
final class LinkMeter {
  static final int MIN_FRAGMENT_BYTES = 1 << 10;
  private static final int MAX_FRAGMENT_BYTES = 64 << 10;
  private static final int FRAGMENTS_PER_SECOND = 8;

  private static final int SEGMENTS_PER_WINDOW = 4;

  /** Also the first window. At 16 kbit/s, it delays the site's other links by a second. */
  private static final int MIN_WINDOW_BYTES = 2 * MIN_FRAGMENT_BYTES;

  private static final long MAX_WINDOW_BYTES = 32 << 20;

  /** The window exceeds two round trips by this much, which covers a late event loop. */
  private static final long MIN_SLACK_MILLIS = 500;

  /**
   * On a saturated link the slack grows to this, which also covers the queues of other traffic. It
   * grows in steps, since a sudden queue would be silence on the site's other links.
   */
  private static final long MAX_SLACK_MILLIS = 2000;

  private static final long SLACK_STEP_MILLIS = 100;

  /** A probe with a shorter queueing delay may have met only jitter. */
  private static final long MIN_QUEUE_MILLIS = 100;

  /** The bytes that follow a probe in its packet arrive in no time. */
  static final int PACKET_BYTES = 1500;

  /** A shorter time is below the precision of the event loops. */
  private static final long MIN_SERVICE_MILLIS = 10;

  private static final int MIN_SAMPLE_COUNT = 3;
  private static final int MAX_SAMPLE_COUNT = 8;

  private record Segment(long startMillis, long endMillis, long byteCount) {}

  /** A segment that waited for the link, and how long the link worked on it. */
  private record Sample(long byteCount, long serviceMillis) {}

  private final Queue<Segment> unansweredSegments = new ArrayDeque<>();
  private final Deque<Segment> answeredSegments = new ArrayDeque<>();
  private final Queue<Sample> samples = new ArrayDeque<>();
  private final Queue<Long> roundTrips = new ArrayDeque<>();
  private long segmentStartMillis;
  private long segmentBytes;
  private long inFlightBytes;

  /** The least arrival time less send time: the clocks' offset, and the delay of an idle link. */
  private long baseMillis = Long.MAX_VALUE;

  private long lastArrivalMillis;
  private long roundTripMillis;
  private long minRoundTripMillis = Long.MAX_VALUE;
  private long bytesPerSecond;

  /** The best lower bound of the rate since that was last lowered. */
  private long provenBytesPerSecond;

  private long slackMillis = MIN_SLACK_MILLIS;
  private long windowBytes = MIN_WINDOW_BYTES;

  boolean hasRoundTrip() {
    return !roundTrips.isEmpty();
  }

  /** Returns the shortest recent round trip, or 0 before the first reply. */
  long getRoundTripMillis() {
    return roundTripMillis;
  }

  /** Returns the shortest round trip of all, which no queue has lengthened. */
  long getMinRoundTripMillis() {
    return minRoundTripMillis;
  }

  /** Returns the link's rate while it is saturated, and otherwise the best rate known. */
  long getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Returns the link's rate if the latest segments all waited for it, and otherwise 0. */
  long getSaturatedBytesPerSecond() {
    return samples.size() >= MIN_SAMPLE_COUNT ? bytesPerSecond : 0;
  }

  /** Returns whether no bulk data is in flight, and none has yet widened the first window. */
  boolean isIdleAndUnmeasured() {
    return hasRoundTrip()
        && unansweredSegments.isEmpty()
        && samples.isEmpty()
        && windowBytes < SEGMENTS_PER_WINDOW * MIN_WINDOW_BYTES;
  }

  int getFragmentBytes() {
    return Math.clamp(
        bytesPerSecond / FRAGMENTS_PER_SECOND, MIN_FRAGMENT_BYTES, MAX_FRAGMENT_BYTES);
  }

  /** Without an unanswered probe it is open, since no reply would reopen it. */
  boolean isWindowOpen() {
    return inFlightBytes < windowBytes || unansweredSegments.isEmpty();
  }

  void recordBytes(int byteCount, long nowMillis) {
    if (segmentBytes == 0) {
      segmentStartMillis = nowMillis;
    }
    segmentBytes += byteCount;
    inFlightBytes += byteCount;
  }

  /** Returns whether the window needs a probe now. */
  boolean isSegmentFull() {
    return segmentBytes
        >= Math.clamp(windowBytes / SEGMENTS_PER_WINDOW, MIN_FRAGMENT_BYTES, MAX_FRAGMENT_BYTES);
  }

  /** Returns whether a tick should send a probe, to keep the measurements current. */
  boolean isProbeUseful() {
    return segmentBytes >= MIN_FRAGMENT_BYTES
        || (roundTrips.size() < MIN_SAMPLE_COUNT && unansweredSegments.isEmpty());
  }

  /** Returns whether a message would fill an idle window, and needs a probe to be timed from. */
  boolean needsLeadingProbe(int messageBytes) {
    return messageBytes >= windowBytes && unansweredSegments.isEmpty();
  }

  void recordProbe(long nowMillis) {
    unansweredSegments.add(
        new Segment(segmentBytes == 0 ? nowMillis : segmentStartMillis, nowMillis, segmentBytes));
    segmentBytes = 0;
  }

  /** Takes the reply to the oldest probe. {@code arrivalMillis} is by the receiver's clock. */
  void recordReply(long arrivalMillis, long nowMillis) {
    Segment segment = unansweredSegments.poll();
    if (segment == null) {
      throw new MalformedDataException("a probe reply has no probe");
    }
    inFlightBytes -= segment.byteCount();
    addSample(roundTrips, nowMillis - segment.endMillis());
    roundTripMillis = Collections.min(roundTrips);
    minRoundTripMillis = Math.min(minRoundTripMillis, roundTripMillis);

    long differenceMillis = arrivalMillis - segment.endMillis();
    // The lower bound follows a drift of the clocks: no delay exceeds the round trip.
    baseMillis = Math.max(Math.min(baseMillis, differenceMillis), arrivalMillis - nowMillis);
    long queueMillis = differenceMillis - baseMillis;
    long transitMillis = arrivalMillis - baseMillis - segment.startMillis();
    long serviceMillis = Math.min(transitMillis, arrivalMillis - lastArrivalMillis);
    lastArrivalMillis = arrivalMillis;
    raiseRate(segment, arrivalMillis);
    addSample(answeredSegments, segment);
    if (segment.byteCount() >= MIN_FRAGMENT_BYTES) {
      if (queueMillis >= Math.max(MIN_QUEUE_MILLIS, serviceMillis / 2)) {
        addSaturatedSample(new Sample(segment.byteCount(), serviceMillis));
      } else {
        samples.clear();
        slackMillis = Math.max(MIN_SLACK_MILLIS, slackMillis - SLACK_STEP_MILLIS);
      }
    }

    long windowMillis = 2 * minRoundTripMillis + slackMillis;
    long neededBytes = bytesPerSecond * windowMillis / 1000;
    windowBytes = Math.clamp(neededBytes, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
  }

  /**
   * Applies the lower bounds that {@code segment} proves: the bytes since an earlier probe have
   * arrived since that probe would have on an idle link.
   */
  private void raiseRate(Segment segment, long arrivalMillis) {
    long byteCount = segment.byteCount() - PACKET_BYTES;
    for (Segment earlier : answeredSegments.reversed()) {
      if (byteCount > 0) {
        long millis = arrivalMillis - (earlier.endMillis() + baseMillis);
        provenBytesPerSecond = Math.max(provenBytesPerSecond, computeRate(byteCount, millis));
        bytesPerSecond = Math.max(bytesPerSecond, provenBytesPerSecond);
      }
      byteCount += earlier.byteCount();
    }
  }

  private void addSaturatedSample(Sample sample) {
    addSample(samples, sample);
    slackMillis = Math.min(MAX_SLACK_MILLIS, slackMillis + SLACK_STEP_MILLIS);
    if (samples.size() >= MIN_SAMPLE_COUNT) {
      // One pause of the receiver, or one short outage, does not make a link slow.
      Sample longest = Collections.max(samples, Comparator.comparingLong(Sample::serviceMillis));
      long sampledBytesPerSecond =
          computeRate(
              samples.stream().mapToLong(Sample::byteCount).sum() - longest.byteCount(),
              samples.stream().mapToLong(Sample::serviceMillis).sum() - longest.serviceMillis());
      // The segments behind a lost packet arrive at once, which does not make it fast either. A
      // lower bound includes the queue, and so is about two thirds of the rate.
      provenBytesPerSecond = Math.min(provenBytesPerSecond, sampledBytesPerSecond);
      bytesPerSecond = Math.min(sampledBytesPerSecond, Math.max(1, provenBytesPerSecond * 3 / 2));
    }
  }

  private static long computeRate(long byteCount, long millis) {
    return Math.max(1, byteCount * 1000 / Math.max(MIN_SERVICE_MILLIS, millis));
  }

  private static <T> void addSample(Queue<T> queue, T sample) {
    queue.add(sample);
    if (queue.size() > MAX_SAMPLE_COUNT) {
      queue.remove();
    }
  }
}
