package io.oxbow.commit.requests;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.settings.RequestSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.MemberReadiness;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.commit.state.StoredVerdicts;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs reads on the reader pool, each on a view that covers its session token, and repeats those
 * that wait as the state advances. Owned by the main loop.
 */
public final class ViewReads {
  /** Waiting reads are repeated at an interval that grows by a millisecond for this many. */
  private static final int WAITERS_PER_RETRY_MILLI = 16;

  /** Reads from a view, on a reader thread. */
  interface Reader<T> {
    /**
     * Returns the answer, or null to be called again with a later view.
     *
     * @param token the request's token, resolved at this view
     * @param mayWait false once the request's wait is over, when null is not allowed
     */
    @Nullable Answer<T> read(StateView view, SessionToken token, boolean mayWait);
  }

  /** What a read does with its responder, on the main loop. */
  interface Answer<T> {
    void deliver(Responder<T> responder);

    static <T> Answer<T> createResponse(T value, SessionToken token) {
      return responder -> responder.respond(value, token);
    }

    static <T> Answer<T> createRefusal(Refusal refusal) {
      return responder -> responder.refuse(refusal);
    }
  }

  private final Clock clock;
  private final EventLoop loop;
  private final Executor readers;
  private final RequestSettings settings;
  private final CommitState state;
  private final ReplicatedLog log;
  private final MemberReadiness readiness;
  private List<PendingRead<?>> waiting = new ArrayList<>();
  private List<PendingRead<?>> unconfirmed = new ArrayList<>();
  private int pendingCount;
  private boolean retryScheduled;

  public ViewReads(
      Environment environment,
      Executor readers,
      RequestSettings settings,
      CommitState state,
      ReplicatedLog log,
      MemberReadiness readiness) {
    this.clock = environment.getClock();
    this.loop = environment.getMainLoop();
    this.readers = readers;
    this.settings = settings;
    this.state = state;
    this.log = log;
    this.readiness = readiness;
  }

  /** Returns false while the group may be committing without this member. */
  boolean isFollowingGroup() {
    return readiness.isReady();
  }

  boolean acceptsRequests() {
    return readiness.acceptsRequests();
  }

  Catalog getCatalog() {
    return state.getApplied().catalog();
  }

  /** Calls {@code reader} with the latest state, on the calling thread, which may be any. */
  <T extends @Nullable Object> T readLatestView(Function<StateView, T> reader) {
    return state.readView(reader);
  }

  static Refusal createNotReady() {
    return new Refusal(ErrorCode.NOT_READY, "this member has not caught up with its group");
  }

  /**
   * Answers one request.
   *
   * @param linearizable whether the view must include everything that has committed anywhere
   * @param waitMillis how long {@code reader} may wait
   */
  <T> void read(
      SessionToken token,
      boolean linearizable,
      long waitMillis,
      Responder<T> responder,
      Reader<T> reader) {
    if (!readiness.acceptsRequests()) {
      responder.refuse(createNotReady());
      return;
    }
    if (pendingCount >= settings.maxPendingReads()) {
      responder.refuse(
          new Refusal(ErrorCode.OVERLOADED, pendingCount + " reads are pending at this node"));
      return;
    }
    pendingCount++;
    PendingRead<T> read = new PendingRead<>(token, waitMillis, responder, reader);
    if (!linearizable) {
      read.attempt();
      return;
    }
    if (unconfirmed.isEmpty()) {
      loop.execute(this::requestReadIndex);
    }
    unconfirmed.add(read);
  }

  /** The reads of one turn of the loop share a request, which is a task of the Raft loop. */
  private void requestReadIndex() {
    List<PendingRead<?>> batch = unconfirmed;
    unconfirmed = new ArrayList<>();
    var _ =
        log.requestReadIndex()
            .whenComplete(
                (index, failure) ->
                    loop.execute(
                        () -> {
                          for (PendingRead<?> read : batch) {
                            if (failure == null) {
                              read.minIndex = index;
                              read.attempt();
                            } else {
                              read.finish(Answer.createRefusal(createUnreachable()));
                            }
                          }
                        }));
  }

  private static Refusal createUnreachable() {
    return new Refusal(
        ErrorCode.COMMIT_UNREACHABLE, "this member could not confirm that its state is the latest");
  }

  private void scheduleRetry() {
    if (!retryScheduled) {
      retryScheduled = true;
      loop.schedule(1 + pendingCount / WAITERS_PER_RETRY_MILLI, this::retryWaitingReads);
    }
  }

  private void retryWaitingReads() {
    retryScheduled = false;
    long index = state.getApplied().index();
    long nowMillis = clock.getMonotonicMillis();
    List<PendingRead<?>> candidates = waiting;
    waiting = new ArrayList<>();
    for (PendingRead<?> read : candidates) {
      if (!readiness.acceptsRequests()) {
        read.finish(Answer.createRefusal(createNotReady()));
      } else if (index > read.attemptedIndex || nowMillis >= read.nextDeadlineMillis) {
        read.attempt();
      } else {
        read.park();
      }
    }
  }

  private static boolean coversToken(StateView view, SessionToken token) {
    if (view.getPosition().getCsn() < token.csn()
        || !coversVector(view, token.readVector())
        || !coversVector(view, token.commitVector())) {
      return false;
    }
    for (SessionToken.Mark mark : token.marks()) {
      if (!mark.isCommitted()
          && !StoredVerdicts.readSession(view, mark.session()).isDecided(mark.writtenSequence())) {
        return false;
      }
    }
    return true;
  }

  private static boolean coversVector(StateView view, VersionVector vector) {
    for (int index = 0; index < vector.size(); index++) {
      Effect origin = view.get(SessionRecord.createOriginKey(vector.getOriginIdAt(index)));
      if (origin == null
          || SetRecords.decodeTimestamp(origin.getLiveValue()) < vector.getTimestampAt(index)) {
        return false;
      }
    }
    return true;
  }

  private final class PendingRead<T> {
    private final SessionToken token;
    private final Responder<T> responder;
    private final Reader<T> reader;
    private final long waitDeadlineMillis;
    private final long tokenDeadlineMillis;
    private long minIndex;
    private long attemptedIndex;
    private long nextDeadlineMillis;

    PendingRead(SessionToken token, long waitMillis, Responder<T> responder, Reader<T> reader) {
      this.token = token;
      this.responder = responder;
      this.reader = reader;
      long nowMillis = clock.getMonotonicMillis();
      waitDeadlineMillis = nowMillis + waitMillis;
      tokenDeadlineMillis = nowMillis + Math.max(waitMillis, settings.tokenWaitMillis());
    }

    void attempt() {
      long nowMillis = clock.getMonotonicMillis();
      boolean mayWait = nowMillis < waitDeadlineMillis;
      boolean mayWaitForToken = nowMillis < tokenDeadlineMillis;
      nextDeadlineMillis = mayWait ? waitDeadlineMillis : tokenDeadlineMillis;
      attemptedIndex = state.getApplied().index();
      if (attemptedIndex < minIndex) {
        complete(mayWaitForToken ? null : Answer.createRefusal(createUnreachable()));
        return;
      }
      readers.execute(
          () -> {
            Answer<T> answer =
                state.<@Nullable Answer<T>>readView(
                    view -> {
                      if (coversToken(view, token)) {
                        return reader.read(
                            view, token.resolveAt(view.getPosition().getCsn()), mayWait);
                      }
                      return mayWaitForToken
                          ? null
                          : Answer.createRefusal(Refusal.createSessionAhead());
                    });
            loop.execute(() -> complete(answer));
          });
    }

    void complete(@Nullable Answer<T> answer) {
      if (answer == null) {
        park();
      } else {
        finish(answer);
      }
    }

    void park() {
      waiting.add(this);
      scheduleRetry();
    }

    void finish(Answer<T> answer) {
      pendingCount--;
      answer.deliver(responder);
    }
  }
}
