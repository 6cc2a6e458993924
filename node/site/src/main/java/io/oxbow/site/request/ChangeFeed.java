package io.oxbow.site.request;

import com.google.protobuf.ByteString;
import io.oxbow.api.ErrorCode;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Frame;
import io.oxbow.service.ChangePage;
import io.oxbow.service.ChangePageBuilder;
import io.oxbow.service.CommittedReads;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.site.replica.PublishedView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves one request for a partition's committed changes, from the frames in the commit log. */
public final class ChangeFeed {
  /** The frame bytes that one task of the loop examines. */
  private static final int MAX_EXAMINED_BYTES = 512 << 10;

  private static final int FRAME_OVERHEAD_BYTES = 256;

  /** Chunks up to this size are decoded on the loop. */
  private static final int MAX_SMALL_CHUNK_BYTES = 4 << 10;

  private static final long BUSY_RETRY_MILLIS = 5;

  private final RequestSupport support;
  private final PublishedView published;
  private final RequestContext context;
  private final String partition;
  private final long afterCsn;
  private final int limit;
  private final Responder<ChangePage> responder;

  private final ChangePageBuilder builder;

  private long deadlineMillis;
  private Responder<?> scheduler;

  public ChangeFeed(
      RequestSupport support,
      RequestContext context,
      String partition,
      long afterCsn,
      int limit,
      Responder<ChangePage> responder) {
    this.support = support;
    this.published = support.published();
    this.context = context;
    this.partition = partition;
    this.afterCsn = afterCsn;
    this.limit = limit;
    this.responder = responder;
    builder = new ChangePageBuilder(afterCsn, limit);
    scheduler = responder;
  }

  /** One commit can end the wait of many requests, so {@code scheduler} runs their reads. */
  public void start(long waitMillis, Responder<?> scheduler) {
    this.scheduler = scheduler;
    deadlineMillis = support.environment().getClock().getMonotonicMillis() + waitMillis;
    awaitChanges();
  }

  static Refusal createPartitionNotHeld(String partition) {
    return new Refusal(
        ErrorCode.FAILED_PRECONDITION,
        "this node does not hold partition " + partition + "; ask a commit node",
        "partition",
        0);
  }

  private void awaitChanges() {
    support
        .waiters()
        .awaitCommits(
            Math.max(0, deadlineMillis - support.environment().getClock().getMonotonicMillis()),
            () -> {
              if (builder.getCsn() >= published.getPrefix().getCsn()) {
                return refuseUnlessReadable();
              }
              scheduler.schedulePageRead(this::readChanges);
              return true;
            },
            () -> respond(new ChangePage(afterCsn, builder.getCsn(), List.of())));
  }

  /** Returns whether it has refused the request. */
  private boolean refuseUnlessReadable() {
    CommittedPrefix prefix = published.getPrefix();
    String site = support.identity().siteName();
    if (!CommittedReads.canRead(prefix.getCatalog(), site, partition)) {
      responder.refuse(Refusal.createReadForbidden(site, partition));
    } else if (!prefix.holdsPartition(partition)) {
      responder.refuse(createPartitionNotHeld(partition));
    } else {
      return false;
    }
    return true;
  }

  private void readChanges() {
    Refusal refusal = scheduler.findPageRefusal();
    if (refusal != null) {
      responder.refuse(refusal);
    } else if (!refuseUnlessReadable()) {
      if (support.pageReader().isBusy()) {
        scheduleRead(BUSY_RETRY_MILLIS);
      } else if (builder.getCsn() >= published.getCsn()) {
        awaitChanges();
      } else {
        readFromLog();
      }
    }
  }

  private void scheduleRead(long delayMillis) {
    support
        .environment()
        .getMainLoop()
        .schedule(delayMillis, () -> scheduler.schedulePageRead(this::readChanges));
  }

  private void readFromLog() {
    CommittedPrefix prefix = published.getPrefix();
    List<ByteString> chunks = new ArrayList<>();
    long csn = builder.getCsn();
    Frame frame;
    for (long bytes = 0;
        bytes < MAX_EXAMINED_BYTES && (frame = published.readFrameAfter(csn)) != null; ) {
      frame.getChunksList().stream()
          .filter(chunk -> EffectChunks.readPartition(chunk).equals(partition))
          .forEach(chunks::add);
      bytes += frame.getSerializedSize() + FRAME_OVERHEAD_BYTES;
      csn = frame.getToCsn();
    }
    if (csn == builder.getCsn()) {
      readFromState();
      return;
    }
    long toCsn = csn;
    boolean isAtEnd = toCsn >= prefix.getCsn();
    Function<StateView, @Nullable ChangePage> decode =
        state -> {
          ChangePage fullPage =
              builder.addChunks(
                  chunks.stream().map(ByteString::toByteArray).toList(), toCsn, state);
          return fullPage != null || builder.isTooLarge() ? fullPage : builder.buildPage(state);
        };
    if (chunks.stream().mapToLong(ByteString::size).sum() <= MAX_SMALL_CHUNK_BYTES) {
      handlePage(decode.apply(prefix.getState()), isAtEnd);
    } else {
      support
          .pageReader()
          .<@Nullable ChangePage>readPage(prefix, decode, page -> handlePage(page, isAtEnd));
    }
  }

  /** Without a page, the builder is too large, or needs the rows that follow. */
  private void handlePage(@Nullable ChangePage page, boolean isAtEnd) {
    if (builder.isTooLarge() || (page == null && isAtEnd)) {
      readFromState();
    } else if (page == null) {
      scheduleRead(0);
    } else if (page.changes().isEmpty() && isAtEnd) {
      awaitChanges();
    } else {
      respond(page);
    }
  }

  private void readFromState() {
    if (refuseUnlessReadable()) {
      return;
    }
    support
        .pageReader()
        .<@Nullable ChangePage>readPage(
            published.getPrefix(),
            state -> CommittedReads.listChangesFromState(state, partition, afterCsn, limit),
            page -> {
              if (page == null) {
                responder.refuse(CommittedReads.createChangesExpired(afterCsn));
              } else {
                respond(page);
              }
            });
  }

  private void respond(ChangePage page) {
    responder.respond(page, support.guarantees().issueReadToken(context.token(), false));
  }
}
