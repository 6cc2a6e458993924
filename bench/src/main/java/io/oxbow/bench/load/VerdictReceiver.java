package io.oxbow.bench.load;

import io.oxbow.bench.http.EventStreamParser;
import io.oxbow.bench.http.HttpReply;
import io.oxbow.bench.http.JsonObject;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Follows one session's verdict stream at its current node. If the stream delivers nothing for an
 * acknowledged write, it looks that write up, and has it resent if the node lacks it. Owned by the
 * site's loop.
 */
final class VerdictReceiver {
  /** A stream has a heartbeat every 5 s, and {@link #checkProgress} runs once a second. */
  private static final int MAX_SILENT_CHECKS = 12;

  private static final int STALLED_CHECKS_BEFORE_LOOKUP = 3;
  private static final long LOOKUP_TIMEOUT_MILLIS = 1_000;

  private final String session;
  private final SessionRoute route;
  private final Outbox outbox;
  private final WriteSender sender;
  private boolean isEnabled;
  private @Nullable OpenStream stream;
  private boolean hasMovedSinceCheck;
  private long checkedSequence;
  private int stalledCheckCount;

  VerdictReceiver(String session, SessionRoute route, Outbox outbox, WriteSender sender) {
    this.session = session;
    this.route = route;
    this.outbox = outbox;
    this.sender = sender;
  }

  void setEnabled(boolean isEnabled) {
    this.isEnabled = isEnabled;
    reopenStream();
  }

  /**
   * Follows the session at once, but only once between checks, since each move is a new connection.
   */
  void handleNodeChange() {
    if (!hasMovedSinceCheck) {
      hasMovedSinceCheck = true;
      reopenStream();
    }
  }

  private void reopenStream() {
    if (stream != null) {
      stream.closeAction.run();
    }
    stream = isEnabled ? new OpenStream() : null;
  }

  void checkProgress() {
    if (!isEnabled) {
      return;
    }
    hasMovedSinceCheck = false;
    if (stream == null
        || stream.nodeIndex != route.getNodeIndex()
        || stream.countSilentChecks() > MAX_SILENT_CHECKS) {
      reopenStream();
    }
    long sequence = outbox.getVerdictSequence();
    boolean isStalled = sequence == checkedSequence && sequence < outbox.getAcknowledgedSequence();
    stalledCheckCount = isStalled ? stalledCheckCount + 1 : 0;
    checkedSequence = sequence;
    if (stalledCheckCount >= STALLED_CHECKS_BEFORE_LOOKUP) {
      stalledCheckCount = 0;
      lookUpWrite(sequence + 1);
    }
  }

  private void lookUpWrite(long sequence) {
    int nodeIndex = route.getNodeIndex();
    route.sendRequest(
        "/v1/writes/" + session + "/" + sequence,
        null,
        LOOKUP_TIMEOUT_MILLIS,
        reply -> {
          if (reply.status() == 404) {
            sender.resendWrites(sequence);
          } else if (!reply.isSuccess()) {
            route.reportFailure(nodeIndex);
          } else if (ApiMessages.isVerdict(reply.parseBody())) {
            outbox.acceptVerdict(reply.parseBody());
            reopenStream();
          }
        });
  }

  private final class OpenStream {
    private final EventStreamParser parser = new EventStreamParser(this::handleEvent);
    private final int nodeIndex = route.getNodeIndex();
    private List<String> supersededTokens = route.getTokens();
    private final Runnable closeAction =
        route
            .getEndpoint()
            .openStream(
                ApiMessages.getVerdictsPath(session, outbox.getVerdictSequence()),
                supersededTokens,
                parser,
                this::handleEnd);
    private long lastCsn;
    private long checkedChunkCount;
    private int silentCheckCount;

    int countSilentChecks() {
      silentCheckCount = parser.getChunkCount() == checkedChunkCount ? silentCheckCount + 1 : 0;
      checkedChunkCount = parser.getChunkCount();
      return silentCheckCount;
    }

    private void handleEvent(String name, byte[] data) {
      if (name.equals("verdict")) {
        lastCsn = outbox.acceptVerdict(JsonObject.parseBytes(data, 0, data.length));
      } else if (name.equals("token")) {
        String token = new String(data, StandardCharsets.US_ASCII);
        route.replaceTokens(supersededTokens, token);
        route.raiseCoveredCsn(lastCsn);
        supersededTokens = List.of(token);
        outbox.discardFinishedWrites();
      }
    }

    /** The next check reopens the stream, or a failover does so at once. */
    private void handleEnd(HttpReply reply) {
      if (reply.status() == 400 || reply.status() == 401 || reply.status() == 403) {
        throw new LoadException("the verdict stream of " + session + " got " + reply.getBodyText());
      }
      stream = null;
    }
  }
}
