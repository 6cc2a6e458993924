package io.oxbow.commit.requests;

import io.oxbow.commit.feed.ChangeRange;
import io.oxbow.commit.feed.FeedServer;
import io.oxbow.commit.requests.ViewReads.Answer;
import io.oxbow.replication.state.EffectChunks;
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
      int maxBytes,
      long deadlineMillis,
      SessionToken token,
      Responder<ChangePage> responder) {
    /** Returns the request for the fewest changes that the feed can return. */
    Request withSmallestPage() {
      return new Request(principal, partition, afterCsn, 1, deadlineMillis, token, responder);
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
    int maxBytes = Math.clamp((long) limit * COMPRESSED_BYTES_PER_CHANGE, 1, 1 << 20);
    long deadlineMillis = clock.getMonotonicMillis() + waitMillis;
    reads.read(
        context.token().advanceCsn(afterCsn),
        false,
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
                          maxBytes,
                          deadlineMillis,
                          token,
                          responder),
                      afterCsn,
                      new ChangePageBuilder(afterCsn));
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
        request.maxBytes(),
        range ->
            readers.execute(
                () -> {
                  ChangePage page = range == null ? null : decodePage(csn, range, builder);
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

  private @Nullable ChangePage decodePage(long csn, ChangeRange range, ChangePageBuilder builder) {
    for (byte[] chunk : range.getChunks()) {
      builder.addRows(EffectChunks.decode(chunk), csn);
    }
    return builder.isTooLarge()
        ? null
        : reads.<@Nullable ChangePage>readLatestView(
            view -> builder.buildPage(view, range.getToCsn()));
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
    if (builder.isTooLarge() && request.maxBytes() > 1) {
      long afterCsn = request.afterCsn();
      readAfter(request.withSmallestPage(), afterCsn, new ChangePageBuilder(afterCsn));
    } else if (range == null || builder.isTooLarge()) {
      readFromState(request);
    } else if (page == null) {
      loop.schedule(1, () -> readAfter(request, range.getToCsn(), builder));
    } else if (page.changes().isEmpty()
        && (page.toCsn() < request.token().csn()
            || clock.getMonotonicMillis() < request.deadlineMillis())) {
      boolean behind =
          range.getSizeBytes() >= request.maxBytes() || page.toCsn() < request.token().csn();
      loop.schedule(behind ? 1 : POLL_MILLIS, () -> readAfter(request, page.toCsn(), builder));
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
