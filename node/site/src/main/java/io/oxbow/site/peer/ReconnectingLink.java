package io.oxbow.site.peer;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.PartialMessages;
import io.oxbow.replication.PathEstimate;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one link open to any of several nodes, trying them in turn with jittered backoff. Owned by
 * the main loop.
 *
 * <p>An attempt gets a short timeout, so that a paused node or a long outage costs little. A remote
 * attempt continues beyond it as a <em>spare</em>, in case the round trip is long. The attempt that
 * completes a step ends those behind it, so that only one handshake loads a slow path.
 *
 * <p>After the loss of a slow link, it returns to the same node if that is in reach. No other may
 * be able to continue the interrupted message.
 */
public final class ReconnectingLink implements MessageLink.Handler {
  private static final long MIN_BACKOFF_MILLIS = 20;
  private static final long MAX_BACKOFF_MILLIS = 500;

  /** An interrupted message that has had less transfer time is not worth a return. */
  private static final long MIN_RESUMED_MILLIS = 1000;

  /** A new link has measured itself within this time, or has been cut and has timed out. */
  private static final long RESUMPTION_MILLIS = 10_000;

  /** While a transfer is interrupted, only one attempt in this many goes to another node. */
  private static final int ATTEMPTS_PER_OTHER_NODE = 4;

  private static final int MAX_SPARE_COUNT = 8;

  /** A set-up that has lasted this long is slow. */
  private static final long SLOW_SET_UP_MILLIS = 1000;

  private final Environment environment;
  private final Channel channel;
  private final Supplier<List<String>> candidateNames;
  private final MessageLink.Handler handler;
  private final PartialMessages partialMessages;
  private final PathEstimate path;
  private final List<MessageLink> spares = new ArrayList<>();

  /** What the silence timeout of the last measured link added to the default. */
  private long extraTimeoutMillis;

  /** The node of the interrupted transfer, also while the link that resumes it is open. */
  private @Nullable String resumeName;

  private int resumeAttemptCount;

  /** Whether the network is known to work, so that one more attempt decides about the return. */
  private boolean isReturning;

  private boolean isLastReturnAttempt;
  private boolean hasOpened;
  private int candidateIndex;
  private @Nullable String redirectName;
  private @Nullable MessageLink link;
  private @Nullable Successor successor;

  /** The last link that {@link #prepareSwitch} has put in the place of an open one. */
  private @Nullable MessageLink replacement;

  private EventLoop.@Nullable Timer retryTimer;
  private boolean enabled;
  private boolean isPaused;
  private boolean switching;
  private long backoffMillis = MIN_BACKOFF_MILLIS;
  private long connectMillis;
  private long openMillis;

  /** Starts disabled. {@code firstCandidateIndex} spreads sites over the candidates. */
  public ReconnectingLink(
      Environment environment,
      Channel channel,
      Supplier<List<String>> candidateNames,
      int firstCandidateIndex,
      MessageLink.Handler handler) {
    this(environment, channel, candidateNames, firstCandidateIndex, handler, new PathEstimate());
  }

  /** The same, for a link that shares {@code path} with others. */
  public ReconnectingLink(
      Environment environment,
      Channel channel,
      Supplier<List<String>> candidateNames,
      int firstCandidateIndex,
      MessageLink.Handler handler,
      PathEstimate path) {
    this.path = path;
    this.environment = environment;
    this.channel = channel;
    this.candidateNames = candidateNames;
    this.candidateIndex = firstCandidateIndex;
    this.handler = handler;
    partialMessages = new PartialMessages(environment.getMetrics());
  }

  /** Returns the link if it is open. */
  public @Nullable MessageLink getOpenLink() {
    return link != null && link.isOpen() ? link : null;
  }

  public boolean isEnabled() {
    return enabled;
  }

  public void setEnabled(boolean enabled) {
    if (this.enabled == enabled) {
      return;
    }
    this.enabled = enabled;
    if (enabled) {
      connect();
    } else {
      abandonTransfer();
      closeLinks();
    }
  }

  /** Stops or resumes the attempts. An open link, and an interrupted transfer, stay as they are. */
  public void setPaused(boolean paused) {
    if (isPaused == paused) {
      return;
    }
    isPaused = paused;
    if (!paused) {
      connect();
    } else if (getOpenLink() == null && !isReturning) {
      closeLinks();
    }
  }

  public PathEstimate getPath() {
    return path;
  }

  /** Returns whether an attempt has reached its node, and is taking long to open. */
  public boolean hasSlowSetUp() {
    return link != null
        && !link.isOpen()
        && link.getStage() != MessageLink.Stage.CONNECTING
        && link.getAgeMillis() >= SLOW_SET_UP_MILLIS;
  }

  public List<String> getCandidateNames() {
    return candidateNames.get();
  }

  /** Returns whether the link has a slow transfer, or had one and has yet to resume it. */
  public boolean hasSlowTransfer() {
    MessageLink open = getOpenLink();
    return open == null ? resumeName != null : isSlow(open) || isResuming(open);
  }

  private boolean isResuming(MessageLink opened) {
    long ageMillis = environment.getClock().getMonotonicMillis() - openMillis;
    return resumeName != null && ageMillis < RESUMPTION_MILLIS + opened.getExtraTimeoutMillis();
  }

  private boolean isSlow(MessageLink link) {
    return link.getMessageAgeMillis() >= MIN_RESUMED_MILLIS
        || path.isMeasuredSlow()
        || link.getSaturatedBytesPerSecond() < MessageLink.SLOW_BYTES_PER_SECOND;
  }

  /** Notes that the network works. An interrupted transfer then gets one more attempt. */
  public void returnToTransfer() {
    isReturning |= resumeName != null && getOpenLink() == null;
    if (isReturning && link != null && !link.getPeerName().equals(resumeName)) {
      link.close();
    } else if (isReturning && isPaused) {
      connect();
    }
  }

  public PartialMessages getPartialMessages() {
    return partialMessages;
  }

  private void abandonTransfer() {
    resumeName = null;
    isReturning = false;
  }

  private void closeLinks() {
    if (successor != null) {
      successor.attempt.close();
      successor = null;
    }
    closeSpares(_ -> true);
    if (link != null) {
      link.close();
    }
  }

  private void closeSpares(Predicate<MessageLink> condition) {
    spares.stream().filter(condition).forEach(MessageLink::close);
    spares.removeIf(condition);
  }

  /** Closes the link, and tries {@code nodeName} next; the next candidate if it is empty. */
  public void redirect(String nodeName) {
    redirectName = candidateNames.get().contains(nodeName) ? nodeName : null;
    if (!nodeName.equals(resumeName)) {
      abandonTransfer();
    }
    closeLinks();
  }

  /** Returns whether the link, open or not yet, goes to {@code nodeName}. */
  public boolean hasTarget(String nodeName) {
    return link != null && link.getPeerName().equals(nodeName);
  }

  /** Moves the link to {@code nodeName} without a backoff, if that is another candidate. */
  public void switchTarget(String nodeName) {
    if (!hasTarget(nodeName) && candidateNames.get().contains(nodeName)) {
      switching = true;
      redirect(nodeName);
      connect();
    }
  }

  /**
   * Opens a link to {@code nodeName}, if that is another candidate, and closes the current one only
   * then. It does nothing during a slow transfer, unless the move {@code isRequired}. If a required
   * move cannot be prepared, it falls back to {@link #switchTarget}.
   */
  public void prepareSwitch(String nodeName, boolean isRequired) {
    if (successor != null) {
      successor.isRequired |= isRequired;
    } else if (getOpenLink() == null || hasSlowTransfer()) {
      if (isRequired) {
        switchTarget(nodeName);
      }
    } else if (!hasTarget(nodeName) && candidateNames.get().contains(nodeName)) {
      successor = new Successor(nodeName, isRequired);
    }
  }

  /** Moves the link to {@code nextName} if it goes to {@code failedName}, which does not answer. */
  public void leaveNode(String failedName, String nextName) {
    if (successor != null && successor.attempt.getPeerName().equals(failedName)) {
      successor.isRequired = false;
      successor.attempt.close();
    } else if (hasTarget(failedName)) {
      prepareSwitch(nextName, /* isRequired= */ true);
    }
  }

  /** Returns whether the link has replaced an open one, so that it never was without either. */
  public boolean hasReplacedLink() {
    return link != null && link.equals(replacement);
  }

  /** Returns whether the link is open, or is the one that {@link #switchTarget} is opening. */
  public boolean isOpenOrSwitching() {
    return (enabled && switching) || getOpenLink() != null;
  }

  private void connect() {
    if (retryTimer != null) {
      retryTimer.cancel();
      retryTimer = null;
    }
    if (!enabled || (isPaused && !isReturning) || link != null) {
      return;
    }
    connectMillis = environment.getClock().getMonotonicMillis();
    isLastReturnAttempt = isReturning;
    MessageLink.Timeouts defaults = MessageLink.Timeouts.DEFAULT;
    // The transfer is abandoned if this attempt times out, so it gets the time that the path needs.
    long timeoutMillis = defaults.connectMillis() + (isReturning ? extraTimeoutMillis : 0);
    link =
        MessageLink.connect(
            environment,
            environment.getMainLoop(),
            new MessageLink.Timeouts(
                defaults.heartbeatMillis(),
                defaults.silenceMillis(),
                Math.min(timeoutMillis, MessageLink.MAX_STEP_MILLIS)),
            chooseTarget(),
            channel,
            this,
            path,
            partialMessages);
  }

  private String chooseTarget() {
    List<String> names = candidateNames.get();
    if (redirectName != null && names.contains(redirectName)) {
      candidateIndex = names.indexOf(redirectName);
    }
    redirectName = null;
    if (resumeName != null && !names.contains(resumeName)) {
      abandonTransfer();
    }
    if (resumeName != null && (isReturning || ++resumeAttemptCount % ATTEMPTS_PER_OTHER_NODE > 0)) {
      return resumeName;
    }
    return names.get(Math.floorMod(candidateIndex++, names.size()));
  }

  @Override
  public void onSetUpStep(MessageLink attempt) {
    boolean isBehind = link != null && attempt.getStage().compareTo(link.getStage()) < 0;
    if (isBehind) {
      attempt.close();
    } else if (tryPromote(attempt)) {
      closeSpares(spare -> spare.getStage().compareTo(attempt.getStage()) < 0);
    }
  }

  /** Makes {@code attempt} the link, unless it only shows that a transfer can be resumed. */
  private boolean tryPromote(MessageLink attempt) {
    if (resumeName != null && !resumeName.equals(attempt.getPeerName())) {
      attempt.close();
      returnToTransfer();
      return false;
    }
    if (spares.remove(attempt)) {
      if (link != null) {
        spares.add(link);
      }
      link = attempt;
    }
    return true;
  }

  @Override
  public void onOpen(MessageLink opened) {
    if (!tryPromote(opened)) {
      return;
    }
    closeSpares(_ -> true);
    hasOpened = true;
    openMillis = environment.getClock().getMonotonicMillis();
    isReturning = false;
    candidateIndex = candidateNames.get().indexOf(opened.getPeerName()) + 1;
    handler.onOpen(opened);
  }

  @Override
  public void onMessage(MessageLink source, Envelope message) {
    handler.onMessage(source, message);
  }

  @Override
  public boolean extendAttempt(MessageLink attempt) {
    if (attempt.equals(link)) {
      if (spares.size() >= MAX_SPARE_COUNT) {
        spares.removeFirst().close();
      }
      spares.add(attempt);
      endAttempt(attempt);
    }
    return true;
  }

  @Override
  public void onClose(MessageLink closed) {
    if (closed.equals(link)) {
      endAttempt(closed);
    } else {
      spares.remove(closed);
    }
  }

  private void endAttempt(MessageLink ended) {
    link = null;
    if (hasOpened) {
      hasOpened = false;
      recordMeasurements(ended);
    } else if (isReturning && isLastReturnAttempt) {
      abandonTransfer();
    }
    switching &= enabled && redirectName != null;
    handler.onClose(ended);
    if (!enabled) {
      return;
    }
    // An attempt that lasted was its own backoff, whether the link worked or timed out.
    boolean lasted =
        environment.getClock().getMonotonicMillis() - connectMillis >= MAX_BACKOFF_MILLIS;
    backoffMillis = lasted ? MIN_BACKOFF_MILLIS : Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
    long ceilingMillis = redirectName != null || isReturning ? MIN_BACKOFF_MILLIS : backoffMillis;
    retryTimer =
        environment
            .getMainLoop()
            .schedule(
                environment.getRandom().nextLong(ceilingMillis / 2, ceilingMillis), this::connect);
  }

  /** Derives the next attempts' timeout and target from a link that was open. */
  private void recordMeasurements(MessageLink closed) {
    if (closed.hasMeasurements()) {
      extraTimeoutMillis = closed.getExtraTimeoutMillis();
    }
    boolean isUnresolved = closed.hasTimedOut() && isResuming(closed);
    boolean shouldReturn = enabled && closed.isLost() && (isSlow(closed) || isUnresolved);
    resumeName = shouldReturn && redirectName == null ? closed.getPeerName() : null;
    resumeAttemptCount = 0;
  }

  /** The attempt of {@link #prepareSwitch}, and once that is open the handler of the link. */
  private final class Successor implements MessageLink.Handler {
    private final MessageLink attempt;
    private boolean isRequired;

    Successor(String nodeName, boolean isRequired) {
      this.isRequired = isRequired;
      attempt =
          MessageLink.connect(
              environment,
              environment.getMainLoop(),
              MessageLink.Timeouts.DEFAULT,
              nodeName,
              channel,
              this,
              path,
              partialMessages);
    }

    @Override
    public void onOpen(MessageLink opened) {
      successor = null;
      abandonTransfer();
      MessageLink previous = link;
      replacement = getOpenLink() == null ? null : opened;
      link = opened;
      connectMillis = environment.getClock().getMonotonicMillis();
      if (previous != null) {
        previous.close();
        handler.onClose(previous);
      }
      // The handler may have closed this link too.
      if (opened.isOpen()) {
        ReconnectingLink.this.onOpen(opened);
      }
    }

    @Override
    public void onMessage(MessageLink source, Envelope message) {
      handler.onMessage(source, message);
    }

    @Override
    public void onClose(MessageLink closed) {
      if (!equals(successor)) {
        ReconnectingLink.this.onClose(closed);
        return;
      }
      successor = null;
      if (isRequired) {
        switchTarget(closed.getPeerName());
      }
    }
  }
}
