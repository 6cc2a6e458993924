package io.oxbow.commit.requests;

import io.oxbow.commit.requests.ViewReads.Answer;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.commit.state.StoredVerdicts;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionScan;
import io.oxbow.replication.SetReader;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.state.StateView;
import io.oxbow.service.CommittedReads;
import io.oxbow.service.DryRun;
import io.oxbow.service.ReadService;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionStatus;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The reads of a commit node, which has no tentative writes. A look-up of a session's verdicts does
 * not wait for the token's uncommitted writes, since it may be what asks about them. Main loop.
 */
public final class CommitReads implements ReadService {
  private static final int EXCEPTION_STEP_RECORD_COUNT = 2_000;

  private final ViewReads reads;

  public CommitReads(ViewReads reads) {
    this.reads = reads;
  }

  @Override
  public void getRecord(
      RequestContext context, RecordKey key, ReadView view, Responder<RecordResult> responder) {
    reads.read(
        context.token(),
        view == ReadView.LATEST,
        0,
        responder,
        (state, token, mayWait) -> {
          RecordResult record = CommittedReads.getRecord(state, key);
          Refusal refusal =
              record.value() == null
                  ? CommittedReads.checkRecordRead(state, reads.getCatalog(), key.getPartition())
                  : null;
          return refusal == null
              ? Answer.createResponse(record, token)
              : Answer.createRefusal(refusal);
        });
  }

  @Override
  public void scanRecords(
      RequestContext context, ScanRequest request, Responder<RecordPage> responder) {
    reads.read(
        context.token(),
        request.view() == ReadView.LATEST,
        0,
        responder,
        (state, token, mayWait) -> {
          Refusal refusal =
              CommittedReads.checkRecordRead(state, reads.getCatalog(), request.partition());
          refusal = refusal != null ? refusal : CommittedReads.checkScan(state, request);
          return refusal == null
              ? Answer.createResponse(CommittedReads.scanRecords(state, request), token)
              : Answer.createRefusal(refusal);
        });
  }

  @Override
  public void getWrite(
      RequestContext context,
      String session,
      long sequence,
      long waitMillis,
      Responder<WriteStatus> responder) {
    BiPredicate<Verdict, String> isReadable = createDetailFilter(context);
    SessionKey key = SessionKey.of(context.caller().principal(), session);
    readVerdicts(
        context,
        waitMillis,
        responder,
        (state, token, mayWait) -> {
          SessionRecord record = StoredVerdicts.readSession(state, key);
          return switch (findVerdict(state, key, record, sequence, isReadable)) {
            case null ->
                mayWait ? null : Answer.createRefusal(Refusal.createWriteNotFound(sequence));
            case Refusal refusal -> Answer.createRefusal(refusal);
            case WriteStatus verdict -> {
              Refusal ambiguity =
                  context.checkAmbiguousVerdicts(
                      List.of(verdict),
                      other -> findVerdict(state, key, record, other, isReadable));
              yield ambiguity != null
                  ? Answer.createRefusal(ambiguity)
                  : Answer.createResponse(
                      context.getOwnStatus(
                          addCopyPredictions(context, state, record, List.of(verdict)).getFirst()),
                      advanceToken(context, token, key, record));
            }
          };
        });
  }

  /** Responds with the results of those of {@code ids} that were decided when it was called. */
  void findLatestVerdicts(
      RequestContext context, List<WriteId> ids, Responder<Map<WriteId, WriteResult>> responder) {
    BiPredicate<Verdict, String> isReadable = createDetailFilter(context);
    reads.read(
        SessionToken.EMPTY,
        true,
        0,
        responder,
        (state, token, mayWait) -> {
          Map<WriteId, WriteResult> results = new HashMap<>();
          for (WriteId id : ids) {
            SessionKey key = SessionKey.of(context.caller().principal(), id.session());
            SessionRecord record = StoredVerdicts.readSession(state, key);
            WriteResult result = findVerdict(state, key, record, id.sequence(), isReadable);
            if (result instanceof WriteStatus status) {
              results.put(
                  id, addCopyPredictions(context, state, record, List.of(status)).getFirst());
            } else if (result != null) {
              results.put(id, result);
            }
          }
          return Answer.createResponse(results, token);
        });
  }

  /** Returns the verdict, a refusal if it has expired, or null if the write is not decided. */
  private static @Nullable WriteResult findVerdict(
      StateView state,
      SessionKey key,
      SessionRecord record,
      long sequence,
      BiPredicate<Verdict, String> isReadable) {
    if (sequence < 1 || !record.isDecided(sequence)) {
      return null;
    }
    Verdict first = null;
    for (String replicaSet : record.getReplicaSets()) {
      Verdict verdict = new SetReader(state, new SetRecords(replicaSet)).findVerdict(key, sequence);
      if (verdict != null) {
        first =
            Verdict.selectEarlier(
                first, isReadable.test(verdict, replicaSet) ? verdict : verdict.withholdDetail());
      }
    }
    return first == null
        ? Refusal.createVerdictExpired(sequence)
        : WriteStatus.fromVerdict(key.getSession(), first);
  }

  @Override
  public void getSession(
      RequestContext context, String session, Responder<SessionStatus> responder) {
    SessionKey key = SessionKey.of(context.caller().principal(), session);
    reads.read(
        SessionToken.fromCsn(context.token().csn()),
        /* linearizable= */ true,
        0,
        responder,
        (state, token, mayWait) -> {
          SessionRecord record = StoredVerdicts.readSession(state, key);
          long mark = record.getHighWaterMark();
          return Answer.createResponse(
              new SessionStatus(mark + 1, mark, 0, List.of()),
              advanceToken(context, token, key, record));
        });
  }

  @Override
  public void listVerdicts(
      RequestContext context,
      String session,
      long afterSequence,
      int limit,
      long waitMillis,
      Responder<List<WriteStatus>> responder) {
    BiPredicate<Verdict, String> isReadable = createDetailFilter(context);
    SessionKey key = SessionKey.of(context.caller().principal(), session);
    readVerdicts(
        context,
        waitMillis,
        responder,
        (state, token, mayWait) -> {
          SessionRecord record = StoredVerdicts.readSession(state, key);
          List<Verdict> verdicts =
              afterSequence >= record.getHighWaterMark()
                  ? List.of()
                  : StoredVerdicts.listVerdicts(
                      state, key, record, afterSequence, limit, isReadable);
          List<WriteStatus> statuses =
              verdicts.stream().map(each -> WriteStatus.fromVerdict(session, each)).toList();
          Refusal ambiguity =
              context.checkAmbiguousVerdicts(
                  statuses, other -> findVerdict(state, key, record, other, isReadable));
          if (ambiguity != null) {
            return Answer.createRefusal(ambiguity);
          }
          return statuses.isEmpty() && mayWait
              ? null
              : Answer.createResponse(
                  addCopyPredictions(context, state, record, statuses).stream()
                      .map(context::getOwnStatus)
                      .toList(),
                  advanceToken(context, token, key, record));
        });
  }

  @Override
  public void resolveToken(RequestContext context, Responder<Long> responder) {
    reads.read(
        context.token(),
        false,
        0,
        responder,
        (state, token, mayWait) -> Answer.createResponse(token.csn(), token));
  }

  void dryRunWrite(
      RequestContext context,
      WriteRequest request,
      long wallClockMillis,
      Responder<DryRun> responder) {
    reads.read(
        context.token(),
        false,
        0,
        responder,
        (state, token, mayWait) -> {
          Catalog catalog = reads.getCatalog();
          RecordReader rows = createRowReader(state);
          DryRun.Answer answer =
              DryRun.execute(
                  new DryRun.Inputs(
                      Catalog.HEADQUARTERS,
                      catalog,
                      state.getPosition().getCsn(),
                      rows,
                      wallClockMillis),
                  context.caller(),
                  request,
                  write -> WriteExecutor.createForCommitGroup().execute(catalog, write, rows));
          return target -> answer.deliver(target, token);
        });
  }

  /** Responds with a CSN that covers everything that had committed when it was called. */
  public void readLatestCsn(Responder<Long> responder) {
    reads.read(
        SessionToken.EMPTY,
        true,
        0,
        responder,
        (state, token, mayWait) -> Answer.createResponse(token.csn(), token));
  }

  /** Runs {@code scan} on the readers, one step at a time, so that it delays no other read. */
  public void scanExceptions(
      SessionToken token, ExceptionScan scan, Responder<ExceptionScan> responder) {
    runExceptionStep(token, /* isFirst= */ true, scan, responder);
  }

  private void runExceptionStep(
      SessionToken token, boolean isFirst, ExceptionScan scan, Responder<ExceptionScan> responder) {
    reads.<ExceptionScan>read(
        token,
        /* linearizable= */ isFirst,
        0,
        responder,
        (state, viewToken, mayWait) ->
            scan.runStep(state, _ -> null, EXCEPTION_STEP_RECORD_COUNT)
                ? Answer.createResponse(scan, viewToken)
                : _ -> runExceptionStep(token, /* isFirst= */ false, scan, responder));
  }

  /**
   * Reads a view that covers the token's CSN, without waiting for the token's tentative writes. A
   * verdict is final in any view, but only the latest one shows that there is none.
   */
  private <T> void readVerdicts(
      RequestContext context, long waitMillis, Responder<T> responder, ViewReads.Reader<T> reader) {
    SessionToken csnToken = SessionToken.fromCsn(context.token().csn());
    reads.<T>read(
        csnToken,
        /* linearizable= */ false,
        waitMillis,
        responder,
        (state, token, _) -> {
          Answer<T> answer = reader.read(state, token, /* mayWait= */ true);
          return answer != null
              ? answer
              : _ -> reads.read(csnToken, /* linearizable= */ true, waitMillis, responder, reader);
        });
  }

  private static RecordReader createRowReader(StateView state) {
    return new RecordReader() {
      @Override
      public byte @Nullable [] read(RecordKey key) {
        return state.readValue(key);
      }

      @Override
      public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
        return state.listKeys(start, end, limit);
      }
    };
  }

  private List<WriteStatus> addCopyPredictions(
      RequestContext context, StateView state, SessionRecord record, List<WriteStatus> verdicts) {
    List<WriteStatus> changed = verdicts;
    for (String replicaSet : record.getReplicaSets()) {
      boolean isReadable = reads.getCatalog().canReadReplicaSet(context.caller(), replicaSet);
      changed =
          WriteStatus.addCopyPredictions(changed, WriteStatus.class, state, replicaSet, isReadable);
    }
    return changed;
  }

  private BiPredicate<Verdict, String> createDetailFilter(RequestContext context) {
    Catalog catalog = reads.getCatalog();
    return (verdict, replicaSet) -> verdict.isReadableBy(context.caller(), catalog, replicaSet);
  }

  private static SessionToken advanceToken(
      RequestContext context, SessionToken viewToken, SessionKey key, SessionRecord record) {
    long mark = record.getLastDecidedSequence();
    SessionToken token = context.token().advanceCsn(viewToken.csn());
    token = record.hasSiteVerdicts() ? token.withSiteWrites() : token;
    return mark == 0 ? token : token.withMark(new SessionToken.Mark(key, mark, mark));
  }
}
