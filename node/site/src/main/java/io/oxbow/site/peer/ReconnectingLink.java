package io.oxbow.site.peer;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one link open to any of several nodes, trying them in turn with jittered backoff. Owned by
 * the main loop.
 */
public final class ReconnectingLink implements MessageLink.Handler {
  private static final long MIN_BACKOFF_MILLIS = 20;
  private static final long MAX_BACKOFF_MILLIS = 500;

  private final Environment environment;
  private final Channel channel;
  private final Supplier<List<String>> candidateNames;
  private final MessageLink.Handler handler;
  private int candidateIndex;
  private @Nullable String redirectName;
  private @Nullable MessageLink link;
  private EventLoop.@Nullable Timer retryTimer;
  private boolean enabled;
  private boolean switching;
  private long backoffMillis = MIN_BACKOFF_MILLIS;
  private long connectMillis;

  /** Starts disabled. {@code firstCandidateIndex} spreads sites over the candidates. */
  public ReconnectingLink(
      Environment environment,
      Channel channel,
      Supplier<List<String>> candidateNames,
      int firstCandidateIndex,
      MessageLink.Handler handler) {
    this.environment = environment;
    this.channel = channel;
    this.candidateNames = candidateNames;
    this.candidateIndex = firstCandidateIndex;
    this.handler = handler;
  }

  /** Returns the link if it is open. */
  public @Nullable MessageLink getOpenLink() {
    return link != null && link.isOpen() ? link : null;
  }

  public void setEnabled(boolean enabled) {
    if (this.enabled == enabled) {
      return;
    }
    this.enabled = enabled;
    if (enabled) {
      connect();
    } else if (link != null) {
      link.close();
    }
  }

  /** Closes the link, and tries {@code nodeName} next; the next candidate if it is empty. */
  public void redirect(String nodeName) {
    redirectName = candidateNames.get().contains(nodeName) ? nodeName : null;
    if (link != null) {
      link.close();
    }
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

  /** Moves the link to the candidate after its current one. */
  public void switchToNextTarget() {
    List<String> names = candidateNames.get();
    switchTarget(names.get(Math.floorMod(candidateIndex + 1, names.size())));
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
    if (!enabled || link != null) {
      return;
    }
    List<String> names = candidateNames.get();
    if (redirectName != null && names.contains(redirectName)) {
      candidateIndex = names.indexOf(redirectName);
    }
    redirectName = null;
    connectMillis = environment.getClock().getMonotonicMillis();
    link =
        MessageLink.connect(
            environment,
            environment.getMainLoop(),
            MessageLink.Timeouts.DEFAULT,
            names.get(Math.floorMod(candidateIndex, names.size())),
            channel,
            this);
  }

  @Override
  public void onOpen(MessageLink opened) {
    handler.onOpen(opened);
  }

  @Override
  public void onMessage(MessageLink source, Envelope message) {
    handler.onMessage(source, message);
  }

  @Override
  public void onClose(MessageLink closed) {
    link = null;
    switching &= enabled && redirectName != null;
    handler.onClose(closed);
    if (!enabled) {
      return;
    }
    candidateIndex++;
    // An attempt that lasted was its own backoff, whether the link worked or timed out.
    boolean lasted =
        environment.getClock().getMonotonicMillis() - connectMillis >= MAX_BACKOFF_MILLIS;
    backoffMillis = lasted ? MIN_BACKOFF_MILLIS : Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
    long ceilingMillis = redirectName != null ? MIN_BACKOFF_MILLIS : backoffMillis;
    retryTimer =
        environment
            .getMainLoop()
            .schedule(
                environment.getRandom().nextLong(ceilingMillis / 2, ceilingMillis), this::connect);
  }
}
