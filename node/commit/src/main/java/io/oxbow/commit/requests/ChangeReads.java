package io.oxbow.commit.requests;

import io.oxbow.commit.feed.ChangeRange;
import io.oxbow.commit.feed.FeedServer;
import io.oxbow.commit.requests.ViewReads.Answer;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.service.ChangePage;
import io.oxbow.service.ChangePageBuilder;
import io.oxbow.service.CommittedReads;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.RoundRobinQueue;
import io.oxbow.service.SessionToken;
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
      int limit,
      long deadlineMillis,
      SessionToken token,
      Responder<ChangePage> responder) {
    int getMaxBytes() {
      return Math.clamp((long) limit * COMPRESSED_BYTES_PER_CHANGE, 1, 1 << 20);
    }
  }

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
    long deadlineMillis = clock.getMonotonicMillis() + waitMillis;
    reads.read(
        context.token().advanceCsn(afterCsn),
        /* linearizable= */ true,
        0,
        responder,
        (view, token, mayWait) -> {
          Refusal unknown = CommittedReads.checkPartition(view, reads.getCatalog(), partition);
          return unknown != null
              ? Answer.createRefusal(unknown)
              : _ ->
                  readAfter(
                      new Request(
                          context.caller().principal(),
                          partition,
                          afterCsn,
                          limit,
                          deadlineMillis,
                          token,
                          responder),
                      afterCsn,
                      new ChangePageBuilder(afterCsn, limit));
        });
  }

  /** Reads on from {@code csn}, up to which {@code builder} has the request's changes. */
  private void readAfter(Request request, long csn, ChangePageBuilder builder) {
    if (runningReadCount == MAX_RUNNING_READS) {
      waitingReads.add(request.principal(), () -> resumeRead(request, csn, builder));
      return;
    }
    runningReadCount++;
    feed.readChanges(
        request.partition(),
        csn,
        request.getMaxBytes(),
        range ->
            readers.execute(
                () -> {
                  ChangePage page = range == null ? null : decodePage(range, builder);
                  loop.execute(() -> handlePage(request, builder, range, page));
                }));
  }

  /** Only a request that was queued asks, so an idle poll outlasts a full response budget. */
  private void resumeRead(Request request, long csn, ChangePageBuilder builder) {
    Refusal refusal = request.responder().findPageRefusal();
    if (refusal == null) {
      readAfter(request, csn, builder);
    } else {
      request.responder().refuse(refusal);
    }
  }

  private @Nullable ChangePage decodePage(ChangeRange range, ChangePageBuilder builder) {
    return reads.<@Nullable ChangePage>readLatestView(
        view -> {
          ChangePage fullPage = builder.addChunks(range.getChunks(), range.getToCsn(), view);
          return fullPage != null || builder.isTooLarge() ? fullPage : builder.buildPage(view);
        });
  }

  private void handlePage(
      Request request,
      ChangePageBuilder builder,
      @Nullable ChangeRange range,
      @Nullable ChangePage page) {
    runningReadCount--;
    while (runningReadCount < MAX_RUNNING_READS && !waitingReads.isEmpty()) {
      waitingReads.remove().run();
    }
    if (range == null || builder.isTooLarge()) {
      readFromState(request);
    } else if (page == null) {
      loop.schedule(1, () -> readAfter(request, range.getToCsn(), builder));
    } else if (page.changes().isEmpty()
        && (range.getSizeBytes() >= request.getMaxBytes()
            || page.toCsn() < request.token().csn())) {
      loop.schedule(1, () -> readAfter(request, page.toCsn(), builder));
    } else if (page.changes().isEmpty() && clock.getMonotonicMillis() < request.deadlineMillis()) {
      loop.schedule(POLL_MILLIS, () -> readAfter(request, page.toCsn(), builder));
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
              CommittedReads.listChangesFromState(
                  view, request.partition(), request.afterCsn(), request.limit());
          Refusal expired = CommittedReads.createChangesExpired(request.afterCsn());
          return page == null ? Answer.createRefusal(expired) : Answer.createResponse(page, token);
        });
  }
}
