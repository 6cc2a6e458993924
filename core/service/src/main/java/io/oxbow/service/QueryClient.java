package io.oxbow.service;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** The reads of the commit group, as a site sees them through {@link QueryServer}. */
public final class QueryClient implements ReadService, FleetReadService {
  /** A member may have to flush its state before it can pin a view or list many changes. */
  private static final long FLUSH_WAIT_MILLIS = 5_000;

  /** Carries one query to the commit group. */
  public interface Transport {
    /**
     * Sends {@code payload}, which the member may take {@code waitMillis} to answer, and calls
     * exactly one of the two callbacks.
     */
    void sendQuery(
        byte[] payload, long waitMillis, Consumer<byte[]> onReply, Consumer<Refusal> onFailure);
  }

  private final Transport transport;

  public QueryClient(Transport transport) {
    this.transport = transport;
  }

  /** Returns whether {@code reply} says that its member cannot serve, so that another may. */
  public static boolean isMemberUnavailable(byte[] reply) {
    ByteReader input = new ByteReader(reply);
    if (QueryCodec.readFlag(input)) {
      return false;
    }
    ErrorCode code = QueryCodec.readRefusal(input).code();
    return code == ErrorCode.NOT_READY || code == ErrorCode.COMMIT_UNREACHABLE;
  }

  @Override
  public void getRecord(
      RequestContext context, RecordKey key, ReadView view, Responder<RecordResult> responder) {
    ByteWriter query = startQuery(QueryCodec.GET_RECORD, context);
    query.writeBytes(key.getEncoded());
    QueryCodec.writeView(query, view);
    sendQuery(
        query,
        0,
        input -> QueryCodec.readRestriction(input, QueryCodec.readRecord(input)),
        responder);
  }

  @Override
  public void scanRecords(
      RequestContext context, ScanRequest request, Responder<RecordPage> responder) {
    boolean hasRange = request.from() != null || request.to() != null;
    ByteWriter query =
        startQuery(hasRange ? QueryCodec.SCAN_INDEX_RANGE : QueryCodec.SCAN_RECORDS, context);
    QueryCodec.writeScan(query, request, hasRange);
    sendQuery(query, 0, QueryCodec::readPage, responder);
  }

  @Override
  public void listPartitions(RequestContext context, Responder<List<String>> responder) {
    sendQuery(
        startQuery(QueryCodec.LIST_PARTITIONS, context),
        0,
        input -> QueryCodec.readList(input, ByteReader::readString),
        responder);
  }

  @Override
  public void readRecords(
      RequestContext context, FleetScanRequest request, Responder<RecordPage> responder) {
    ByteWriter query = startQuery(QueryCodec.READ_FLEET_RECORDS, context);
    QueryCodec.writeScan(query, request.scan(), /* withRange= */ true);
    QueryCodec.writeFlag(query, request.isExactKey());
    sendQuery(
        query,
        request.scan().after() == null ? FLUSH_WAIT_MILLIS : 0,
        input -> {
          RecordPage page = QueryCodec.readPage(input);
          List<RecordResult> records = new ArrayList<>(page.records());
          records.replaceAll(record -> QueryCodec.readRestriction(input, record));
          return new RecordPage(records, page.next(), page.csn());
        },
        responder);
  }

  @Override
  public void listChanges(
      RequestContext context, FleetChangeRequest request, Responder<FleetChangePage> responder) {
    ByteWriter query = startQuery(QueryCodec.LIST_FLEET_CHANGES, context);
    query.writeVarint(request.afterCsn());
    QueryCodec.writeOptional(query, request.part(), ByteWriter::writeString);
    query.writeVarint(request.limit());
    query.writeVarint(request.waitMillis());
    sendQuery(
        query, request.waitMillis() + FLUSH_WAIT_MILLIS, QueryCodec::readFleetChanges, responder);
  }

  @Override
  public void getWrite(
      RequestContext context,
      String session,
      long sequence,
      long waitMillis,
      Responder<WriteStatus> responder) {
    ByteWriter query = startQuery(QueryCodec.GET_WRITE, context);
    query.writeString(session);
    query.writeVarint(sequence);
    query.writeVarint(waitMillis);
    sendQuery(query, waitMillis, QueryCodec::readStatus, responder);
  }

  @Override
  public void getSession(
      RequestContext context, String session, Responder<SessionStatus> responder) {
    ByteWriter query = startQuery(QueryCodec.GET_SESSION, context);
    query.writeString(session);
    sendQuery(query, 0, QueryCodec::readSession, responder);
  }

  @Override
  public void listVerdicts(
      RequestContext context,
      String session,
      long afterSequence,
      int limit,
      long waitMillis,
      Responder<List<WriteStatus>> responder) {
    ByteWriter query = startQuery(QueryCodec.LIST_VERDICTS, context);
    query.writeString(session);
    query.writeVarint(afterSequence);
    query.writeVarint(limit);
    query.writeVarint(waitMillis);
    sendQuery(query, waitMillis, QueryCodec::readStatuses, responder);
  }

  @Override
  public void resolveToken(RequestContext context, Responder<Long> responder) {
    sendQuery(startQuery(QueryCodec.RESOLVE_TOKEN, context), 0, ByteReader::readVarint, responder);
  }

  /** Implements {@link NodeService#listSiteChanges}. */
  public void listSiteChanges(
      RequestContext context,
      List<ChangeWindow> windows,
      Responder<List<List<SiteChange>>> responder) {
    ByteWriter query = startQuery(QueryCodec.LIST_SITE_CHANGES, context);
    QueryCodec.writeWindows(query, windows);
    sendQuery(query, 0, QueryCodec::readSiteChanges, responder);
  }

  /** Implements {@link NodeService#readRecordHistory}. */
  public void readRecordHistory(
      RequestContext context, HistoryRequest request, Responder<RecordHistory> responder) {
    ByteWriter query = startQuery(QueryCodec.READ_RECORD_HISTORY, context);
    query.writeBytes(request.key().getEncoded());
    query.writeVarint(request.beforeCsn());
    query.writeVarint(request.limit());
    sendQuery(query, FLUSH_WAIT_MILLIS, QueryCodec::readHistory, responder);
  }

  /**
   * Lets a peer of this site accept {@code writes}. Only {@code session_ahead} for them all proves
   * that it has not.
   */
  public void submitWrites(WriteBatch writes, Responder<List<WriteResult>> responder) {
    ByteWriter query = startQuery(QueryCodec.SUBMIT_WRITES, writes.context());
    writes.writeTo(query);
    sendQuery(query, writes.waitMillis(), WriteBatch::readResults, responder);
  }

  private static ByteWriter startQuery(int kind, RequestContext context) {
    ByteWriter query = new ByteWriter(256);
    query.writeByte(QueryCodec.FORMAT_VERSION);
    query.writeByte(kind);
    query.writeString(context.caller().principal());
    // The site's own rights decide the other queries, so they need not carry the token's bytes.
    boolean needsBearerToken =
        kind == QueryCodec.GET_WRITE
            || kind == QueryCodec.GET_SESSION
            || kind == QueryCodec.LIST_VERDICTS
            || kind == QueryCodec.READ_RECORD_HISTORY
            || kind == QueryCodec.SUBMIT_WRITES;
    query.writeString(needsBearerToken ? context.caller().bearerToken() : "");
    query.writeString(context.token().encode());
    return query;
  }

  private <T> void sendQuery(
      ByteWriter query, long waitMillis, Function<ByteReader, T> reader, Responder<T> responder) {
    transport.sendQuery(
        query.toByteArray(),
        waitMillis,
        reply -> {
          ByteReader input = new ByteReader(reply);
          if (QueryCodec.readFlag(input)) {
            SessionToken token = SessionToken.decode(input.readString());
            responder.respond(reader.apply(input), token);
          } else {
            responder.refuse(QueryCodec.readRefusal(input));
          }
        },
        responder::refuse);
  }
}
