package io.oxbow.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.BatchReply;
import io.oxbow.api.ChangesReply;
import io.oxbow.api.DevicesReply;
import io.oxbow.api.DryRunReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.ExceptionChangeReply;
import io.oxbow.api.ExceptionGroupsReply;
import io.oxbow.api.ExceptionsReply;
import io.oxbow.api.HistoryReply;
import io.oxbow.api.LogFilter;
import io.oxbow.api.LogReply;
import io.oxbow.api.Protocol;
import io.oxbow.api.RecordReply;
import io.oxbow.api.ScanReply;
import io.oxbow.api.SessionReply;
import io.oxbow.api.StatusReply;
import io.oxbow.api.WatchReply;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.client.core.Json;
import io.oxbow.client.core.NodePool;
import io.oxbow.client.core.Request;
import io.oxbow.client.core.Result;
import io.oxbow.client.http.HttpCall;
import io.oxbow.client.http.HttpCodec;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client of one site's nodes, or of the commit nodes. Thread-safe. Methods block, and throw
 * {@link OxbowException}.
 *
 * <p>All calls of one instance share a session token, so its reads include its earlier writes and
 * reads on whichever node serves them.
 */
public final class OxbowClient {
  /** A node may read all of its exceptions to answer one request. */
  private static final Duration EXCEPTION_SCAN_TIME = Duration.ofSeconds(10);

  /** A member reads its log at low priority, and may wait for its newest record. */
  private static final Duration LOG_SERVICE_TIME = Duration.ofSeconds(1);

  /** A node serves watches at low priority. A hedged page would start the watch again. */
  private static final Duration WATCH_SERVICE_TIME = Duration.ofSeconds(1);

  private static final int PAGE_SIZE = 1000;

  private static final int MAX_REMEMBERED_SESSIONS = 1024;

  private final CoreLock lock = new CoreLock();
  private final BearerTokens tokens;
  private final NodePool pool;
  private final DirectWrites directWrites;
  private final @Nullable String legacyOutboxPrincipal;

  /** The latest opening of each name, oldest first, for look-ups by name and sequence. */
  private final Map<String, Session> sessions = new LinkedHashMap<>();

  public OxbowClient(ClientOptions options) {
    List<URI> nodeUrls = options.getNodeUrls();
    tokens = new BearerTokens(options.getBearerToken());
    pool =
        new NodePool(
            nodeUrls.stream().map(URI::toString).collect(Collectors.toList()),
            new OkHttpTransport(nodeUrls, options.getOrCreateHttpClient(), lock),
            lock,
            tokens,
            options.getFailoverTimeout(),
            options.getRequestTimeout());
    legacyOutboxPrincipal = options.findLegacyOutboxPrincipal();
    directWrites = new DirectWrites(pool, lock);
  }

  /**
   * Opens the write session {@code name}, and resumes the writes left in {@code outboxFile}. It
   * needs no node.
   *
   * @throws IOException if the outbox is in use, damaged or belongs to another session
   */
  public Session openSession(String name, Path outboxFile, SessionListener listener)
      throws IOException {
    synchronized (lock) {
      FileOutbox outbox =
          new FileOutbox(outboxFile, pool.fetchCredential().principal(), legacyOutboxPrincipal);
      try {
        Session session = new Session(name, outbox, pool, lock, tokens, listener);
        sessions.remove(name);
        sessions.put(name, session);
        if (sessions.size() > MAX_REMEMBERED_SESSIONS) {
          sessions.remove(sessions.keySet().iterator().next());
        }
        return session;
      } catch (IOException | RuntimeException e) {
        outbox.close();
        throw e;
      }
    }
  }

  /** Returns the record, or empty if it does not exist. */
  public Optional<RecordReply> getRecord(String partition, String key, View view) {
    if (HttpCall.isDotSegment(key)) {
      return scanPage(partition, key, null, 1, view).records().stream()
          .filter(record -> record.key().equals(key))
          .findFirst();
    }
    return findReply(
        HttpCall.create(
                RecordReply.class, "GET", "/v1/records/%s/%s", checkPartition(partition), key)
            .withParameter("view", formatView(view)));
  }

  /** Returns one page of the keys that start with {@code prefix}, from one consistent view. */
  public ScanReply scanPage(
      String partition, String prefix, @Nullable String afterKey, int limit, View view) {
    return fetchReply(
        HttpCall.create(ScanReply.class, "GET", "/v1/records/%s", checkPartition(partition))
            .withParameter("prefix", prefix.isEmpty() ? null : prefix)
            .withParameter("after", afterKey)
            .withParameter("limit", limit)
            .withUplinkWait()
            .withParameter("view", formatView(view)));
  }

  /** Returns the records in key order, and fetches pages on demand. Pages may differ in CSN. */
  public Stream<RecordReply> scanRecords(String partition, String prefix, View view) {
    return streamPages(after -> scanPage(partition, prefix, after, PAGE_SIZE, view));
  }

  /**
   * Returns one page of the records whose leading fields in {@code index} equal {@code values}, in
   * the index's order and from one consistent view.
   *
   * @param after the previous page's {@code next}, or null for the first page
   */
  public ScanReply lookUpPage(
      String partition,
      String index,
      List<?> values,
      @Nullable String after,
      int limit,
      View view) {
    return lookUpPage(partition, index, IndexRange.ofValues(values), after, limit, view);
  }

  /** The same for a range of the field after the leading ones. */
  public ScanReply lookUpPage(
      String partition,
      String index,
      IndexRange range,
      @Nullable String after,
      int limit,
      View view) {
    return fetchReply(
        range
            .addTo(
                HttpCall.create(
                    ScanReply.class, "GET", "/v1/indexes/%s/%s", checkPartition(partition), index))
            .withParameter("after", after)
            .withParameter("limit", limit)
            .withUplinkWait()
            .withParameter("view", formatView(view)));
  }

  /** Returns all records of {@link #lookUpPage}, and fetches pages on demand. */
  public Stream<RecordReply> lookUpRecords(
      String partition, String index, List<?> values, View view) {
    return lookUpRecords(partition, index, IndexRange.ofValues(values), view);
  }

  /** The same for a range of the field after the leading ones. */
  public Stream<RecordReply> lookUpRecords(
      String partition, String index, IndexRange range, View view) {
    return streamPages(after -> lookUpPage(partition, index, range, after, PAGE_SIZE, view));
  }

  private static Stream<RecordReply> streamPages(Function<@Nullable String, ScanReply> fetchPage) {
    return Pages.streamPages(fetchPage, ScanReply::next).flatMap(page -> page.records().stream());
  }

  /** Returns the reads across partitions, which share this client's nodes and session token. */
  public FleetReader getFleetReader() {
    return new FleetReader(pool, lock);
  }

  private static String checkPartition(String partition) {
    if (partition.equals(Protocol.ALL_PARTITIONS)) {
      throw new IllegalArgumentException("partition is *; use getFleetReader() to read all");
    }
    return partition;
  }

  /**
   * Returns a watch on the keys that start with {@code prefix}. It sends no request yet.
   *
   * @param view tentative or committed
   */
  public RecordWatch watchRecords(String partition, String prefix, View view) {
    return new RecordWatch(
        (cursor, wait) ->
            fetchReply(
                HttpCall.create(WatchReply.class, "GET", "/v1/watch/%s", partition)
                    .withParameter("prefix", prefix.isEmpty() ? null : prefix)
                    .withParameter("view", formatView(view))
                    .withParameter("after", cursor)
                    .withParameter("wait_ms", wait.toMillis())
                    .withServiceTime(wait.plus(WATCH_SERVICE_TIME))));
  }

  /** Returns the next committed changes, and waits up to {@code wait} for the first. */
  public ChangesReply getChanges(String partition, long afterCsn, Duration wait) {
    return fetchReply(
        HttpCall.create(ChangesReply.class, "GET", "/v1/changes")
            .withParameter("partition", partition)
            .withParameter("after", afterCsn)
            .withWait(wait));
  }

  /**
   * Returns up to {@code limit} writes from a commit node's log, and waits up to {@code wait} for
   * the first.
   *
   * @param afterCsn the previous page's {@code next}, or 0 for the oldest retained write
   */
  public LogReply getLog(long afterCsn, LogFilter filter, int limit, Duration wait) {
    return requestLogPage(afterCsn, Long.MAX_VALUE, filter, limit, wait, /* triesAllNodes= */ false)
        .awaitReply();
  }

  /**
   * Returns a reader of consecutive pages of up to {@code pageSize} writes. It reads ahead, and so
   * catches up several times faster than calls of {@link #getLog} do.
   *
   * @param afterCsn the {@code next} of the last page that was handled, or 0 for the oldest write
   */
  public LogReader openLog(long afterCsn, LogFilter filter, int pageSize) {
    return new LogReader(
        (fromCsn, throughCsn, wait, triesAllNodes) ->
            requestLogPage(fromCsn, throughCsn, filter, pageSize, wait, triesAllNodes),
        afterCsn);
  }

  /**
   * Returns up to {@code limit} writes that changed a record, newest first, from a commit node's
   * log.
   *
   * @param beforeCsn the previous page's {@code next}, or null for the newest write
   */
  public HistoryReply getHistory(
      String partition, String key, @Nullable Long beforeCsn, int limit) {
    return fetchHistory(partition, key, beforeCsn, limit, /* args= */ null);
  }

  /**
   * Like {@link #getHistory}, but omits the other records from the arguments of an import or a
   * revert. A connected site node answers too, if the token is also valid at headquarters.
   */
  public HistoryReply getRecordHistory(
      String partition, String key, @Nullable Long beforeCsn, int limit) {
    return fetchHistory(partition, key, beforeCsn, limit, "record");
  }

  private HistoryReply fetchHistory(
      String partition, String key, @Nullable Long beforeCsn, int limit, @Nullable String args) {
    return fetchReply(
        HttpCall.create(HistoryReply.class, "GET", "/v1/history/%s/%s", partition, key)
            .withParameter("before", beforeCsn)
            .withParameter("limit", limit)
            .withParameter("args", args)
            .withServiceTime(LOG_SERVICE_TIME));
  }

  /** Sends {@code call} in a session of its own, without an outbox. */
  public WriteReply sendWrite(ProcedureCall call, Duration verdictWait) {
    JsonNode body = ApiJson.MAPPER.valueToTree(call.toBody(UUID.randomUUID().toString(), 1, 0));
    return directWrites.sendWrite(body, /* isNewId= */ true, verdictWait);
  }

  /**
   * Sends a write whose sequence the caller manages, without an outbox. A refusal covers the
   * attempts of this call, and not those of an earlier call with the same id.
   */
  public WriteReply sendWrite(WriteBody body, Duration verdictWait) {
    JsonNode json = ApiJson.MAPPER.valueToTree(body);
    return sendWrite(json, verdictWait);
  }

  /** Sends any body of {@code POST /v1/writes}, such as an admin's inline write. */
  public WriteReply sendWrite(JsonNode body, Duration verdictWait) {
    return directWrites.sendWrite(body, /* isNewId= */ !body.has("session"), verdictWait);
  }

  /** Returns what {@code call} would do on the node's view, and writes nothing. */
  public DryRunReply dryRunWrite(ProcedureCall call) {
    JsonNode body = ApiJson.MAPPER.valueToTree(call.toBody(UUID.randomUUID().toString(), 1, 0));
    return dryRunWrite(body);
  }

  /** The same for any body of {@code POST /v1/writes}. */
  public DryRunReply dryRunWrite(JsonNode body) {
    return fetchReply(
        HttpCall.create(DryRunReply.class, "POST", "/v1/writes/dry-run")
            .withBody(Json.encodeValue(body))
            .withoutEffect());
  }

  /** Sends up to 1,000 writes whose sequences the caller manages, without an outbox. */
  public BatchReply sendBatch(List<WriteBody> bodies, Duration verdictWait) {
    return directWrites.sendBatch(bodies, verdictWait);
  }

  /**
   * Returns a write's prediction or verdict, or empty if the node does not hold the write.
   *
   * @param session a server-side session, or a name that this client passed to {@link #openSession}
   */
  public Optional<WriteReply> getWrite(String session, long sequence, Duration verdictWait) {
    Request.GetWrite lookup = new Request.GetWrite(resolveSession(session, sequence), sequence);
    return findReply(HttpCodec.encodeRequest(lookup).withWait(verdictWait));
  }

  /** For a name that this client passed to {@link #openSession}, describes its newest session. */
  public SessionReply getSessionState(String session) {
    return fetchReply(new Request.GetSession(resolveSession(session, Long.MAX_VALUE)));
  }

  /** Returns a page of the open exceptions of the node's replica set. */
  public ExceptionsReply getExceptions(long afterCsn) {
    return fetchReply(
        HttpCall.create(ExceptionsReply.class, "GET", "/v1/exceptions")
            .withParameter("after", afterCsn));
  }

  public ExceptionsReply getExceptions(
      ExceptionFilter filter, ExceptionFilter.State state, long afterCsn, int limit) {
    return fetchExceptionPage(
        HttpCall.create(ExceptionsReply.class, "GET", "/v1/exceptions"),
        filter,
        state,
        afterCsn,
        limit);
  }

  /** Returns the counts of the matches, and a page of their groups by root cause. */
  public ExceptionGroupsReply getExceptionGroups(
      ExceptionFilter filter, ExceptionFilter.State state, long afterCsn, int limit) {
    return fetchExceptionPage(
        HttpCall.create(ExceptionGroupsReply.class, "GET", "/v1/exceptions/groups"),
        filter,
        state,
        afterCsn,
        limit);
  }

  /**
   * Resolves up to 50,000 open exceptions.
   *
   * @param csns empty for all that match {@code filter}, which then needs a last CSN
   */
  public ExceptionChangeReply resolveExceptions(
      ExceptionFilter filter, List<Long> csns, String note, Duration verdictWait) {
    Map<String, ?> body =
        csns.isEmpty() ? Map.of("note", note) : Map.of("note", note, "csns", csns);
    return changeExceptions("resolve", filter, body, verdictWait);
  }

  /** Undoes {@link #resolveExceptions}. An exception that a retry resolved stays so. */
  public ExceptionChangeReply reopenExceptions(
      ExceptionFilter filter, List<Long> csns, Duration verdictWait) {
    return changeExceptions(
        "reopen", filter, csns.isEmpty() ? Map.of() : Map.of("csns", csns), verdictWait);
  }

  /** Sends a rejected write again as the caller's. If it succeeds, its exception is resolved. */
  public WriteReply retryException(long csn, String note, Duration verdictWait) {
    return fetchReply(
        HttpCall.create(WriteReply.class, "POST", "/v1/exceptions/%s/retry", csn)
            .withBody(Json.encodeValue(Map.of("note", note)))
            .withWait(verdictWait)
            .withoutRetries());
  }

  /** Resolves one exception without a note. The call is not repeated after a lost reply. */
  public WriteReply clearException(long csn, Duration verdictWait) {
    return fetchReply(
        HttpCall.create(WriteReply.class, "DELETE", "/v1/exceptions/%s", csn)
            .withWait(verdictWait)
            .withoutRetries());
  }

  /** Returns the site's blocks, and the tokens that one node has seen. Needs a supervisor. */
  public DevicesReply getDevices() {
    return fetchReply(HttpCall.create(DevicesReply.class, "GET", "/v1/devices"));
  }

  public StatusReply getStatus() {
    return fetchReply(HttpCall.create(StatusReply.class, "GET", "/v1/status"));
  }

  /** Runs an operator's command on one commit node. It is never sent twice. */
  public JsonNode runAdminCommand(String command, Map<String, ?> arguments) {
    return runAdminCommand(command, arguments, Duration.ZERO);
  }

  /**
   * Waits {@code executionTimeout} longer for the answer. A node that refuses the command or is
   * down is tried only for the request timeout.
   */
  public JsonNode runAdminCommand(
      String command, Map<String, ?> arguments, Duration executionTimeout) {
    return fetchReply(
        HttpCall.create(JsonNode.class, "POST", "/v1/admin/%s", command)
            .withBody(Json.encodeValue(arguments))
            .withServiceTime(executionTimeout)
            .withoutRetries());
  }

  /**
   * Forgets what this client has read. It is the way out of a lasting {@code session_ahead}, after
   * the only disk that held another client's tentative write was lost.
   */
  public void dropReadGuarantees() {
    fetchReply(new Request.DropReadGuarantees());
  }

  private <T> T fetchExceptionPage(
      HttpCall<T> call,
      ExceptionFilter filter,
      ExceptionFilter.State state,
      long afterCsn,
      int limit) {
    return fetchReply(
        filter
            .addTo(call)
            .withParameter("state", state.toParameter())
            .withParameter("after", afterCsn)
            .withParameter("limit", limit)
            .withServiceTime(EXCEPTION_SCAN_TIME));
  }

  private ExceptionChangeReply changeExceptions(
      String action, ExceptionFilter filter, Map<String, ?> body, Duration verdictWait) {
    Map<String, Object> identifiedBody = new LinkedHashMap<>(body);
    identifiedBody.put("request_id", UUID.randomUUID().toString().replace("-", ""));
    HttpCall<ExceptionChangeReply> call =
        filter
            .addTo(HttpCall.create(ExceptionChangeReply.class, "POST", "/v1/exceptions/%s", action))
            .withBody(Json.encodeValue(identifiedBody))
            .withServiceTime(EXCEPTION_SCAN_TIME)
            .withWait(verdictWait);
    // Only a digest makes every node select the same entries, and so send the same writes.
    Result<ExceptionChangeReply> result =
        new PendingReply<>(pool, lock, filter.hasDigest() ? call : call.withoutRetries())
            .awaitSuccess();
    ExceptionChangeReply reply = Objects.requireNonNull(result.value());
    if (reply.count() == 0 && !result.unanswered().isEmpty()) {
      throw new UnavailableException(
          "one attempt got no answer and may have changed the exceptions; another found none to "
              + action);
    }
    return reply;
  }

  private static String formatView(View view) {
    return view.name().toLowerCase(Locale.ROOT);
  }

  private String resolveSession(String name, long sequence) {
    synchronized (lock) {
      Session session = sessions.get(name);
      return session == null ? name : session.resolveSession(sequence);
    }
  }

  private <T> T fetchReply(Request<T> request) {
    return new PendingReply<>(pool, lock, request).awaitReply();
  }

  private PendingReply<LogReply> requestLogPage(
      long afterCsn,
      long throughCsn,
      LogFilter filter,
      int limit,
      Duration wait,
      boolean triesAllNodes) {
    return new PendingReply<>(
        pool,
        lock,
        HttpCall.create(LogReply.class, "GET", "/v1/log")
            .withParameter("after", afterCsn)
            .withParameter("through", throughCsn == Long.MAX_VALUE ? null : throughCsn)
            .withParameter("limit", limit)
            .withParameter("partition", filter.partition())
            .withParameter("site", filter.site())
            .withParameter("principal", filter.principal())
            .withServiceTime(LOG_SERVICE_TIME)
            .withNodeState(triesAllNodes)
            .withWait(wait));
  }

  private <T> Optional<T> findReply(Request<T> request) {
    try {
      return Optional.of(fetchReply(request));
    } catch (RefusedException e) {
      if (e.hasCode(ErrorCode.NOT_FOUND)) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
