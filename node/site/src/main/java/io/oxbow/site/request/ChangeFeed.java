package io.oxbow.site.request;

import com.google.protobuf.ByteString;
import io.oxbow.api.ErrorCode;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.replication.wire.Frame;
import io.oxbow.runtime.Clock;
import io.oxbow.service.ChangePage;
import io.oxbow.service.ChangePageBuilder;
import io.oxbow.service.CommittedReads;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.site.replica.PublishedView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves one request for a partition's committed changes, from the frames in the commit log. */
public final class ChangeFeed {
  /** The frame bytes that one task of the loop examines. */
  private static final int MAX_EXAMINED_BYTES = 512 << 10;

  private static final int FRAME_OVERHEAD_BYTES = 256;

  private final RequestSupport support;
  private final PublishedView published;
  private final RequestContext context;
  private final String partition;
  private final long afterCsn;
  private final int limit;
  private final Responder<ChangePage> responder;

  private long examinedCsn;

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
    this.examinedCsn = afterCsn;
  }

  /** One commit can end the wait of many requests, so {@code scheduler} runs their reads. */
  public void start(long waitMillis, Responder<?> scheduler) {
    Clock clock = support.environment().getClock();
    long deadlineMillis = clock.getMonotonicMillis() + waitMillis;
    Runnable read =
        () -> {
          Refusal refusal = scheduler.findPageRefusal();
          if (refusal != null) {
            responder.refuse(refusal);
          } else if (!tryRespond()) {
            start(deadlineMillis - clock.getMonotonicMillis(), scheduler);
          }
        };
    support
        .waiters()
        .awaitCommits(
            waitMillis,
            () -> {
              if (examinedCsn >= published.getPrefix().getCsn()) {
                return tryRespond();
              }
              scheduler.schedulePageRead(read);
              return true;
            },
            () -> respond(new ChangePage(afterCsn, examinedCsn, List.of())));
  }

  static Refusal createPartitionNotHeld(String partition) {
    return new Refusal(
        ErrorCode.FAILED_PRECONDITION,
        "this node does not hold partition " + partition + "; ask a commit node",
        "partition",
        0);
  }

  private boolean tryRespond() {
    CommittedPrefix prefix = published.getPrefix();
    String site = support.identity().siteName();
    if (!CommittedReads.canRead(prefix.getCatalog(), site, partition)) {
      responder.refuse(Refusal.createReadForbidden(site, partition));
    } else if (!prefix.holdsPartition(partition)) {
      responder.refuse(createPartitionNotHeld(partition));
    } else if (examinedCsn >= prefix.getCsn()) {
      return false;
    } else {
      ChangePage page = readFromLog(prefix);
      if (page == null) {
        page = CommittedReads.listChangesFromState(prefix.getState(), partition, afterCsn);
      } else if (page.changes().isEmpty() && examinedCsn >= prefix.getCsn()) {
        return false;
      }
      if (page == null) {
        responder.refuse(CommittedReads.createChangesExpired(afterCsn));
      } else {
        respond(page);
      }
    }
    return true;
  }

  /** Returns null if the log lacks the frames, or they form too large a page. */
  private @Nullable ChangePage readFromLog(CommittedPrefix prefix) {
    if (examinedCsn < published.getLogStartCsn()) {
      return null;
    }
    ChangePageBuilder builder = new ChangePageBuilder(afterCsn);
    ChangePage page = null;
    for (long bytes = 0; page == null && examinedCsn < prefix.getCsn(); ) {
      Frame frame = published.readFrameAfter(examinedCsn);
      if (frame == null) {
        return builder.buildPage(prefix.getState(), examinedCsn);
      }
      addRows(frame, builder);
      if (builder.isTooLarge()) {
        return null;
      }
      bytes += frame.getSerializedSize() + FRAME_OVERHEAD_BYTES;
      if (examinedCsn >= prefix.getCsn()
          || bytes >= MAX_EXAMINED_BYTES
          || builder.getChangeCount() >= limit
          || builder.getSizeBytes() >= CommittedReads.MAX_PAGE_BYTES) {
        page = builder.buildPage(prefix.getState(), examinedCsn);
      }
    }
    return page;
  }

  private void addRows(Frame frame, ChangePageBuilder builder) {
    for (ByteString chunk : frame.getChunksList()) {
      if (EffectChunks.readPartition(chunk).equals(partition)) {
        builder.addRows(EffectChunks.decode(chunk), examinedCsn);
      }
    }
    examinedCsn = frame.getToCsn();
  }

  private void respond(ChangePage page) {
    responder.respond(page, support.guarantees().issueReadToken(context.token(), false));
  }
}
