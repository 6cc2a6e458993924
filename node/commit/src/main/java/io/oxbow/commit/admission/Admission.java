package io.oxbow.commit.admission;

import io.oxbow.commit.execution.CommandResult;
import io.oxbow.commit.execution.prepare.BlockPreparer;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.settings.AdmissionSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.FeedPlacement;
import io.oxbow.commit.state.MemberReadiness;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.FeedReport;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The entrance to the replicated log. At every member, the {@link UploadForwarder} takes sites'
 * blocks and sends them over the {@link LeaderLink}. At the leader, a {@link MemberSession} for
 * each such link queues them for the {@link Proposer}. Owned by the main loop.
 */
public final class Admission {
  /** The largest section that a member may submit. */
  public static final int MAX_SECTION_BYTES = 8 << 20;

  /** A leader's stalls cause no third election within this time, as its role may cause them. */
  private static final long HANDOVER_WINDOW_MILLIS = 60_000;

  /** What admission works with. */
  public record Components(
      String nodeName,
      MemberReadiness readiness,
      BlockPreparer preparer,
      CommitState state,
      Executor readers,
      ReplicatedLog log,
      int maxCommandCount,
      BooleanSupplier isStorageLagging,
      BooleanSupplier isFlushLagging,
      IntSupplier executionDelayMicros,
      FeedPlacement feeds) {}

  private final Environment environment;
  private final AdmissionSettings settings;
  private final Components components;
  private final SiteReports reports;
  private final LeaderLink leaderLink;
  private final UploadForwarder forwarder;

  /** The links of other members. One has no session until this member is ready to lead. */
  private final Map<MessageLink, @Nullable MemberSession> sessionsByLink = new LinkedHashMap<>();

  private @Nullable AdmissionTerm leadership;
  private long leaderTerm;

  /** When {@link #HANDOVER_WINDOW_MILLIS} ends for the last election, and for the one before. */
  private long electionWindowEndMillis = Long.MIN_VALUE;

  private long minHandoverMillis = Long.MIN_VALUE;

  public Admission(
      Environment environment,
      AdmissionSettings settings,
      MessageLink.Timeouts timeouts,
      Components components) {
    this.environment = environment;
    this.settings = settings;
    this.components = components;
    reports = new SiteReports(environment.getClock());
    leaderLink = new LeaderLink(environment, timeouts, components.nodeName());
    forwarder = new UploadForwarder(environment, settings, components, leaderLink);
    leaderLink.addListener(
        new LeaderLink.Listener() {
          @Override
          public void onLeaderConnected() {}

          @Override
          public void onLeaderMessage(Envelope message) {
            if (leadership == null) {
              reports.recordSummaries(message.getLeaderReply().getSiteSummariesList());
            }
          }
        });
    MessageLink.listen(
        environment,
        environment.getMainLoop(),
        timeouts,
        Channel.UPLOAD,
        link ->
            link.getPeerSite().equals(Catalog.HEADQUARTERS)
                ? new MemberHandler()
                : forwarder.createSiteHandler());
  }

  public boolean isLeader() {
    return leadership != null;
  }

  /** Returns the term that this member leads, or 0. */
  public long getLeaderTerm() {
    return leadership == null ? 0 : leaderTerm;
  }

  public LeaderLink getLeaderLink() {
    return leaderLink;
  }

  public SiteReports getReports() {
    return reports;
  }

  public long getBudgetBytes() {
    return leadership == null ? 0 : leadership.getProposer().getBudget().getBudgetBytes();
  }

  public long getInFlightBytes() {
    return leadership == null ? 0 : leadership.getProposer().getBudget().getInFlightBytes();
  }

  public long getBaseLatencyMillis() {
    return leadership == null ? 0 : leadership.getProposer().getBudget().getBaseLatencyMillis();
  }

  public int getBacklogLinkCount() {
    return leadership == null ? 0 : leadership.getBacklogLinkCount();
  }

  /** Returns the number of uploads that this member terminates. */
  public int getUploadCount() {
    return forwarder.getUploadCount();
  }

  public void onLeaderChanged(@Nullable String leader) {
    if (leadership != null) {
      leadership.end();
      leadership = null;
      sessionsByLink.keySet().forEach(MessageLink::close);
      sessionsByLink.clear();
    }
    if (leader != null) {
      minHandoverMillis = electionWindowEndMillis;
      electionWindowEndMillis =
          environment.getClock().getMonotonicMillis() + HANDOVER_WINDOW_MILLIS;
    }
    leaderLink.onLeaderChanged(leader);
  }

  /** Returns whether this member leads, and proposes nothing until {@link #resumeProposals}. */
  public boolean isPaused() {
    return leadership != null && leadership.getProposer().isPaused();
  }

  public void resumeProposals() {
    if (leadership != null) {
      leadership.getProposer().setPaused(false);
    }
  }

  /** Returns whether two witnesses have everything that this member has executed. */
  public boolean isStateWitnessed() {
    return components.log().getProtection().witnessedIndex()
        >= components.state().getApplied().index();
  }

  public void onLeaderReady(long term, boolean isPaused) {
    AdmissionTerm started =
        new AdmissionTerm(environment, term, minHandoverMillis, settings, components, reports);
    leadership = started;
    leaderTerm = term;
    started.getProposer().setPaused(isPaused);
    if (components.state().getApplied().csn() == 0) {
      byte[] payload =
          FoundingWrite.createPayload(
              environment.getClock().getWallClockMillis(), environment.getRandom());
      var _ = started.submitSection(Command.Kind.DIRECT, 0, payload);
    }
    sessionsByLink.replaceAll((link, _) -> started.openSession(link.getPeerName(), link::send));
    var _ = new Loopback(started);
  }

  /** Passes a site's report to the leader. Any thread may call this. */
  public void forwardFeedReport(FeedReport report) {
    UploadLink.checkReportSize(report.getReport());
    environment.getMainLoop().execute(() -> forwarder.addFeedReport(report));
  }

  /** Lets the leader know of a command that this member has executed. Any thread may call this. */
  public void scheduleProgressReport() {
    forwarder.scheduleProgressReport();
  }

  /** Records that this member has executed a command, after which its state was at {@code csn}. */
  public void onApplied(CommandResult result, long csn) {
    if (leadership != null) {
      leadership.onApplied(result, csn);
    }
  }

  /** Queues a section of the leader. False means that it will certainly not be proposed. */
  public boolean submitSection(Command.Kind kind, long submitterId, byte[] payload) {
    return leadership != null && leadership.submitSection(kind, submitterId, payload);
  }

  /** Queues a step of {@link VerdictExpiry}, if this member leads. */
  void submitExpiry(byte[] payload) {
    if (leadership != null) {
      leadership.submitExpiry(payload);
    }
  }

  /** Returns whether this term has queued an expiry that the leader has yet to execute. */
  boolean hasPendingExpiry() {
    return leadership != null && leadership.hasPendingExpiry();
  }

  /**
   * Queues a {@code ResubmissionStep} as backlog, behind the earlier ones. {@code onExecuted} is
   * called only while {@code term} lasts.
   */
  public void submitResubmission(long term, byte[] payload, Runnable onExecuted) {
    if (leadership != null && term == leaderTerm) {
      leadership.submitResubmission(payload, onExecuted);
    }
  }

  /** Connects the leader's own {@link LeaderLink} to a session, without the network. */
  private final class Loopback {
    private final MemberSession session;

    Loopback(AdmissionTerm started) {
      session =
          started.openSession(
              components.nodeName(),
              message -> leaderLink.receiveMessage(message.build(), this::sendToSession));
    }

    private void sendToSession(Envelope.Builder message) {
      environment.getMainLoop().execute(() -> session.receiveMessage(message.build()));
    }
  }

  private final class MemberHandler implements MessageLink.Handler {
    @Override
    public void onOpen(MessageLink link) {
      sessionsByLink.put(
          link, leadership == null ? null : leadership.openSession(link.getPeerName(), link::send));
    }

    @Override
    public void onMessage(MessageLink link, Envelope message) {
      MemberSession session = sessionsByLink.get(link);
      if (session == null) {
        link.close();
      } else {
        session.receiveMessage(message);
      }
    }

    @Override
    public void onClose(MessageLink link) {
      MemberSession session = sessionsByLink.remove(link);
      if (session != null) {
        session.close();
      }
    }
  }
}
