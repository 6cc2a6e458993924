package io.oxbow.bench.commit;

import com.google.protobuf.ByteString;
import io.oxbow.bench.commit.BlockSource.StampedBlock;
import io.oxbow.engine.RecordKey;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.replication.wire.Credit;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.FeedAck;
import io.oxbow.replication.wire.Frame;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.Subscribe;
import io.oxbow.replication.wire.Upload;
import io.oxbow.replication.wire.UploadOpen;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a site's uplink: it uploads blocks against credits, subscribes to the feed, and
 * keeps the chunks for the checker. Owned by its environment's main loop.
 */
final class StandInSite {
  private static final long RECONNECT_MILLIS = 50;

  private final Environment environment;
  private final List<String> members;
  private final RecordKey originKey;
  private final long originId;
  private final String setPartition;
  private final List<StampedBlock> blocks = new ArrayList<>();
  private final Map<String, List<ByteString>> chunksByPartition = new HashMap<>();
  private LongConsumer onCommitted = _ -> {};
  private Position position = Position.getDefaultInstance();
  private int memberIndex;
  private @Nullable MessageLink creditedLink;
  private int sentBlockCount;
  private long unsentWriteCount;
  private long sentBytes;
  private long limitBytes;
  private volatile long committedTimestamp;
  private volatile long csn;
  private volatile long receivedBytes;
  private volatile boolean truncated;

  /** Creates a site that keeps the chunks of its own replica set and of {@code keptPartitions}. */
  StandInSite(
      Environment environment,
      String name,
      long originId,
      List<String> members,
      int memberIndex,
      List<String> keptPartitions) {
    this.environment = environment;
    this.members = members;
    this.memberIndex = memberIndex;
    this.originId = originId;
    SetRecords records = new SetRecords(name);
    originKey = records.createOriginKey(originId);
    setPartition = records.getPartition();
    chunksByPartition.put(setPartition, new ArrayList<>());
    keptPartitions.forEach(partition -> chunksByPartition.put(partition, new ArrayList<>()));
    environment.getMainLoop().execute(this::connectFeed);
  }

  /** Any thread may call this and the next three. */
  long getCommittedTimestamp() {
    return committedTimestamp;
  }

  long getCsn() {
    return csn;
  }

  long getReceivedBytes() {
    return receivedBytes;
  }

  /** Returns whether the site fell behind the retained log, which it cannot recover from. */
  boolean isTruncated() {
    return truncated;
  }

  /** Returns the kept chunks. Call it once the loop has stopped. */
  Map<String, List<ByteString>> getChunksByPartition() {
    return chunksByPartition;
  }

  /** Calls {@code listener} with each new committed timestamp. */
  void setCommitListener(LongConsumer listener) {
    onCommitted = listener;
  }

  void addBlocks(List<StampedBlock> added) {
    blocks.addAll(added);
    added.forEach(each -> unsentWriteCount += each.block().getWriteCount());
    sendBlocks();
  }

  private void sendBlocks() {
    while (creditedLink != null && sentBlockCount < blocks.size() && sentBytes < limitBytes) {
      Upload.Builder upload = Upload.newBuilder().setBlock(blocks.get(sentBlockCount++).block());
      sentBytes += upload.getBlock().getRawBytes();
      unsentWriteCount -= upload.getBlock().getWriteCount();
      creditedLink.send(
          Envelope.newBuilder().setUpload(upload.setUnsentWriteCount(unsentWriteCount)));
    }
  }

  private void receiveCredit(MessageLink link, Credit credit) {
    if (creditedLink == null) {
      creditedLink = link;
      sentBytes = 0;
      long resumeTimestamp = Vectors.fromWire(credit.getCommitted()).getTimestamp(originId);
      while (sentBlockCount > 0 && blocks.get(sentBlockCount - 1).timestamp() > resumeTimestamp) {
        unsentWriteCount += blocks.get(--sentBlockCount).block().getWriteCount();
      }
    }
    limitBytes = credit.getLimitBytes();
    sendBlocks();
  }

  private void receiveFrame(Frame frame) {
    for (ByteString chunk : frame.getChunksList()) {
      String partition = EffectChunks.readPartition(chunk);
      List<ByteString> kept = chunksByPartition.get(partition);
      if (kept != null) {
        kept.add(chunk);
      }
      if (partition.equals(setPartition)) {
        for (Effect effect : EffectChunks.decode(chunk)) {
          if (effect.key().equals(originKey)) {
            committedTimestamp = SetRecords.decodeTimestamp(effect.getLiveValue());
            onCommitted.accept(committedTimestamp);
            discardCommittedBlocks();
          }
        }
      }
    }
    long totalBytes = receivedBytes + frame.getSerializedSize();
    receivedBytes = totalBytes;
    csn = frame.getToCsn();
  }

  /** A committed block is never sent again, and a long run needs its memory for the feed. */
  private void discardCommittedBlocks() {
    int committedCount = 0;
    while (committedCount < sentBlockCount
        && blocks.get(committedCount).timestamp() <= committedTimestamp) {
      committedCount++;
    }
    blocks.subList(0, committedCount).clear();
    sentBlockCount -= committedCount;
  }

  private void connectFeed() {
    connect(members.get(memberIndex++ % members.size()), Channel.FEED, new FeedHandler());
  }

  private void connect(String member, Channel channel, MessageLink.Handler handler) {
    var _ =
        MessageLink.connect(
            environment,
            environment.getMainLoop(),
            MessageLink.Timeouts.DEFAULT,
            member,
            channel,
            handler);
  }

  private final class UploadHandler implements MessageLink.Handler {
    private String leader = "";

    @Override
    public void onOpen(MessageLink link) {
      link.send(
          Envelope.newBuilder()
              .setUploadOpen(UploadOpen.newBuilder().setHistoryId(position.getHistoryId())));
    }

    @Override
    public void onMessage(MessageLink link, Envelope message) {
      if (message.hasCredit()) {
        receiveCredit(link, message.getCredit());
      } else {
        leader = message.getNotLeader().getLeaderName();
        link.close();
      }
    }

    @Override
    public void onClose(MessageLink link) {
      creditedLink = null;
      String next =
          leader.isEmpty() ? members.get(environment.getRandom().nextInt(members.size())) : leader;
      environment
          .getMainLoop()
          .schedule(RECONNECT_MILLIS, () -> connect(next, Channel.UPLOAD, new UploadHandler()));
    }
  }

  private final class FeedHandler implements MessageLink.Handler {
    @Override
    public void onOpen(MessageLink link) {
      link.send(
          Envelope.newBuilder()
              .setSubscribe(Subscribe.newBuilder().setPosition(position.toBuilder().setCsn(csn))));
    }

    @Override
    public void onMessage(MessageLink link, Envelope message) {
      if (message.hasFrame()) {
        receiveFrame(message.getFrame());
        link.send(Envelope.newBuilder().setFeedAck(FeedAck.newBuilder().setCsn(csn)));
      } else if (position.getHistoryId() == 0) {
        // The group is new, so its log still starts at CSN 0 and replaces the snapshot.
        position = message.getSnapshotRequired().getTarget();
        onOpen(link);
        connect(members.getFirst(), Channel.UPLOAD, new UploadHandler());
      } else {
        truncated = true;
      }
    }

    @Override
    public void onClose(MessageLink link) {
      environment.getMainLoop().schedule(RECONNECT_MILLIS, StandInSite.this::connectFeed);
    }
  }
}
