package io.oxbow.commit.admission;

import io.oxbow.commit.execution.Command;
import io.oxbow.commit.execution.CommandResult;
import io.oxbow.commit.settings.AdmissionSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.SiteRecord;
import io.oxbow.engine.VersionVector;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.SetReader;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.NotLeader;
import io.oxbow.replication.wire.Query;
import io.oxbow.replication.wire.QueryReply;
import io.oxbow.replication.wire.UploadOpen;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.MalformedDataException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The entrance to the replicated log. It serves the UPLOAD links: sites send blocks on them, and
 * other members report their progress and forward their clients' writes, each batch as a {@code
 * Query} whose id is the submitter id and which is answered only if it is not queued. Owned by the
 * main loop.
 */
public final class Admission {
  /** The largest section that a member may submit. */
  public static final int MAX_SECTION_BYTES = 8 << 20;

  /** What admission works with. */
  public record Components(
      CommitState state,
      Executor readers,
      ReplicatedLog log,
      int maxCommandCount,
      BooleanSupplier isStorageLagging) {}

  private final Environment environment;
  private final AdmissionSettings settings;
  private final Components components;
  private final SiteReports reports;
  private final FollowerProgress followers;
  private @Nullable Leadership leadership;
  private @Nullable String leaderName;

  public Admission(
      Environment environment,
      AdmissionSettings settings,
      MessageLink.Timeouts timeouts,
      Components components) {
    this.environment = environment;
    this.settings = settings;
    this.components = components;
    reports = new SiteReports(environment.getClock());
    followers =
        new FollowerProgress(
            environment.getClock(),
            () ->
                getBaseLatencyMillis()
                    + settings.targetLatencyMillis()
                    + ProgressReporter.REPORT_MILLIS);
    MessageLink.listen(
        environment, environment.getMainLoop(), timeouts, Channel.UPLOAD, _ -> new Handler());
  }

  public boolean isLeader() {
    return leadership != null;
  }

  public @Nullable String getLeaderName() {
    return leaderName;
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

  private long getBaseLatencyMillis() {
    return leadership == null ? 0 : leadership.getProposer().getBudget().getBaseLatencyMillis();
  }

  public int getBacklogLinkCount() {
    return leadership == null ? 0 : leadership.getBacklogLinkCount();
  }

  public void onLeaderChanged(@Nullable String leader) {
    leaderName = leader;
    if (leadership != null) {
      leadership.end();
      leadership = null;
    }
  }

  public void onLeaderReady(long term) {
    Proposer proposer =
        new Proposer(
            environment.getClock(),
            environment.getMainLoop(),
            settings,
            components.maxCommandCount(),
            () -> components.isStorageLagging().getAsBoolean() || followers.areFollowersLagging(),
            commands -> components.log().propose(term, commands));
    leadership = new Leadership(term, settings, proposer);
  }

  public void onApplied(CommandResult result) {
    if (leadership != null) {
      followers.recordOwnCsn(components.state().getApplied().csn());
      leadership.onApplied(result);
    }
  }

  /** Queues a section of a commit node. False means that it will certainly not be proposed. */
  public boolean submitSection(Command.Kind kind, long submitterId, byte[] payload) {
    return leadership != null
        && leadership.submitSection(
            new Command.Section(kind, Catalog.HEADQUARTERS, submitterId, payload));
  }

  private final class Handler implements MessageLink.Handler {
    private @Nullable Leadership owner;
    private @Nullable UploadLink upload;

    @Override
    public void onOpen(MessageLink link) {}

    @Override
    public void onMessage(MessageLink link, Envelope message) {
      boolean fromMember = link.getPeerSite().equals(Catalog.HEADQUARTERS);
      if (fromMember && message.hasQuery()) {
        submitForwarded(link, message.getQuery());
      } else if (fromMember && message.hasSiteReport()) {
        followers.recordReport(link.getPeerName(), message.getSiteReport().getCsn());
      } else if (message.hasUploadOpen() && upload == null) {
        openUpload(link, message.getUploadOpen());
      } else if (message.hasUpload() && upload != null) {
        upload.receiveUpload(message.getUpload());
      } else if (message.hasSiteReport() && upload != null) {
        reports.record(link, message.getSiteReport(), upload.isBacklogged());
      } else {
        throw new MalformedDataException("unexpected " + message.getBodyCase() + " on an upload");
      }
    }

    @Override
    public void onClose(MessageLink link) {
      if (owner != null && upload != null) {
        owner.closeUpload(upload);
      }
    }

    private void submitForwarded(MessageLink link, Query query) {
      if (query.getPayload().size() > MAX_SECTION_BYTES) {
        throw new MalformedDataException("forwarded writes exceed " + MAX_SECTION_BYTES + " bytes");
      }
      if (!submitSection(
          Command.Kind.DIRECT, query.getQueryId(), query.getPayload().toByteArray())) {
        link.send(
            Envelope.newBuilder()
                .setQueryReply(QueryReply.newBuilder().setQueryId(query.getQueryId())));
      }
    }

    private void openUpload(MessageLink link, UploadOpen request) {
      if (leadership == null) {
        link.send(
            Envelope.newBuilder()
                .setNotLeader(
                    NotLeader.newBuilder().setLeaderName(leaderName == null ? "" : leaderName)));
        return;
      }
      SiteRecord site = components.state().getApplied().catalog().getSite(link.getPeerSite());
      if (site == null || request.getHistoryId() != components.log().getStatus().historyId()) {
        link.close();
        return;
      }
      UploadLink opened = leadership.openUpload(link, site.replicaSet());
      owner = leadership;
      upload = opened;
      SetRecords set = new SetRecords(site.replicaSet());
      components
          .readers()
          .execute(
              () -> {
                VersionVector committed =
                    components
                        .state()
                        .readView(view -> new SetReader(view, set).readRecentOrigins().vector());
                environment.getMainLoop().execute(() -> opened.start(committed));
              });
    }
  }
}
