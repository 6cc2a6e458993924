package io.oxbow.commit.requests;

import io.oxbow.commit.feed.ChangeRange;
import io.oxbow.commit.feed.FeedServer;
import io.oxbow.commit.requests.ViewReads.Answer;
import io.oxbow.engine.SessionMarks;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.service.ChangePage;
import io.oxbow.service.CommittedReads;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.RoundRobinQueue;
import io.oxbow.service.SessionToken;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The change feed of a commit node, read from the same chunks as frames. Main loop. */
public final class ChangeReads {
  private static final long POLL_MILLIS = 20;

  /** Converts a request's limit into the size at which a page ends. */
  private static final int COMPRESSED_BYTES_PER_CHANGE = 16;

  /** Bounds the pages in memory when one commit ends the wait of many requests. */
  private static final int MAX_RUNNING_READS = 16;

  private final Clock clock;
  private final EventLoop loop;
  private final Executor readers;
  private final ViewReads reads;
  private final FeedServer feed;
  private final RoundRobinQueue<Runnable> waitingReads = new RoundRobinQueue<>();
  private int runningReadCount;

  /** A request whose token has been resolved. */
  private record Request(
      String principal,
      String partition,
      long afterCsn,
      int maxBytes,
      long deadlineMillis,
      SessionToken token,
      Responder<ChangePage> responder) {}

  public ChangeReads(Environment environment, Executor readers, ViewReads reads, FeedServer feed) {
    this.clock = environment.getClock();
    this.loop = environment.getMainLoop();
    this.readers = readers;
    this.reads = reads;
    this.feed = feed;
  }

  public void listChanges(
      RequestContext context,
      String partition,
      long afterCsn,
      int limit,
      long waitMillis,
      Responder<ChangePage> responder) {
    int maxBytes = Math.clamp((long) limit * COMPRESSED_BYTES_PER_CHANGE, 1, 1 << 20);
    long deadlineMillis = clock.getMonotonicMillis() + waitMillis;
    reads.read(
        context.token().advanceCsn(afterCsn),
        false,
        0,
        responder,
        (view, token, mayWait) ->
            _ ->
                readAfter(
                    new Request(
                        context.caller().principal(),
                        partition,
                        afterCsn,
                        maxBytes,
                        deadlineMillis,
                        token,
                        responder),
                    afterCsn));
  }

  /** Reads on from {@code csn}, before which the request has found no change. */
  private void readAfter(Request request, long csn) {
    if (runningReadCount == MAX_RUNNING_READS) {
      waitingReads.add(request.principal(), () -> readAfter(request, csn));
      return;
    }
    runningReadCount++;
    feed.readChanges(
        request.partition(),
        csn,
        request.maxBytes(),
        range ->
            readers.execute(
                () -> {
                  ChangePage page = range == null ? null : decodePage(request, csn, range);
                  boolean full = range != null && range.getSizeBytes() >= request.maxBytes();
                  loop.execute(() -> handlePage(request, page, full));
                }));
  }

  private static ChangePage decodePage(Request request, long csn, ChangeRange range) {
    List<RecordResult> changes = new ArrayList<>();
    for (byte[] chunk : range.getChunks()) {
      for (Effect effect : EffectChunks.decode(chunk)) {
        if (effect.version() > csn && !SessionMarks.isMark(effect.key())) {
          changes.add(CommittedReads.toResult(effect, range.getToCsn()));
        }
      }
    }
    changes.sort(Comparator.comparingLong(RecordResult::version));
    return new ChangePage(request.afterCsn(), range.getToCsn(), changes);
  }

  private void handlePage(Request request, @Nullable ChangePage page, boolean full) {
    runningReadCount--;
    if (!waitingReads.isEmpty()) {
      waitingReads.remove().run();
    }
    if (page == null) {
      readFromState(request);
    } else if (page.changes().isEmpty()
        && (page.toCsn() < request.token().csn()
            || clock.getMonotonicMillis() < request.deadlineMillis())) {
      boolean behind = full || page.toCsn() < request.token().csn();
      loop.schedule(behind ? 1 : POLL_MILLIS, () -> readAfter(request, page.toCsn()));
    } else {
      request.responder().respond(page, request.token().advanceCsn(page.toCsn()));
    }
  }

  private void readFromState(Request request) {
    reads.read(
        request.token(),
        false,
        0,
        request.responder(),
        (view, token, mayWait) -> {
          ChangePage page =
              CommittedReads.listChangesFromState(view, request.partition(), request.afterCsn());
          Refusal expired = CommittedReads.createChangesExpired(request.afterCsn());
          return page == null ? Answer.createRefusal(expired) : Answer.createResponse(page, token);
        });
  }
}
