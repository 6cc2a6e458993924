package io.oxbow.site.peer;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells a silent member from a cut uplink, while a slow path keeps the link open for long. It asks
 * another member for an echo, and moves the link there if the silence outlasts that. Owned by the
 * main loop.
 */
final class SilenceProbe implements MessageLink.Handler {
  /** After the end of a cut, the link's retransmission arrives within this, and its bytes' time. */
  private static final long RETRANSMISSION_MILLIS = 2000;

  private static final long RETRANSMISSION_BYTES = 6 << 10;
  private static final long MAX_TRANSFER_MILLIS = 4000;

  private final Environment environment;
  private final ReconnectingLink connection;
  private @Nullable MessageLink probe;
  private int probeCount;
  private long answeredMillis;
  private boolean isConfirming;

  SilenceProbe(Environment environment, ReconnectingLink connection) {
    this.environment = environment;
    this.connection = connection;
  }

  /** Returns the member to which the link should move now, or null. */
  @Nullable String checkSilence(long elapsedMillis) {
    MessageLink link = connection.getOpenLink();
    if (link == null || !link.isSilent()) {
      closeProbe();
      return null;
    }
    MessageLink current = probe;
    if (current == null) {
      startProbe(link);
      return null;
    }
    if (!current.isOpen() || current.getEchoes().awaitsEcho()) {
      return null;
    }
    if (isConfirming) {
      closeProbe();
      return current.getPeerName();
    }
    answeredMillis += elapsedMillis;
    // The uplink may have been cut again meanwhile, so a second echo decides.
    if (answeredMillis >= computeGraceMillis(link)) {
      isConfirming = true;
      current.getEchoes().requestEcho();
    }
    return null;
  }

  private long computeGraceMillis(MessageLink link) {
    long transferMillis = connection.getPath().computeTransferMillis(RETRANSMISSION_BYTES);
    return RETRANSMISSION_MILLIS
        + 2 * link.getMinRoundTripMillis()
        + Math.min(transferMillis, MAX_TRANSFER_MILLIS);
  }

  private void startProbe(MessageLink link) {
    List<String> others =
        connection.getCandidateNames().stream()
            .filter(name -> !name.equals(link.getPeerName()))
            .toList();
    if (!others.isEmpty()) {
      answeredMillis = 0;
      isConfirming = false;
      probe =
          MessageLink.connect(
              environment,
              environment.getMainLoop(),
              MessageLink.Timeouts.DEFAULT,
              others.get(Math.floorMod(probeCount++, others.size())),
              Channel.FEED,
              this);
    }
  }

  private void closeProbe() {
    if (probe != null) {
      probe.close();
      probe = null;
    }
  }

  @Override
  public boolean extendAttempt(MessageLink attempt) {
    return attempt.getStage() != MessageLink.Stage.CONNECTING;
  }

  @Override
  public void onOpen(MessageLink opened) {
    opened.getEchoes().requestEcho();
  }

  @Override
  public void onMessage(MessageLink source, Envelope message) {}

  @Override
  public void onClose(MessageLink closed) {
    if (closed.equals(probe)) {
      probe = null;
    }
  }
}
