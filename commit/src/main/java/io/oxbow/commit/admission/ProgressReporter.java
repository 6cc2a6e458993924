package io.oxbow.commit.admission;

import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.Readiness;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.SiteReport;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Tells the leader's {@link FollowerProgress} how far this member has executed. Main loop. */
public final class ProgressReporter implements MessageLink.Handler {
  static final long REPORT_MILLIS = 20;

  /** An idle or stalled member reports too, since the leader ignores a silent one. */
  private static final long IDLE_REPORT_MILLIS = 250;

  private final Environment environment;
  private final MessageLink.Timeouts timeouts;
  private final String nodeName;
  private final CommitState state;
  private final Readiness readiness;
  private @Nullable MessageLink link;
  private @Nullable String leaderName;
  private final AtomicBoolean reportScheduled = new AtomicBoolean();

  public ProgressReporter(
      Environment environment,
      MessageLink.Timeouts timeouts,
      String nodeName,
      CommitState state,
      Readiness readiness) {
    this.environment = environment;
    this.timeouts = timeouts;
    this.nodeName = nodeName;
    this.state = state;
    this.readiness = readiness;
    environment.getMainLoop().schedule(IDLE_REPORT_MILLIS, this::runTick);
  }

  public void onLeaderChanged(@Nullable String leader) {
    leaderName = leader;
    if (link != null) {
      link.close();
      link = null;
    }
    connect();
  }

  /** Any thread may call this. It wakes the main loop only for the first command of a report. */
  public void onApplied() {
    if (!reportScheduled.getAndSet(true)) {
      EventLoop loop = environment.getMainLoop();
      Runnable report =
          () -> {
            reportScheduled.set(false);
            sendReport();
          };
      loop.execute(() -> loop.schedule(REPORT_MILLIS, report));
    }
  }

  @Override
  public void onOpen(MessageLink opened) {}

  @Override
  public void onMessage(MessageLink from, Envelope message) {}

  @Override
  public void onClose(MessageLink closed) {
    if (closed.equals(link)) {
      link = null;
    }
  }

  private void connect() {
    if (link == null && leaderName != null && !leaderName.equals(nodeName)) {
      link =
          MessageLink.connect(
              environment, environment.getMainLoop(), timeouts, leaderName, Channel.UPLOAD, this);
    }
  }

  private void runTick() {
    connect();
    sendReport();
    environment.getMainLoop().schedule(IDLE_REPORT_MILLIS, this::runTick);
  }

  private void sendReport() {
    if (link != null && readiness.isReady()) {
      link.send(
          Envelope.newBuilder()
              .setSiteReport(SiteReport.newBuilder().setCsn(state.getApplied().csn())));
    }
  }
}
