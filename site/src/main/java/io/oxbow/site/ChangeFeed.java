package io.oxbow.site;

import com.google.protobuf.ByteString;
import io.oxbow.api.ErrorCode;
import io.oxbow.engine.SessionMarks;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.replication.wire.Frame;
import io.oxbow.service.ChangePage;
import io.oxbow.service.CommittedReads;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import java.util.ArrayList;
import java.util.List;

/** Serves one request for a partition's committed changes, from the frames in the commit log. */
final class ChangeFeed {
  /** The frame bytes that one task of the loop examines. */
  private static final int MAX_EXAMINED_BYTES = 512 << 10;

  private static final int FRAME_OVERHEAD_BYTES = 256;

  private final RequestSupport support;
  private final Replica replica;
  private final RequestContext context;
  private final String partition;
  private final long afterCsn;
  private final int limit;
  private final Responder<ChangePage> responder;
  private final List<RecordResult> changes = new ArrayList<>();
  private long examinedCsn;

  ChangeFeed(
      RequestSupport support,
      RequestContext context,
      String partition,
      long afterCsn,
      int limit,
      Responder<ChangePage> responder) {
    this.support = support;
    this.replica = support.replica();
    this.context = context;
    this.partition = partition;
    this.afterCsn = afterCsn;
    this.limit = limit;
    this.responder = responder;
    this.examinedCsn = afterCsn;
  }

  void start(long waitMillis) {
    support
        .waiters()
        .awaitCommits(
            waitMillis,
            this::tryRespond,
            () -> respond(new ChangePage(afterCsn, examinedCsn, changes)));
  }

  private boolean tryRespond() {
    CommittedPrefix prefix = replica.getPrefix();
    String site = support.identity().siteName();
    if (!CommittedReads.canRead(prefix.getCatalog(), site, partition)) {
      responder.refuse(Refusal.createReadForbidden(site, partition));
    } else if (!prefix.holdsPartition(partition)) {
      responder.refuse(
          new Refusal(
              ErrorCode.FAILED_PRECONDITION,
              "this node does not hold partition " + partition + "; ask a commit node",
              "partition",
              0));
    } else if (examinedCsn >= prefix.getCsn()) {
      return false;
    } else if (examinedCsn < replica.getCommitLog().getStartCsn()) {
      ChangePage page = CommittedReads.listChangesFromState(prefix.getState(), partition, afterCsn);
      if (page == null) {
        responder.refuse(CommittedReads.createChangesExpired(afterCsn));
      } else {
        respond(page);
      }
    } else {
      examineFrames(prefix.getCsn());
      if (changes.isEmpty() && examinedCsn >= prefix.getCsn()) {
        return false;
      }
      respond(new ChangePage(afterCsn, examinedCsn, changes));
    }
    return true;
  }

  private void examineFrames(long publishedCsn) {
    long bytes = 0;
    while (examinedCsn < publishedCsn && changes.size() < limit && bytes < MAX_EXAMINED_BYTES) {
      Frame frame = replica.getCommitLog().readFrameAfter(examinedCsn);
      if (frame == null) {
        return;
      }
      for (ByteString chunk : frame.getChunksList()) {
        List<Effect> effects = EffectChunks.decode(chunk);
        if (!effects.isEmpty() && effects.getFirst().key().getPartition().equals(partition)) {
          for (Effect effect : effects) {
            if (effect.version() > examinedCsn && !SessionMarks.isMark(effect.key())) {
              changes.add(CommittedReads.toResult(effect, frame.getToCsn()));
            }
          }
        }
      }
      examinedCsn = frame.getToCsn();
      bytes += frame.getSerializedSize() + FRAME_OVERHEAD_BYTES;
    }
  }

  private void respond(ChangePage page) {
    responder.respond(page, support.guarantees().issueReadToken(context.token(), false));
  }
}
