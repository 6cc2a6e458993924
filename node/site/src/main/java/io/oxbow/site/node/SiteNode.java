package io.oxbow.site.node;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.builtin.DeviceBlocks;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionScan;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.Metrics;
import io.oxbow.service.CallerVerifier;
import io.oxbow.service.ChangePage;
import io.oxbow.service.ChangeWindow;
import io.oxbow.service.CopyPage;
import io.oxbow.service.CopyRequest;
import io.oxbow.service.DryRun;
import io.oxbow.service.FleetReadService;
import io.oxbow.service.HistoryRequest;
import io.oxbow.service.NodeService;
import io.oxbow.service.NodeStatus;
import io.oxbow.service.QueryClient;
import io.oxbow.service.QueryServer;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordHistory;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.Responders;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionStatus;
import io.oxbow.service.SessionToken;
import io.oxbow.service.SiteChange;
import io.oxbow.service.WatchPage;
import io.oxbow.service.WatchRequest;
import io.oxbow.service.WriteBatch;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.site.peer.EntryStability;
import io.oxbow.site.replica.PublishedView;
import io.oxbow.site.replica.Replica;
import io.oxbow.site.replica.ViewInputs;
import io.oxbow.site.request.AcceptanceQueue;
import io.oxbow.site.request.BindingConflicts;
import io.oxbow.site.request.ChangeFeed;
import io.oxbow.site.request.DeviceBlockReads;
import io.oxbow.site.request.ExceptionReads;
import io.oxbow.site.request.PageReader;
import io.oxbow.site.request.RecentAppends;
import io.oxbow.site.request.RecordReads;
import io.oxbow.site.request.RequestSupport;
import io.oxbow.site.request.SessionGuarantees;
import io.oxbow.site.request.SessionReads;
import io.oxbow.site.request.TokenResolutions;
import io.oxbow.site.request.WatchReads;
import io.oxbow.site.request.WriteAcceptance;
import io.oxbow.site.request.WriteForwarding;
import io.oxbow.site.request.WriteLookup;
import io.oxbow.site.request.WriteReplyCollector;
import io.oxbow.storage.Disk;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * A site node: one Bayou replica that accepts writes whatever the state of its links. Create and
 * use it on the main loop.
 */
public final class SiteNode implements NodeService {
  /** Writes are shed while this much waits for a slow disk. */
  private static final long MAX_UNSYNCED_BYTES = 32 << 20;

  /** About ten seconds of the busiest site's writes. */
  private static final long MIN_BACKLOG_WRITES = 10_000;

  private final SiteSettings settings;
  private final Reconciler reconciler;
  private final Components parts;
  private final Replica replica;
  private final RequestSupport support;
  private final ExceptionReads exceptionReads;
  private final RecordReads recordReads;
  private final WatchReads watchReads;
  private final SessionReads sessionReads;
  private final WriteValidator validator = new WriteValidator();
  private final WriteReplyCollector.Counters writeCounters;
  private final AcceptanceQueue acceptanceQueue;
  private final WriteForwarding writeForwarding;

  /** Recovers the node's state from {@code disk}, and starts to reconcile it. */
  public SiteNode(
      Environment environment, Disk disk, SiteIdentity identity, SiteSettings settings) {
    this.settings = settings;
    reconciler = new Reconciler(environment, disk, identity, settings);
    parts = reconciler.getComponents();
    replica = parts.replica;
    PublishedView view = new PublishedView(replica);
    BindingConflicts bindingConflicts =
        new BindingConflicts(
            new EntryStability(replica, parts.membership.getSitePeers()), identity.siteName());
    support =
        new RequestSupport(
            environment,
            identity,
            settings,
            view,
            parts.durability,
            parts.waiters,
            parts.tracer,
            new RecentAppends(),
            new SessionGuarantees(view),
            new WriteLookup(view, parts.durability, bindingConflicts),
            bindingConflicts,
            parts.queries,
            new QueryClient(parts.queries),
            parts.peerReads,
            parts.longPolls,
            new TokenResolutions(),
            new PageReader(environment),
            new DeviceBlockReads(view, identity.siteName()));
    acceptanceQueue = new AcceptanceQueue(replica, support, this::handleEntry);
    exceptionReads = new ExceptionReads(support);
    recordReads = new RecordReads(support);
    watchReads =
        new WatchReads(support, recordReads, replica.getViewChanges(), replica.getOriginId());
    sessionReads = new SessionReads(support);
    writeCounters = new WriteReplyCollector.Counters(environment.getMetrics());
    writeForwarding = new WriteForwarding(support, replica::isMerging, this::acceptWrites);
    registerGauges(environment.getMetrics());
    // A covered token makes the read answer at once, so that it is never forwarded again.
    parts.peerReads.listen(
        new QueryServer(
            this, CallerVerifier.REFUSING, recordReads::isCoveredTentatively, this::acceptWrites));
  }

  /** Runs {@code override-peer-wait}, the only operator's command of a site node. */
  public void runAdminCommand(String command, Responder<Map<String, Object>> responder) {
    if (!command.equals("override-peer-wait")) {
      responder.refuse(
          new Refusal(
              ErrorCode.FAILED_PRECONDITION,
              "a site node runs only override-peer-wait; send " + command + " to a commit node"));
    } else if (parts.catchUp.overridePeerWait()) {
      reconciler.requestRound();
      responder.respond(Map.of(), SessionToken.EMPTY);
    } else {
      responder.refuse(
          new Refusal(
              ErrorCode.FAILED_PRECONDITION,
              "the node is not waiting for a peer: "
                  + Objects.requireNonNullElse(
                      parts.readiness.findNotReadyReason(), "it is ready")));
    }
  }

  @Override
  public void submitWrites(
      RequestContext context,
      List<WriteSubmission> submissions,
      long waitMillis,
      Responder<List<WriteResult>> responder) {
    if (admitViewRequest(responder)) {
      writeForwarding.submitWrites(new WriteBatch(context, submissions, waitMillis), responder);
    }
  }

  private void acceptWrites(WriteBatch writes, Responder<List<WriteResult>> responder) {
    if (admitViewRequest(responder) && admitWrites(responder)) {
      WriteReplyCollector reply =
          new WriteReplyCollector(
              support,
              acceptanceQueue,
              writeCounters,
              writes.context(),
              writes.waitMillis(),
              responder);
      acceptanceQueue.addRequest(
          new WriteAcceptance(
              support, validator, writes.context(), writes.submissions(), acceptanceQueue, reply));
    }
  }

  @Override
  public void dryRunWrite(
      RequestContext context, WriteRequest request, Responder<DryRun> responder) {
    if (admitViewRequest(responder)) {
      recordReads.dryRunWrite(context, request, replica::predictWrite, responder);
    }
  }

  @Override
  public void getRecord(
      RequestContext context, RecordKey key, ReadView view, Responder<RecordResult> responder) {
    if (admitViewRequest(responder)) {
      recordReads.getRecord(context, key, view, responder);
    }
  }

  @Override
  public void scanRecords(
      RequestContext context, ScanRequest request, Responder<RecordPage> responder) {
    if (admitViewRequest(responder)) {
      recordReads.scanRecords(context, request, responder);
    }
  }

  @Override
  public void copyRecords(
      RequestContext context, CopyRequest request, Responder<CopyPage> responder) {
    if (admitViewRequest(responder)) {
      watchReads.copyRecords(
          context, request, parts.longPolls.registerRead(request.waitMillis(), responder));
    }
  }

  @Override
  public void watchRecords(
      RequestContext context, WatchRequest request, Responder<WatchPage> responder) {
    if (admitViewRequest(responder)) {
      watchReads.watchRecords(
          context, request, parts.longPolls.registerRead(request.waitMillis(), responder));
    }
  }

  @Override
  public void resolveToken(RequestContext context, Responder<Long> responder) {
    if (admitRequest(responder)) {
      recordReads.resolveToken(context, responder);
    }
  }

  @Override
  public void getWrite(
      RequestContext context,
      String session,
      long sequence,
      long waitMillis,
      Responder<WriteStatus> responder) {
    if (admitRequest(responder)) {
      sessionReads.getWrite(
          context,
          createKey(context, session),
          sequence,
          waitMillis,
          parts.longPolls.registerRead(waitMillis, responder));
    }
  }

  @Override
  public void getSession(
      RequestContext context, String session, Responder<SessionStatus> responder) {
    if (admitRequest(responder)) {
      sessionReads.getSession(context, createKey(context, session), responder);
    }
  }

  @Override
  public void listVerdicts(
      RequestContext context,
      String session,
      long afterSequence,
      int limit,
      long waitMillis,
      Responder<List<WriteStatus>> responder) {
    if (admitRequest(responder)) {
      sessionReads.listVerdicts(
          context,
          createKey(context, session),
          afterSequence,
          limit,
          waitMillis,
          parts.longPolls.registerRead(waitMillis, responder));
    }
  }

  @Override
  public Registration watchPredictions(
      RequestContext context, String session, Consumer<WriteStatus> listener) {
    return parts.watchers.addListener(
        createKey(context, session), status -> listener.accept(context.getOwnStatus(status)));
  }

  @Override
  public void scanExceptions(
      SessionToken token, ExceptionScan scan, Responder<ExceptionScan> responder) {
    if (token.equals(SessionToken.EMPTY)) {
      // The periodic scan of a metric must not make the node pace itself as if it had clients.
      if (checkAdmission(responder)) {
        exceptionReads.scanExceptions(token, scan, responder);
      }
    } else if (admitRequest(responder)) {
      Caller caller = new Caller("exceptions", "", Role.READER, support.identity().siteName());
      recordReads.awaitTentativeView(
          new RequestContext(caller, token),
          Responders.create(
              (_, covered) -> exceptionReads.scanExceptions(covered, scan, responder),
              responder::refuse));
    }
  }

  @Override
  public void listSiteChanges(
      RequestContext context,
      List<ChangeWindow> windows,
      Responder<List<List<SiteChange>>> responder) {
    if (admitRequest(responder)) {
      new QueryClient(parts.queries).listSiteChanges(context, windows, responder);
    }
  }

  @Override
  public void readRecordHistory(
      RequestContext context, HistoryRequest request, Responder<RecordHistory> responder) {
    if (admitRequest(responder)) {
      new QueryClient(parts.queries).readRecordHistory(context, request, responder);
    }
  }

  @Override
  public FleetReadService getFleetReads() {
    return new QueryClient(
        (payload, waitMillis, onReply, onFailure) -> {
          if (admitRequest(Responders.create((_, _) -> {}, onFailure))) {
            parts.queries.sendQuery(payload, waitMillis, onReply, onFailure);
          }
        });
  }

  @Override
  public String getReplicaSet() {
    return replica.getPrefix().getSetRecords().getReplicaSet();
  }

  @Override
  public void listChanges(
      RequestContext context,
      String partition,
      long afterCsn,
      int limit,
      long waitMillis,
      Responder<ChangePage> responder) {
    if (admitRequest(responder)) {
      new ChangeFeed(
              support,
              context,
              partition,
              afterCsn,
              limit,
              parts.longPolls.registerRead(waitMillis, responder))
          .start(waitMillis, responder);
    }
  }

  @Override
  public NodeStatus getStatus() {
    return new NodeStatus(
        parts.readiness.isReady(),
        false,
        replica.getCsn(),
        replica.getTail().getWriteCount(),
        parts.describe());
  }

  @Override
  public boolean isUnprotected(long csn) {
    return csn > replica.getCommitLog().getUnprotectedAfterCsn().orElse(Long.MAX_VALUE);
  }

  @Override
  public SessionToken compactToken(SessionToken token) {
    return parts.readiness.isReady() ? sessionReads.compactToken(token) : token;
  }

  @Override
  public Catalog getCatalog() {
    return replica.getPrefix().getCatalog();
  }

  @Override
  public Catalog getNewestCatalog() {
    return parts.applier.getLatestPrefix().getCatalog();
  }

  @Override
  public boolean hasSessions(String principal) {
    return support.deviceBlocks().hasSessions(principal);
  }

  @Override
  public DeviceBlocks getDeviceBlocks() {
    return support.deviceBlocks().readBlocks();
  }

  /** Returns whether the site is connected, and has a backlog to commit. */
  public boolean isDraining() {
    return replica.getTail().getWriteCount() >= MIN_BACKLOG_WRITES
        && parts.uplink.isSiteConnected();
  }

  /** Returns the published view for inspection. It reads the whole tail from the disk. */
  public ViewInputs readPublishedView() {
    return replica.readPublishedView();
  }

  @Override
  public void close() {
    parts.close();
  }

  private void handleEntry() {
    reconciler.requestRound();
    support.waiters().onEntriesPublished();
  }

  private boolean admitViewRequest(Responder<?> responder) {
    parts.demand.markRecordRequest();
    return admitRequest(responder);
  }

  private boolean admitRequest(Responder<?> responder) {
    reconciler.markRequest();
    return checkAdmission(responder);
  }

  private boolean checkAdmission(Responder<?> responder) {
    String notReadyReason = parts.readiness.findNotReadyReason();
    if (notReadyReason != null) {
      responder.refuse(new Refusal(ErrorCode.NOT_READY, notReadyReason));
      return false;
    }
    if (support.durability().getWaiterCount() >= settings.siteMaxPendingReplies()) {
      responder.refuse(
          new Refusal(
              ErrorCode.OVERLOADED,
              settings.siteMaxPendingReplies() + " replies are waiting for a second disk"));
      return false;
    }
    return true;
  }

  private boolean admitWrites(Responder<?> responder) {
    TentativeLog tail = replica.getTail();
    if (tail.getSizeBytes() + parts.getScratchBytes() >= settings.siteTailQuotaBytes()) {
      responder.refuse(
          new Refusal(
              ErrorCode.DISK_FULL,
              "the tentative log and its replay scratch files have reached site.tail_quota_bytes, "
                  + settings.siteTailQuotaBytes()));
    } else if (parts.storage.getFreeBytes() < settings.siteDiskReserveBytes()) {
      responder.refuse(
          new Refusal(
              ErrorCode.DISK_FULL,
              "free disk space is below site.disk_reserve_bytes, "
                  + settings.siteDiskReserveBytes()));
    } else if (tail.getUnsyncedBytes() >= MAX_UNSYNCED_BYTES) {
      responder.refuse(
          new Refusal(
              ErrorCode.OVERLOADED,
              "the tentative log has %d unsynced bytes; the limit is %d"
                  .formatted(tail.getUnsyncedBytes(), MAX_UNSYNCED_BYTES)));
    } else {
      return true;
    }
    return false;
  }

  private void registerGauges(Metrics metrics) {
    TentativeLog tail = replica.getTail();
    metrics.registerGauge("site_tentative_bytes", "Size of the tentative log", tail::getSizeBytes);
    metrics.registerGauge(
        "site_scratch_bytes", "Size of the replay scratch files", parts::getScratchBytes);
    metrics.registerGauge(
        "site_oldest_write_age_seconds",
        "Age of the oldest write without a verdict",
        () ->
            tail.getWriteCount() == 0
                ? 0
                : (support.environment().getClock().getWallClockMillis()
                        - tail.getOldestAcceptTimeMillis())
                    / 1e3);
    metrics.registerGauge(
        "site_commit_log_bytes", "Size of the commit log", replica.getCommitLog()::getSizeBytes);
    metrics.registerGauge(
        "site_commit_log_covered_seconds",
        "Age of the oldest frame in the commit log",
        () -> replica.getCommitLog().getCoveredMillis() / 1e3);
    metrics.registerGauge(
        "site_connected",
        "1 if a node of the site reaches the commit group",
        () -> parts.uplink.isSiteConnected() ? 1 : 0);
    metrics.registerGauge(
        "site_alone",
        "1 if the node acknowledges writes on one disk",
        () -> support.durability().isAlone() ? 1 : 0);
    metrics.registerGauge(
        "site_pending_replies",
        "Replies that wait for a second disk",
        support.durability()::getWaiterCount);
    metrics.registerGauge(
        "site_waiting_requests",
        "Requests that wait for a verdict or for the view",
        support.waiters()::size);
    metrics.registerGauge(
        "site_replayed_writes",
        "Executions of writes that had run before, since the start",
        () -> replica.getView().getCounters().replayCount());
  }

  private static SessionKey createKey(RequestContext context, String session) {
    return SessionKey.of(context.caller().principal(), session);
  }
}
