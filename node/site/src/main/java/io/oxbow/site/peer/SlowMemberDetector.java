package io.oxbow.site.peer;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.PathTrial;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.Metrics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves a feed or an upload whose messages queue for long to a member that has proved faster. On a
 * slow uplink none does, so no message in transit is discarded. {@link PathTrials} then tests
 * another node. Owned by the main loop.
 */
public final class SlowMemberDetector {
  /** Each trial that fails multiplies the delay before the next. */
  private static final long MIN_DELAY_MILLIS = 5000;

  private static final long MAX_DELAY_MILLIS = 320_000;
  private static final long DELAY_FACTOR = 4;

  /** A trial's handshake and padding take a twentieth of this. */
  private static final long MIN_BYTES_BETWEEN_TRIALS = 160 << 10;

  /** An upload that has just become slow gets this long to measure its rate. */
  private static final long MAX_MEASUREMENT_MILLIS = 20_000;

  /** The delay starts anew after this long without a late echo. */
  private static final long RESET_MILLIS = 120_000;

  private final Environment environment;
  private final ReconnectingLink connection;
  private final PathTrials pathTrials;
  private final boolean isUpload;
  private final EchoTimer echoes = new EchoTimer();
  private final SilenceProbe silenceProbe;
  private final Metrics.Counter trials;
  private final Metrics.Counter moves;
  private @Nullable LinkTrial trial;
  private PathTrial trialParameters = PathTrial.getDefaultInstance();
  private @Nullable MessageLink leftLink;
  private int trialCount;
  private long delayMillis;
  private long millisSinceTrial;
  private long receivedBytes;

  /** The link's current silence, as far as {@link #echoes} still counts it. */
  private long silentMillis;

  /** Over all links, since one that opens on a busy uplink never sees it idle. */
  private long minRoundTripMillis = MessageLink.MAX_STEP_MILLIS;

  private long millisSinceLateEcho;

  public SlowMemberDetector(
      Environment environment,
      ReconnectingLink connection,
      PathTrials pathTrials,
      boolean isUpload) {
    this.pathTrials = pathTrials;
    this.environment = environment;
    this.connection = connection;
    this.isUpload = isUpload;
    silenceProbe = new SilenceProbe(environment, connection);
    Metrics metrics = environment.getMetrics();
    trials = metrics.getCounter("site_slow_link_trials", "Members compared with a slow link");
    moves = SlowLinkDetector.getMoveCounter(metrics);
  }

  /** Returns whether this detector has closed {@code link}. */
  public boolean hasLeft(MessageLink link) {
    return link.equals(leftLink);
  }

  public void handleTick(long elapsedMillis) {
    String answeringName = silenceProbe.checkSilence(elapsedMillis);
    if (answeringName != null) {
      leftLink = connection.getOpenLink();
      connection.switchTarget(answeringName);
    }
    MessageLink link = connection.getOpenLink();
    millisSinceTrial += elapsedMillis;
    boolean isLate = link != null && echoes.checkLate(link, elapsedMillis);
    // A silent link is probably cut, and a trial would only compete with its return.
    long previousBytes = receivedBytes;
    receivedBytes = link == null ? 0 : link.getReceivedBytes();
    boolean hasReceived = receivedBytes > previousBytes;
    // Nor does a cut make the member slow. Any trial would beat a rate that includes it.
    silentMillis = hasReceived ? 0 : silentMillis + elapsedMillis;
    if (link != null && link.isSilent()) {
      echoes.excludeOutage(silentMillis);
      silentMillis = 0;
    }
    millisSinceLateEcho = isLate ? 0 : millisSinceLateEcho + elapsedMillis;
    if (millisSinceLateEcho >= RESET_MILLIS) {
      delayMillis = 0;
    }
    if (link != null && link.hasMeasurements()) {
      minRoundTripMillis = Math.min(minRoundTripMillis, link.getMinRoundTripMillis());
    }
    if (trial != null) {
      continueTrial(trial, link, elapsedMillis);
    } else if (link != null && isLate && hasReceived && isTrialDue(link)) {
      startTrial(link);
    }
  }

  /** On a long path, a new connection's first window would beat any link that is in slow start. */
  private boolean isTrialDue(MessageLink link) {
    return millisSinceTrial >= delayMillis
        && link.getMinRoundTripMillis() < MessageLink.LONG_ROUND_TRIP_MILLIS;
  }

  private void startTrial(MessageLink link) {
    List<String> others =
        connection.getCandidateNames().stream()
            .filter(name -> !name.equals(link.getPeerName()))
            .toList();
    // The member's own measurement of a feed waits behind the same messages as the echo.
    long bytesPerSecond =
        isUpload ? link.getSaturatedBytesPerSecond() : echoes.getReceivedBytesPerSecond(link);
    boolean isRateUnknown = bytesPerSecond == Long.MAX_VALUE;
    if (others.isEmpty() || (isRateUnknown && echoes.getQueuedMillis() < MAX_MEASUREMENT_MILLIS)) {
      return;
    }
    long transferMillis = connection.getPath().computeTransferMillis(MIN_BYTES_BETWEEN_TRIALS);
    delayMillis =
        Math.clamp(
            Math.max(DELAY_FACTOR * delayMillis, transferMillis),
            MIN_DELAY_MILLIS,
            MAX_DELAY_MILLIS);
    millisSinceTrial = 0;
    trials.increment();
    int index = connection.getCandidateNames().indexOf(link.getPeerName()) + trialCount++;
    trialParameters =
        PathTrial.newBuilder()
            .setMemberName(others.get(Math.floorMod(index, others.size())))
            .setRoundTripMillis(minRoundTripMillis)
            .setSlowBytesPerSecond(isRateUnknown ? 0 : bytesPerSecond)
            .setIsUpload(isUpload)
            .build();
    trial = new LinkTrial(environment, trialParameters);
  }

  private void continueTrial(LinkTrial current, @Nullable MessageLink link, long elapsedMillis) {
    if (link == null) {
      current.close();
    } else if (current.checkFaster(elapsedMillis)) {
      leftLink = link;
      delayMillis = 0;
      moves.increment();
      connection.getPath().reset();
      connection.switchTarget(current.getMemberName());
    } else if (current.isEnded() && link.getEchoes().awaitsEcho()) {
      pathTrials.requestTrial(
          trialParameters.toBuilder().setMemberName(link.getPeerName()).build());
    }
    if (current.isEnded()) {
      trial = null;
    }
  }
}
