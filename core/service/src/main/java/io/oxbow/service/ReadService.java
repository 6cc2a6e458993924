package io.oxbow.service;

import io.oxbow.engine.record.RecordKey;
import java.util.List;

/**
 * The reads that every node answers, and that a site can also put to the commit group. Methods are
 * called on the main loop, and answer exactly once on that loop, possibly before they return.
 */
public interface ReadService {
  /** Reads one record. An absent record is a response with a null value, not a refusal. */
  void getRecord(
      RequestContext context, RecordKey key, ReadView view, Responder<RecordResult> responder);

  void scanRecords(RequestContext context, ScanRequest request, Responder<RecordPage> responder);

  /**
   * Looks up a write of the caller, waiting up to {@code waitMillis} for its verdict. Refuses with
   * {@code not_found} if the node does not know the write, and {@code expired} past retention.
   */
  void getWrite(
      RequestContext context,
      String session,
      long sequence,
      long waitMillis,
      Responder<WriteStatus> responder);

  void getSession(RequestContext context, String session, Responder<SessionStatus> responder);

  /**
   * Lists the verdicts after {@code afterSequence} in sequence order, skipping expired ones, and
   * waits up to {@code waitMillis} for the first. The verdict stream is a loop over this call.
   */
  void listVerdicts(
      RequestContext context,
      String session,
      long afterSequence,
      int limit,
      long waitMillis,
      Responder<List<WriteStatus>> responder);

  /**
   * Waits briefly until everything that the token names has committed, and responds with a CSN that
   * covers it. Otherwise refuses with {@code session_ahead}.
   */
  void resolveToken(RequestContext context, Responder<Long> responder);
}
