package io.oxbow.server;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.ExceptionScan;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.state.Effect;
import io.oxbow.runtime.Environment;
import io.oxbow.service.ChangePage;
import io.oxbow.service.ChangeWindow;
import io.oxbow.service.DryRun;
import io.oxbow.service.LogPage;
import io.oxbow.service.LogRequest;
import io.oxbow.service.NodeService;
import io.oxbow.service.NodeStatus;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionStatus;
import io.oxbow.service.SessionToken;
import io.oxbow.service.SiteChange;
import io.oxbow.service.Waiters;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.SiteIdentity;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A role that records what the server asks of it. A write's result is its arguments, a record's
 * value is its key, and a test supplies the verdicts.
 */
final class FakeService implements NodeService {
  static final long CSN = 42;
  static final String ABSENT_KEY = "absent";

  final Environment environment;
  final List<WriteSubmission> submissions = new CopyOnWriteArrayList<>();
  final List<Consumer<WriteStatus>> predictionListeners = new CopyOnWriteArrayList<>();
  final List<ExceptionRecord> exceptions = new CopyOnWriteArrayList<>();

  /** By record key. While it is null, the search never answers. */
  volatile Map<String, List<SiteChange>> siteChanges;

  volatile RequestContext lastContext;
  volatile ScanRequest lastScan;
  volatile byte[] scanValue;
  volatile boolean isReady = true;
  volatile boolean isAlone;
  volatile long unprotectedAfterCsn = Long.MAX_VALUE;

  /** The thread that last iterated over a page of verdicts, as its encoding does. */
  volatile String verdictEncoderThreadName;

  final Set<String> protectionReaderThreadNames = ConcurrentHashMap.newKeySet();

  volatile boolean acceptsResends;
  volatile RuntimeException readFailure;
  volatile int listedVerdictCount;
  volatile boolean hasVerdictRequest;
  volatile Supplier<SiteIdentity.Credential> credential;

  private final Map<SessionKey, Long> lastSequences = new HashMap<>();
  private final List<WriteStatus> verdicts = new ArrayList<>();
  private final Waiters<String> waiters;
  private volatile Catalog catalog = Catalog.EMPTY;

  FakeService(Environment environment) {
    this.environment = environment;
    waiters = new Waiters<>(environment.getMainLoop());
  }

  void finalizeUpgrade() {
    catalog = FeatureVersion.createFinalizedCatalog();
  }

  /** Adds {@code revocation/KIND/NAME} to the catalog, as a frame from the commit group would. */
  void addRevocation(String kind, String name) {
    Catalog.Builder builder = catalog.toBuilder();
    RecordKey key = RecordKey.of(Catalog.SYSTEM_PARTITION, "revocation/" + kind + "/" + name);
    builder.applyRecord(key, 1, Values.fromJava(Map.of()));
    catalog = builder.build();
  }

  /** {@code kind} is {@code site} or {@code retired_site}. */
  void addSite(String kind, String site, List<String> subscriptions) {
    Catalog.Builder builder = catalog.toBuilder();
    builder.applyRecord(
        RecordKey.of(Catalog.SYSTEM_PARTITION, kind + "/" + site),
        1,
        Values.fromJava(Map.of("site", site, "subscriptions", subscriptions)));
    catalog = builder.build();
  }

  void registerProcedure(Map<String, ?> definition) throws WriteRefusedException {
    WriteRequest request =
        WriteRequest.createCall("s", 1, "register_procedure", Map.of("definition", definition));
    Caller admin = new Caller("admin", "id", Role.ADMIN, Caller.ANY_SITE);
    Write write = new WriteValidator().validate(catalog, request, admin, Catalog.HEADQUARTERS, 0);
    catalog =
        catalog.withEffects(
            WriteExecutor.createForCommitGroup().execute(catalog, write, _ -> null), 1);
  }

  void addRestore(RestoreRecord restore) {
    Catalog.Builder builder = catalog.toBuilder();
    builder.applyRecord(restore.createKey(), restore.getStartCsn(), restore.encode());
    catalog = builder.build();
  }

  void addVerdict(WriteStatus verdict) {
    environment
        .getMainLoop()
        .execute(
            () -> {
              verdicts.add(verdict);
              waiters.retry(verdict.session());
            });
  }

  @Override
  public void dryRunWrite(
      RequestContext context, WriteRequest request, Responder<DryRun> responder) {
    responder.refuse(new Refusal(ErrorCode.NOT_READY, "the fake service has no executor"));
  }

  @Override
  public void submitWrites(
      RequestContext context,
      List<WriteSubmission> batch,
      long waitMillis,
      Responder<List<WriteResult>> responder) {
    lastContext = context;
    List<WriteResult> results = new ArrayList<>();
    for (WriteSubmission submission : batch) {
      WriteRequest request = submission.request();
      SessionKey session = SessionKey.of(context.caller().principal(), request.session());
      long expected =
          request.link() != null ? request.sequence() : lastSequences.getOrDefault(session, 0L) + 1;
      if (request.sequence() > expected) {
        results.add(Refusal.createSequenceGap(request.sequence(), expected));
      } else if (request.sequence() < expected
          && !(acceptsResends && submissions.contains(submission))) {
        results.add(Refusal.createSequenceReused(request.sequence()));
      } else {
        lastSequences.put(session, expected);
        submissions.add(submission);
        results.add(
            new WriteStatus(
                request.session(), expected, 0, Outcome.MERGED, request.args(), 0, isAlone));
      }
    }
    environment
        .getMainLoop()
        .schedule(waitMillis, () -> responder.respond(results, context.token().advanceCsn(CSN)));
  }

  @Override
  public void getRecord(
      RequestContext context, RecordKey key, ReadView view, Responder<RecordResult> responder) {
    lastContext = context;
    if (readFailure != null) {
      throw readFailure;
    }
    responder.respond(createRecord(key), context.token().advanceCsn(CSN));
  }

  @Override
  public void scanRecords(
      RequestContext context, ScanRequest request, Responder<RecordPage> responder) {
    lastScan = request;
    RecordKey key = RecordKey.of(request.partition(), request.prefix() + "1");
    RecordResult record =
        scanValue == null ? createRecord(key) : new RecordResult(key, scanValue, 7, true, CSN);
    responder.respond(new RecordPage(List.of(record), null, CSN), context.token());
  }

  @Override
  public void listChanges(
      RequestContext context,
      String partition,
      long afterCsn,
      int limit,
      long waitMillis,
      Responder<ChangePage> responder) {
    List<RecordResult> changes =
        List.of(
            createRecord(RecordKey.of(partition, "live")),
            createRecord(RecordKey.of(partition, ABSENT_KEY)));
    responder.respond(new ChangePage(afterCsn, CSN, changes), context.token());
  }

  @Override
  public void getWrite(
      RequestContext context,
      String session,
      long sequence,
      long waitMillis,
      Responder<WriteStatus> responder) {
    lastContext = context;
    verdicts.stream()
        .filter(verdict -> verdict.session().equals(session) && verdict.sequence() == sequence)
        .findFirst()
        .ifPresentOrElse(
            verdict -> responder.respond(verdict, context.token()),
            () -> responder.refuse(Refusal.createWriteNotFound(sequence)));
  }

  @Override
  public boolean hasSessions(String principal) {
    return lastSequences.keySet().stream().anyMatch(key -> key.getPrincipal().equals(principal));
  }

  @Override
  public void getSession(
      RequestContext context, String session, Responder<SessionStatus> responder) {
    long last =
        lastSequences.getOrDefault(SessionKey.of(context.caller().principal(), session), 0L);
    responder.respond(new SessionStatus(last + 1, 0, last, List.of()), context.token());
  }

  @Override
  public void listVerdicts(
      RequestContext context,
      String session,
      long afterSequence,
      int limit,
      long waitMillis,
      Responder<List<WriteStatus>> responder) {
    hasVerdictRequest = true;
    waiters.await(
        session,
        waitMillis,
        () -> {
          List<WriteStatus> page =
              verdicts.stream()
                  .filter(verdict -> verdict.sequence() > afterSequence)
                  .limit(limit)
                  .toList();
          if (!page.isEmpty()) {
            listedVerdictCount = (int) page.getLast().sequence();
            responder.respond(traceIterations(page), SessionToken.fromCsn(page.getLast().csn()));
          }
          return !page.isEmpty();
        },
        () -> responder.respond(List.of(), context.token()));
  }

  private List<WriteStatus> traceIterations(List<WriteStatus> page) {
    return new AbstractList<>() {
      @Override
      public WriteStatus get(int index) {
        return page.get(index);
      }

      @Override
      public int size() {
        return page.size();
      }

      @Override
      public Iterator<WriteStatus> iterator() {
        verdictEncoderThreadName = Thread.currentThread().getName();
        return page.iterator();
      }
    };
  }

  @Override
  public void resolveToken(RequestContext context, Responder<Long> responder) {
    responder.respond(CSN, context.token());
  }

  @Override
  public Registration watchPredictions(
      RequestContext context, String session, Consumer<WriteStatus> listener) {
    predictionListeners.add(listener);
    return () -> predictionListeners.remove(listener);
  }

  @Override
  public String getReplicaSet() {
    return TestFleet.SITE;
  }

  @Override
  public void scanExceptions(
      SessionToken token, ExceptionScan scan, Responder<ExceptionScan> responder) {
    SetRecords set = new SetRecords(TestFleet.SITE);
    List<Effect> records = new ArrayList<>();
    for (ExceptionRecord exception : exceptions) {
      long csn = exception.verdict().csn();
      records.add(new Effect(set.createExceptionKey(csn), csn, exception.encode()));
    }
    for (boolean isComplete = false; !isComplete; ) {
      isComplete = scan.runStep(new FixedStateView(records), _ -> null, Integer.MAX_VALUE);
    }
    responder.respond(scan, token);
  }

  @Override
  public void listSiteChanges(
      RequestContext context,
      List<ChangeWindow> windows,
      Responder<List<List<SiteChange>>> responder) {
    if (siteChanges != null) {
      responder.respond(
          windows.stream()
              .map(window -> siteChanges.getOrDefault(window.key().getKey(), List.of()))
              .toList(),
          context.token());
    }
  }

  @Override
  public <T> void readLog(
      RequestContext context,
      LogRequest request,
      Function<LogPage, T> encoder,
      Responder<T> responder) {
    long csn = request.afterCsn();
    responder.respond(encoder.apply(new LogPage(csn, csn, csn, List.of())), context.token());
  }

  @Override
  public boolean isUnprotected(long csn) {
    protectionReaderThreadNames.add(Thread.currentThread().getName());
    return csn > unprotectedAfterCsn;
  }

  @Override
  public NodeStatus getStatus() {
    return new NodeStatus(isReady, false, CSN, 3, Map.of("peers", List.of(Map.of("lag", 0.5))));
  }

  @Override
  public Catalog getCatalog() {
    return catalog;
  }

  @Override
  public void close() {}

  private static RecordResult createRecord(RecordKey key) {
    byte[] value =
        key.getKey().equals(ABSENT_KEY) ? null : Values.fromJava(Map.of("key", key.getKey()));
    return new RecordResult(key, value, 7, true, CSN);
  }
}
