package io.oxbow.service;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers the queries of {@link QueryClient} from a node's own service, on its main loop. */
public final class QueryServer {
  private static final int MAX_LIMIT = 10_000;
  private static final int MAX_WAIT_MILLIS = 60_000;
  private static final int MAX_QUEUED_BYTES = 16 << 20;
  private static final int SMALL_REPLY_BYTES = 4 << 10;

  private final NodeService service;
  private final CallerVerifier callerVerifier;
  private final Predicate<SessionToken> admitsToken;
  private final @Nullable BiConsumer<WriteBatch, Responder<List<WriteResult>>> writeAcceptor;

  public QueryServer(NodeService service, CallerVerifier callerVerifier) {
    this(service, callerVerifier, _ -> true, null);
  }

  /**
   * A query whose token fails {@code admitsToken} is refused with {@code session_ahead}.
   *
   * @param writeAcceptor null unless every sender is trusted to name any caller
   */
  public QueryServer(
      NodeService service,
      CallerVerifier callerVerifier,
      Predicate<SessionToken> admitsToken,
      @Nullable BiConsumer<WriteBatch, Responder<List<WriteResult>>> writeAcceptor) {
    this.writeAcceptor = writeAcceptor;
    this.admitsToken = admitsToken;
    this.callerVerifier = callerVerifier;
    this.service = service;
  }

  /**
   * Answers {@code payload}, which a node of {@code site} sent, by calling {@code onReply} once. It
   * throws {@code MalformedDataException} instead if the payload is not a query.
   */
  public void answerQuery(String site, byte[] payload, Consumer<byte[]> onReply) {
    ByteReader input = new ByteReader(payload);
    input.expectVersion(QueryCodec.FORMAT_VERSION, "query");
    int kind = input.readByte();
    Caller caller =
        new Caller(input.readString(), "", Role.READER, List.of(site), input.readString());
    RequestContext context = new RequestContext(caller, SessionToken.decode(input.readString()));
    if (ForkCheck.findFork(service.getCatalog().getRestores(), context.token()) != null) {
      // An answer would advance the token past the fork point, which the site does not know yet.
      createResponder(onReply, (_, _) -> {})
          .refuse(
              new Refusal(
                  ErrorCode.COMMIT_UNREACHABLE,
                  "the site has not followed the commit group's restore yet"));
      return;
    }
    if (!admitsToken.test(context.token())) {
      onReply.accept(encodeRefusal(Refusal.createSessionAhead()));
      return;
    }
    if (kind == QueryCodec.SUBMIT_WRITES && writeAcceptor != null) {
      writeAcceptor.accept(
          WriteBatch.readFrom(input, context), createResponder(onReply, WriteBatch::writeResults));
      return;
    }
    // A site node, which has a writeAcceptor, would forward these with its own site's rights.
    if (writeAcceptor == null && answerFleetQuery(kind, input, context, onReply)) {
      return;
    }
    switch (kind) {
      case QueryCodec.GET_RECORD -> {
        RecordKey key = RecordKey.wrap(input.readBytes());
        Responder<RecordResult> responder =
            createResponder(
                onReply,
                (output, record) -> {
                  QueryCodec.writeRecord(output, record);
                  QueryCodec.writeRestriction(output, record.withRestriction(service.getCatalog()));
                });
        if (checkReadRight(site, key.getPartition(), responder)) {
          service.getRecord(context, key, QueryCodec.readView(input), responder);
        }
      }
      case QueryCodec.SCAN_RECORDS, QueryCodec.SCAN_INDEX_RANGE -> {
        ScanRequest request = QueryCodec.readScan(input, kind == QueryCodec.SCAN_INDEX_RANGE);
        Responder<RecordPage> responder = createResponder(onReply, QueryCodec::writePage);
        if (checkReadRight(site, request.partition(), responder)) {
          service.scanRecords(context, request, responder);
        }
      }
      case QueryCodec.GET_WRITE -> {
        String session = readSession(input, caller);
        long sequence = SessionToken.readCounter(input);
        int waitMillis = Math.clamp(input.readVarint(), 0, MAX_WAIT_MILLIS);
        Responder<WriteStatus> responder = createResponder(onReply, QueryCodec::writeStatus);
        runVerified(
            context,
            responder,
            verified -> service.getWrite(verified, session, sequence, waitMillis, responder));
      }
      case QueryCodec.GET_SESSION -> {
        String session = readSession(input, caller);
        Responder<SessionStatus> responder = createResponder(onReply, QueryCodec::writeSession);
        runVerified(
            context, responder, verified -> service.getSession(verified, session, responder));
      }
      case QueryCodec.LIST_VERDICTS -> {
        String session = readSession(input, caller);
        long afterSequence = SessionToken.readCounter(input);
        int limit = Math.clamp(input.readVarint(), 1, MAX_LIMIT);
        int waitMillis = Math.clamp(input.readVarint(), 0, MAX_WAIT_MILLIS);
        Responder<List<WriteStatus>> responder =
            createResponder(onReply, QueryCodec::writeStatuses);
        runVerified(
            context,
            responder,
            verified ->
                service.listVerdicts(
                    verified, session, afterSequence, limit, waitMillis, responder));
      }
      case QueryCodec.LIST_SITE_CHANGES -> {
        List<ChangeWindow> windows =
            QueryCodec.readWindows(input).stream()
                .limit(ChangeWindow.MAX_COUNT)
                .map(window -> restrictWindow(site, window))
                .toList();
        service.listSiteChanges(
            context, windows, createResponder(onReply, QueryCodec::writeSiteChanges));
      }
      case QueryCodec.READ_RECORD_HISTORY -> {
        HistoryRequest request =
            new HistoryRequest(
                RecordKey.wrap(input.readBytes()),
                Math.max(1, input.readVarint()),
                Math.clamp(input.readVarint(), 1, MAX_LIMIT));
        answerHistory(site, context, request, createResponder(onReply, QueryCodec::writeHistory));
      }
      case QueryCodec.RESOLVE_TOKEN ->
          service.resolveToken(context, createResponder(onReply, ByteWriter::writeVarint));
      default ->
          createResponder(onReply, (_, _) -> {})
              .refuse(new Refusal(ErrorCode.INVALID, "unknown query kind " + kind));
    }
  }

  /** A site's own rights do not include the write log, so the forwarded token must. */
  private void answerHistory(
      String site,
      RequestContext context,
      HistoryRequest request,
      Responder<RecordHistory> responder) {
    RecordKey key = request.key();
    if (key.isInternal()) {
      responder.refuse(Refusal.createReadForbidden(site, key.getPartition()));
    } else if (checkReadRight(site, key.getPartition(), responder)) {
      runVerified(
          context,
          responder,
          verified -> {
            Refusal refusal = RecordHistory.checkCaller(verified.caller());
            if (refusal == null) {
              service.readRecordHistory(verified, request, responder);
            } else {
              responder.refuse(refusal);
            }
          });
    }
  }

  /** Returns false if {@code kind} is not a read across partitions. */
  private boolean answerFleetQuery(
      int kind, ByteReader input, RequestContext context, Consumer<byte[]> onReply) {
    switch (kind) {
      case QueryCodec.LIST_PARTITIONS ->
          service
              .getFleetReads()
              .listPartitions(
                  context,
                  createResponder(
                      onReply,
                      (output, names) ->
                          QueryCodec.writeList(output, names, ByteWriter::writeString)));
      case QueryCodec.READ_FLEET_RECORDS -> {
        FleetScanRequest request =
            new FleetScanRequest(
                QueryCodec.readScan(input, /* withRange= */ true), QueryCodec.readFlag(input));
        service
            .getFleetReads()
            .readRecords(
                context,
                request,
                createResponder(
                    onReply,
                    (output, page) -> {
                      QueryCodec.writePage(output, page);
                      if (request.isExactKey()) {
                        page.withRestrictions(service.getCatalog())
                            .records()
                            .forEach(record -> QueryCodec.writeRestriction(output, record));
                      }
                    }));
      }
      case QueryCodec.LIST_FLEET_CHANGES -> {
        FleetChangeRequest request =
            new FleetChangeRequest(
                SessionToken.readCounter(input),
                QueryCodec.readOptional(input, ByteReader::readString),
                Math.clamp(input.readVarint(), 1, MAX_LIMIT),
                Math.clamp(input.readVarint(), 0, MAX_WAIT_MILLIS));
        service
            .getFleetReads()
            .listChanges(context, request, createResponder(onReply, QueryCodec::writeFleetChanges));
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Returns {@code reply}, or a refusal if it is large and its link has too much unsent. */
  public static byte[] limitReply(byte[] reply, long queuedBytes) {
    if (reply.length <= SMALL_REPLY_BYTES || queuedBytes < MAX_QUEUED_BYTES) {
      return reply;
    }
    String message =
        queuedBytes + " bytes of replies await the site's link; the limit is " + MAX_QUEUED_BYTES;
    return encodeRefusal(new Refusal(ErrorCode.OVERLOADED, message));
  }

  /** Runs {@code query} as the caller that the forwarded token proves, or refuses it. */
  private void runVerified(
      RequestContext claimed, Responder<?> responder, Consumer<RequestContext> query) {
    callerVerifier.verifyCaller(
        claimed.caller(),
        caller -> query.accept(new RequestContext(caller, claimed.token())),
        responder::refuse);
  }

  private static String readSession(ByteReader input, Caller caller) {
    return SessionKey.of(caller.principal(), input.readString()).getSession();
  }

  /** Returns {@code window}, or an empty one if {@code site} may not read its partition. */
  private ChangeWindow restrictWindow(String site, ChangeWindow window) {
    RecordKey key = window.key();
    return !key.isInternal()
            && CommittedReads.canRead(service.getCatalog(), site, key.getPartition())
        ? window
        : new ChangeWindow(key, window.beforeCsn(), window.beforeCsn());
  }

  private boolean checkReadRight(String site, String partition, Responder<?> responder) {
    boolean allowed = CommittedReads.canRead(service.getCatalog(), site, partition);
    if (!allowed) {
      responder.refuse(Refusal.createReadForbidden(site, partition));
    }
    return allowed;
  }

  private static <T> Responder<T> createResponder(
      Consumer<byte[]> onReply, BiConsumer<ByteWriter, T> writer) {
    return new Responder<>() {
      @Override
      public void respond(T value, SessionToken token) {
        ByteWriter output = new ByteWriter(256);
        QueryCodec.writeFlag(output, true);
        output.writeString(token.encode());
        writer.accept(output, value);
        onReply.accept(output.toByteArray());
      }

      @Override
      public void refuse(Refusal refusal) {
        onReply.accept(encodeRefusal(refusal));
      }
    };
  }

  private static byte[] encodeRefusal(Refusal refusal) {
    ByteWriter output = new ByteWriter(128);
    QueryCodec.writeFlag(output, false);
    QueryCodec.writeRefusal(output, refusal);
    return output.toByteArray();
  }
}
