package io.oxbow.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.BatchReply;
import io.oxbow.api.ChangesReply;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.ExceptionsReply;
import io.oxbow.api.RecordReply;
import io.oxbow.api.ScanReply;
import io.oxbow.api.SessionReply;
import io.oxbow.api.StatusReply;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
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
  private static final int PAGE_SIZE = 1000;

  private final NodePool pool;

  public OxbowClient(ClientOptions options) {
    pool = new NodePool(options);
  }

  /**
   * Opens the write session {@code name}, and resumes the writes left in {@code outboxFile}. A new
   * outbox needs a node, which tells where the session's sequence stands.
   *
   * @throws IOException if the outbox is in use, damaged or belongs to another session
   */
  public Session openSession(String name, Path outboxFile, SessionListener listener)
      throws IOException {
    Outbox outbox = Outbox.open(outboxFile, name, () -> getSessionState(name).nextSequence());
    return Session.start(name, outbox, this, pool, listener);
  }

  /** Returns the record, or empty if it does not exist. */
  public Optional<RecordReply> getRecord(String partition, String key, View view) {
    return findReply(
        Request.create("GET", "/v1/records/%s/%s", partition, key).withView(view),
        RecordReply.class);
  }

  /** Returns one page of the keys that start with {@code prefix}, from one consistent view. */
  public ScanReply scanPage(
      String partition, String prefix, @Nullable String afterKey, int limit, View view) {
    return pool.fetchReply(
        Request.create("GET", "/v1/records/%s", partition)
            .withParameter("prefix", prefix.isEmpty() ? null : prefix)
            .withParameter("after", afterKey)
            .withParameter("limit", limit)
            .withView(view),
        ScanReply.class);
  }

  /** Returns the records in key order, and fetches pages on demand. Pages may differ in CSN. */
  public Stream<RecordReply> scanRecords(String partition, String prefix, View view) {
    return Stream.iterate(
            Optional.of(scanPage(partition, prefix, null, PAGE_SIZE, view)),
            Optional::isPresent,
            page ->
                page.map(ScanReply::next)
                    .map(next -> scanPage(partition, prefix, next, PAGE_SIZE, view)))
        .flatMap(page -> page.orElseThrow().records().stream());
  }

  /** Returns the next committed changes, and waits up to {@code wait} for the first. */
  public ChangesReply getChanges(String partition, long afterCsn, Duration wait) {
    return pool.fetchReply(
        Request.create("GET", "/v1/changes")
            .withParameter("partition", partition)
            .withParameter("after", afterCsn)
            .withWait(wait),
        ChangesReply.class);
  }

  /** Sends {@code call} in a session of its own, without an outbox. */
  public WriteReply sendWrite(ProcedureCall call, Duration verdictWait) {
    return sendWrite(call.toBody(UUID.randomUUID().toString(), 1, 0), verdictWait);
  }

  /** Sends a write whose sequence the caller manages, without an outbox. */
  public WriteReply sendWrite(WriteBody body, Duration verdictWait) {
    return sendBody(body, body.session() != null, verdictWait);
  }

  /** Sends any body of {@code POST /v1/writes}, such as an admin's inline write. */
  public WriteReply sendWrite(JsonNode body, Duration verdictWait) {
    return sendBody(body, body.has("session"), verdictWait);
  }

  /** Sends up to 1,000 writes whose sequences the caller manages, without an outbox. */
  public BatchReply sendBatch(List<WriteBody> bodies, Duration verdictWait) {
    Request request = createBatchRequest(bodies).withWait(verdictWait);
    boolean idempotent = bodies.stream().allMatch(body -> body.session() != null);
    return pool.fetchReply(idempotent ? request : request.withoutRetries(), BatchReply.class);
  }

  /** Returns a write's prediction or verdict, or empty if the node does not hold the write. */
  public Optional<WriteReply> getWrite(String session, long sequence, Duration verdictWait) {
    return findReply(
        Request.create("GET", "/v1/writes/%s/%s", session, sequence).withWait(verdictWait),
        WriteReply.class);
  }

  public SessionReply getSessionState(String session) {
    return pool.fetchReply(Request.create("GET", "/v1/sessions/%s", session), SessionReply.class);
  }

  /** Returns a page of the writes whose verdict differs from their prediction. For supervisors. */
  public ExceptionsReply getExceptions(long afterCsn) {
    return pool.fetchReply(
        Request.create("GET", "/v1/exceptions").withParameter("after", afterCsn),
        ExceptionsReply.class);
  }

  public WriteReply clearException(long csn, Duration verdictWait) {
    return pool.fetchReply(
        Request.create("DELETE", "/v1/exceptions/%s", csn).withWait(verdictWait), WriteReply.class);
  }

  public StatusReply getStatus() {
    return pool.fetchReply(Request.create("GET", "/v1/status"), StatusReply.class);
  }

  /** Runs an operator's command on one commit node. It is never sent twice. */
  public JsonNode runAdminCommand(String command, Map<String, ?> arguments) {
    return pool.fetchReply(
        Request.create("POST", "/v1/admin/%s", command).withBody(arguments).withoutRetries(),
        JsonNode.class);
  }

  /**
   * Forgets what this client has read. It is the way out of a lasting {@code session_ahead}, after
   * the only disk that held another client's tentative write was lost.
   */
  public void dropReadGuarantees() {
    pool.getSessionTokens().startGeneration();
    pool.fetchReply(
        Request.create("GET", "/v1/status").withParameter("drop_read_guarantees", true),
        StatusReply.class);
    pool.getSessionTokens().startGeneration();
  }

  static Request createBatchRequest(List<WriteBody> bodies) {
    return Request.create("POST", "/v1/writes/batch")
        .withBody(Map.of("writes", bodies))
        .withServiceTime(Duration.ofMillis(bodies.size() / 10));
  }

  private WriteReply sendBody(Object body, boolean idempotent, Duration verdictWait) {
    Request request = Request.create("POST", "/v1/writes").withBody(body).withWait(verdictWait);
    return pool.fetchReply(idempotent ? request : request.withoutRetries(), WriteReply.class);
  }

  private <T> Optional<T> findReply(Request request, Class<T> replyType) {
    try {
      return Optional.of(pool.fetchReply(request, replyType));
    } catch (RefusedException e) {
      if (e.hasCode(ErrorCode.NOT_FOUND)) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
