package io.oxbow.commit;

import io.oxbow.commit.admission.Admission;
import io.oxbow.commit.admission.IndexBuilder;
import io.oxbow.commit.admission.VerdictDigestWriter;
import io.oxbow.commit.admission.VerdictExpiry;
import io.oxbow.commit.archive.Archiver;
import io.oxbow.commit.execution.CommandResult;
import io.oxbow.commit.execution.pipeline.ExecutionPipeline;
import io.oxbow.commit.execution.supply.StoreVerifier;
import io.oxbow.commit.feed.FeedLog;
import io.oxbow.commit.feed.FeedServer;
import io.oxbow.commit.hints.HintExchange;
import io.oxbow.commit.requests.CallScheduler;
import io.oxbow.commit.requests.ChangeReads;
import io.oxbow.commit.requests.CommitCopyRead;
import io.oxbow.commit.requests.CommitReads;
import io.oxbow.commit.requests.CommitWrites;
import io.oxbow.commit.requests.FleetReads;
import io.oxbow.commit.requests.LogReads;
import io.oxbow.commit.requests.ViewReads;
import io.oxbow.commit.requests.WriteForwarder;
import io.oxbow.commit.resubmission.GapReport;
import io.oxbow.commit.resubmission.ResubmissionServer;
import io.oxbow.commit.revert.RevertCommands;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.MemberReadiness;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.consensus.CommittedEntry;
import io.oxbow.consensus.LogListener;
import io.oxbow.consensus.MemberHealth;
import io.oxbow.consensus.Protection;
import io.oxbow.consensus.RaftGroup;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.consensus.WitnessTopology;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionScan;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.FeedReport;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.service.CallerVerifier;
import io.oxbow.service.ChangePage;
import io.oxbow.service.ChangeWindow;
import io.oxbow.service.CopyPage;
import io.oxbow.service.CopyRequest;
import io.oxbow.service.DryRun;
import io.oxbow.service.FleetReadService;
import io.oxbow.service.HistoryPage;
import io.oxbow.service.HistoryRequest;
import io.oxbow.service.LogPage;
import io.oxbow.service.LogRequest;
import io.oxbow.service.NodeService;
import io.oxbow.service.NodeStatus;
import io.oxbow.service.QueryServer;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.Responders;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionStatus;
import io.oxbow.service.SessionToken;
import io.oxbow.service.SiteChange;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.storage.Disk;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A member of the commit group. It wires the stages that a write passes: {@link Admission} on the
 * main loop, the {@link ReplicatedLog}, the {@link ExecutionPipeline} on the executor loop, and the
 * {@link FeedServer} on the feed loop. Construct and call it on the main loop.
 */
public final class CommitNode implements NodeService {
  private final Environment environment;
  private final CommitState state;
  private final FeedLog feedLog;
  private final FeedServer feed;
  private final ReplicatedLog log;
  private final MemberReadiness readiness;
  private final GenerationStarter generations;
  private final ExecutionPipeline pipeline;
  private final Admission admission;
  private final WriteForwarder forwarder;
  private final ViewReads viewReads;
  private final CommitReads reads;
  private final CommitWrites writes;
  private final ChangeReads changes;
  private final LogReads logReads;
  private final FleetReads fleetReads;
  private final @Nullable Archiver archiver;
  private final AdminCommands adminCommands;
  private final GapReport gapReport;
  private final BackupSchedule backups;
  private final MemberTransfers transfers;
  private final MemberStatus status;

  /** Opens a member of a fleet without witnesses. */
  public CommitNode(
      Environment environment,
      Disk disk,
      String nodeName,
      Supplier<List<String>> commitNodeNames,
      CommitSettings settings,
      CallerVerifier callerVerifier) {
    this(
        environment,
        disk,
        nodeName,
        commitNodeNames,
        () -> WitnessTopology.NONE,
        settings,
        callerVerifier);
  }

  /** Opens the member's state, and starts to take part in its group. It blocks on the disk. */
  public CommitNode(
      Environment environment,
      Disk disk,
      String nodeName,
      Supplier<List<String>> commitNodeNames,
      Supplier<WitnessTopology> witnesses,
      CommitSettings settings,
      CallerVerifier callerVerifier) {
    Backups.checkNoIncompleteRestore(disk);
    CommitRepair.claimDirectory(disk, nodeName);
    KeyRange divergedRange = CommitRepair.setDamagedFilesAside(disk, environment.getMetrics());
    this.environment = environment;
    EventLoop executorLoop = environment.createLoop("commit-executor");
    Executor readers =
        environment.createWorkerPool("commit-reader", settings.feed().readerThreadCount());
    state =
        new CommitState(disk, settings.pipeline(), settings.writeLog(), environment.getMetrics());
    AppliedState recovered = state.getApplied();
    feedLog = new FeedLog(disk, settings.log(), recovered.csn());
    StateMachine stateMachine = new StateMachine(nodeName);
    DeferredLoop listenerLoop = new DeferredLoop(executorLoop);
    DeferredLoop probeLoop = new DeferredLoop(environment.getMainLoop());
    transfers =
        new MemberTransfers(environment.getClock(), probeLoop, this::startProbe, this::hasQuorum);
    log =
        RaftGroup.open(
            environment,
            disk,
            settings.consensus(),
            nodeName,
            commitNodeNames.get(),
            recovered.index(),
            listenerLoop,
            stateMachine,
            new CommitCheckpoints(
                disk, state, feedLog, this::getPipeline, transfers, environment.getClock()),
            new MemberProtection(witnesses, state));
    readiness = new MemberReadiness(log, state);
    generations =
        new GenerationStarter(executorLoop, log, state, readiness, this::recordGeneration);
    feed =
        new FeedServer(
            environment,
            settings.feed(),
            settings.snapshot(),
            new FeedServer.Components(
                nodeName,
                state,
                feedLog,
                log,
                readiness,
                readers,
                this::runAfterFlush,
                new QueryServer(this, callerVerifier),
                this::forwardFeedReport));
    pipeline =
        new ExecutionPipeline(
            environment,
            settings.pipeline(),
            settings.retention(),
            new ExecutionPipeline.Components(
                executorLoop,
                state,
                feedLog,
                new MemberPipelineHost(
                    log,
                    feed,
                    new HintExchange(
                        environment,
                        disk,
                        settings.link(),
                        nodeName,
                        log,
                        settings.pipeline(),
                        state,
                        StoreVerifier.create(environment, state, settings.pipeline())),
                    environment.getMetrics()),
                stateMachine::reportResult));
    admission =
        new Admission(
            environment,
            settings.admission(),
            settings.link(),
            new Admission.Components(
                nodeName,
                readiness,
                pipeline.getPreparer(),
                state,
                readers,
                log,
                settings.consensus().maxPendingEntries() / 2,
                () -> pipeline.isStorageLagging() || log.getProtection().isCatchingUp(),
                pipeline::isFlushLagging,
                pipeline::getExecutionDelayMicros,
                feed));
    forwarder = new WriteForwarder(environment, settings.requests(), admission.getLeaderLink());
    viewReads = new ViewReads(environment, readers, settings.requests(), state, log, readiness);
    reads = new CommitReads(viewReads);
    writes = new CommitWrites(environment, state, reads, forwarder, readiness);
    changes = new ChangeReads(environment, readers, viewReads, feed);
    logReads = new LogReads(environment, viewReads, state);
    fleetReads =
        new FleetReads(
            environment, settings.requests(), viewReads, state, feedLog, this::runAfterFlush);
    archiver = Archiver.start(environment, disk, nodeName, state, log, admission::isLeader);
    RevertCommands reverts =
        new RevertCommands(
            environment,
            settings.requests(),
            settings.pipeline(),
            new RevertCommands.Components(disk, state, reads, forwarder, new RevertBases(state)));
    adminCommands = new AdminCommands(environment, disk, pipeline, reads, log, reverts, transfers);
    new VerdictExpiry(environment, settings.retention(), state, readers, admission).start();
    backups =
        new BackupSchedule(
            environment,
            settings.backup(),
            new BackupSchedule.Components(
                disk,
                state,
                pipeline,
                log,
                transfers,
                () ->
                    isReadyLeader()
                        || MemberProtection.needsBackupToResume(log.getProtection(), state)));
    new VerdictDigestWriter(
            environment.getMainLoop(),
            admission,
            () -> !witnesses.get().names().isEmpty(),
            pipeline::takeVerdictDigest)
        .scheduleDigest();
    new IndexBuilder(environment, state, readers, admission).start();
    gapReport = new GapReport(environment.getMainLoop(), state, readers, reads, admission);
    ResubmissionServer resubmissions =
        ResubmissionServer.startServer(environment, settings.link(), state, readers, admission);
    feed.start(settings.link());
    SealMonitor seals = new SealMonitor(environment.getMainLoop(), readers, state);
    seals.scheduleRefresh();
    new CallScheduler(
            environment,
            new CallScheduler.Components(
                state,
                readers,
                forwarder,
                () -> admission.isLeader() && !resubmissions.awaitsResubmission(),
                log::getQuorumWallClockMillis,
                seals::getEndedRoundCount))
        .start();
    new CommitIntegrity(state, feedLog, readiness, readers)
        .startDigests(
            environment,
            disk,
            settings.digest(),
            nodeName,
            commitNodeNames,
            pipeline::isDraining,
            divergedRange);
    CommitRepair.deleteDamagedFilesWhenReady(environment, disk, readiness, readers);
    status =
        new MemberStatus(
            environment.getClock(),
            state,
            feedLog,
            feed,
            log,
            readiness,
            pipeline,
            admission,
            archiver,
            seals,
            backups,
            transfers);
    status.registerGauges(environment.getMetrics());
    listenerLoop.start();
    probeLoop.start();
  }

  /** Makes {@code disk}, which must be empty, that of a founder of a new group. */
  public static void createGroup(Disk disk, List<String> members, long historyId) {
    RaftGroup.create(disk, members, historyId, 0);
  }

  /**
   * Like {@link #createGroup}, but the group starts from a backup, once {@link
   * GenerationClaimant#completeRestore} has run on {@code disk}.
   *
   * @param randomBits distinguishes the new history's id from that of every other restore
   * @param generation 0 to claim one from the sites; otherwise higher than any earlier restore's
   */
  public static PendingRestore restoreGroup(
      Disk disk, Path backupDirectory, List<String> members, long randomBits, int generation) {
    return Backups.restoreBackup(backupDirectory, null, disk, members, randomBits, generation);
  }

  /** Has this member write the scheduled backups while it leads and {@code directory} is set. */
  public void startBackupSchedule(Supplier<@Nullable Path> directory) {
    backups.scheduleTick(directory);
  }

  private CompletableFuture<GenerationStarter.Evidence> recordGeneration(RestoreRecord override) {
    return backups.recordGeneration(override);
  }

  /** Runs {@code backup}, {@code replace-member} or {@code override-restart-rule}. */
  public void runAdminCommand(
      String command, Map<String, Object> arguments, Responder<Map<String, Object>> responder) {
    if (!gapReport.tryCommand(command, arguments, responder)) {
      adminCommands.runCommand(command, arguments, responder);
    }
  }

  public boolean isReadyLeader() {
    return admission.isLeader() && readiness.isReady();
  }

  /** Calls {@code reader} with the latest applied state. Any thread may; it blocks on the disk. */
  public <T> T readState(Function<StateView, T> reader) {
    return state.readView(reader);
  }

  @Override
  public void submitWrites(
      RequestContext context,
      List<WriteSubmission> submissions,
      long waitMillis,
      Responder<List<WriteResult>> responder) {
    writes.submitWrites(context, submissions, responder);
  }

  @Override
  public void dryRunWrite(
      RequestContext context, WriteRequest request, Responder<DryRun> responder) {
    writes.dryRunWrite(context, request, responder);
  }

  @Override
  public void getRecord(
      RequestContext context, RecordKey key, ReadView view, Responder<RecordResult> responder) {
    reads.getRecord(context, key, view, responder);
  }

  @Override
  public void scanRecords(
      RequestContext context, ScanRequest request, Responder<RecordPage> responder) {
    reads.scanRecords(context, request, responder);
  }

  @Override
  public void copyRecords(
      RequestContext context, CopyRequest request, Responder<CopyPage> responder) {
    new CommitCopyRead(this, viewReads, log.getStatus().historyId(), context, request, responder)
        .start();
  }

  @Override
  public void getWrite(
      RequestContext context,
      String session,
      long sequence,
      long waitMillis,
      Responder<WriteStatus> responder) {
    reads.getWrite(context, session, sequence, waitMillis, responder);
  }

  @Override
  public void getSession(
      RequestContext context, String session, Responder<SessionStatus> responder) {
    reads.getSession(context, session, responder);
  }

  @Override
  public void listVerdicts(
      RequestContext context,
      String session,
      long afterSequence,
      int limit,
      long waitMillis,
      Responder<List<WriteStatus>> responder) {
    reads.listVerdicts(context, session, afterSequence, limit, waitMillis, responder);
  }

  @Override
  public void resolveToken(RequestContext context, Responder<Long> responder) {
    reads.resolveToken(context, responder);
  }

  /** A commit node makes no predictions, so it never calls {@code listener}. */
  @Override
  public Registration watchPredictions(
      RequestContext context, String session, Consumer<WriteStatus> listener) {
    return () -> {};
  }

  @Override
  public String getReplicaSet() {
    return Catalog.HEADQUARTERS;
  }

  @Override
  public void scanExceptions(
      SessionToken token, ExceptionScan scan, Responder<ExceptionScan> responder) {
    reads.scanExceptions(token, scan, responder);
  }

  @Override
  public void listChanges(
      RequestContext context,
      String partition,
      long afterCsn,
      int limit,
      long waitMillis,
      Responder<ChangePage> responder) {
    changes.listChanges(context, partition, afterCsn, limit, waitMillis, responder);
  }

  @Override
  public <T> void readLog(
      RequestContext context,
      LogRequest request,
      Function<LogPage, T> encoder,
      Responder<T> responder) {
    logReads.readLog(context, request, encoder, responder);
  }

  @Override
  public <T> void readHistory(
      RequestContext context,
      HistoryRequest request,
      Function<HistoryPage, T> encoder,
      Responder<T> responder) {
    logReads.readHistory(context, request, encoder, responder);
  }

  @Override
  public void listSiteChanges(
      RequestContext context,
      List<ChangeWindow> windows,
      Responder<List<List<SiteChange>>> responder) {
    logReads.listSiteChanges(context, windows, responder);
  }

  @Override
  public FleetReadService getFleetReads() {
    return fleetReads;
  }

  @Override
  public NodeStatus getStatus() {
    return status.getStatus();
  }

  @Override
  public boolean isUnprotected(long csn) {
    return csn > state.getUnprotectedCsns().findAfterCsn().orElse(Long.MAX_VALUE);
  }

  @Override
  public boolean hasSessions(String principal) {
    return state.readView(
        view ->
            !view.scan(SessionRecord.createPrincipalPrefix(principal), null, 1).isEmpty()
                || !view.scan(
                        SessionRecord.EXPIRED_SESSIONS.createPrincipalPrefix(principal), null, 1)
                    .isEmpty());
  }

  @Override
  public Catalog getCatalog() {
    return state.getApplied().catalog();
  }

  @Override
  public void prepareStop(Runnable onReady) {
    if (archiver == null) {
      onReady.run();
    } else {
      archiver.archiveAppliedCommits(onReady);
    }
  }

  @Override
  public void close() {
    var _ = log.close();
    feedLog.close();
    state.close();
  }

  private void startProbe(Runnable onEnd) {
    reads.readLatestCsn(Responders.create((_, _) -> onEnd.run(), _ -> onEnd.run()));
  }

  private boolean hasQuorum() {
    return log.getHealth() != MemberHealth.NO_QUORUM
        && log.getProtection().state() != Protection.State.WAITING;
  }

  private ExecutionPipeline getPipeline() {
    return pipeline;
  }

  private void forwardFeedReport(FeedReport report) {
    admission.forwardFeedReport(report);
  }

  private void runAfterFlush(Runnable action) {
    pipeline.runAfterFlush(action);
  }

  /** Receives the log's calls on the executor loop, and passes on what concerns the main loop. */
  private final class StateMachine implements LogListener {
    private final String nodeName;
    private boolean isLeader;
    private long deliveredIndex;
    private volatile boolean usesPreviews;

    StateMachine(String nodeName) {
      this.nodeName = nodeName;
    }

    @Override
    public void onCommitted(List<CommittedEntry> entries) {
      deliveredIndex = entries.getLast().index();
      generations.onCommitted(entries);
      pipeline.addEntries(entries);
      usesPreviews = pipeline.usesPreviews();
    }

    @Override
    public void onAppended(List<CommittedEntry> entries) {
      pipeline.previewEntries(entries);
    }

    @Override
    public boolean usesPreviews() {
      return usesPreviews;
    }

    @Override
    public void onLeaderChanged(long term, @Nullable String leader) {
      isLeader = nodeName.equals(leader);
      generations.endTerm();
      environment.getMainLoop().execute(() -> admission.onLeaderChanged(leader));
    }

    @Override
    public void onLeaderReady(long term) {
      generations.beginTerm(
          term,
          deliveredIndex,
          evidence ->
              environment
                  .getMainLoop()
                  .execute(
                      () ->
                          admission.onLeaderReady(
                              term, evidence == GenerationStarter.Evidence.AWAITS_SITES)));
    }

    @Override
    public long getAppliedIndex() {
      return state.getApplied().index();
    }

    void reportResult(CommandResult result) {
      long csn = state.getApplied().csn();
      state.getUnprotectedCsns().recordExecution(state.getApplied());
      admission.scheduleProgressReport();
      if (isLeader || !result.directResults().isEmpty()) {
        environment
            .getMainLoop()
            .execute(
                () -> {
                  admission.onApplied(result, csn);
                  forwarder.onApplied(result);
                });
      }
    }
  }
}
