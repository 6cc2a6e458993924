package io.oxbow.bench.commit;

import com.google.protobuf.ByteString;
import io.oxbow.bench.commit.BlockSource.StampedBlock;
import io.oxbow.bench.load.LoadException;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.Entry;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.PathEstimate;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.snapshot.ChangedKeys;
import io.oxbow.replication.snapshot.SnapshotReceiver;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.FeedAck;
import io.oxbow.replication.wire.Frame;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.replication.wire.Subscribe;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.peer.ReconnectingLink;
import io.oxbow.site.uplink.LeaderWatch;
import io.oxbow.site.uplink.Uploader;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a site's uplink. It uploads with a site's own {@link Uploader}, subscribes to the
 * feed, and keeps the chunks for the checker instead of applying them. Owned by its environment's
 * main loop.
 */
final class StandInSite implements MessageLink.Handler, SnapshotReceiver.Listener, AutoCloseable {
  // A site node's intervals with default settings.
  private static final long TICK_MILLIS = 150;
  private static final int TICKS_PER_REPORT = 7;
  private static final long ACKNOWLEDGEMENT_BYTES = 16 << 10;

  private final Environment environment;
  private final EventLoop loop;
  private final StandInTail tail;
  private final RecordKey originKey;
  private final String setPartition;
  private final Map<String, ChunkFile> chunkFiles;
  private final Uploader uploader;
  private final ReconnectingLink feed;
  private final LeaderWatch leaderWatch;
  private LongConsumer onCommitted = _ -> {};
  private Position position = Position.getDefaultInstance();
  private long unacknowledgedBytes;
  private long tickCount;
  private boolean isConnected;
  private final AtomicInteger snapshotCount = new AtomicInteger();
  private volatile @Nullable StandInSnapshots snapshots;

  /** Creates a disconnected site that keeps the chunks of the partitions in {@code chunkFiles}. */
  StandInSite(
      Environment environment,
      SiteIdentity identity,
      long originId,
      Map<String, ChunkFile> chunkFiles) {
    this.environment = environment;
    this.chunkFiles = chunkFiles;
    loop = environment.getMainLoop();
    tail = new StandInTail(originId);
    SetRecords records = new SetRecords(identity.siteName());
    originKey = records.createOriginKey(originId);
    setPartition = records.getPartition();
    uploader =
        new Uploader(
            environment, identity, tail, new PathEstimate(), Runnable::run, this::sendNextBlock);
    feed =
        new ReconnectingLink(
            environment,
            Channel.FEED,
            identity.commitNodeNames(),
            identity.siteName().hashCode(),
            this);
    leaderWatch = new LeaderWatch(environment, identity, feed, uploader.getConnection());
    loop.schedule(
        environment.getRandom().nextLong(TICK_MILLIS * TICKS_PER_REPORT), this::handleTick);
  }

  StandInTail getTail() {
    return tail;
  }

  String getUploadMember() {
    return getMemberName(uploader.getConnection());
  }

  String getFeedMember() {
    return getMemberName(feed);
  }

  private static String getMemberName(ReconnectingLink connection) {
    MessageLink link = connection.getOpenLink();
    return link == null ? "" : link.getPeerName();
  }

  /** Lets the site return from behind the log. Any thread may call this and the next method. */
  void enableSnapshots(Path directory) {
    snapshots = new StandInSnapshots(environment, directory, this);
  }

  int getSnapshotCount() {
    return snapshotCount.get();
  }

  /**
   * Asks whether {@code member} would send a snapshot. It blocks, so only other threads call it.
   */
  boolean isBehindLog(String member) {
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    MessageLink.Handler handler =
        new MessageLink.Handler() {
          @Override
          public void onOpen(MessageLink link) {
            sendSubscribe(link);
          }

          @Override
          public void onMessage(MessageLink link, Envelope message) {
            answer.complete(message.hasSnapshotRequired());
            link.close();
          }

          @Override
          public void onClose(MessageLink link) {
            answer.complete(false);
          }
        };
    loop.execute(
        () -> {
          var _ =
              MessageLink.connect(
                  environment, loop, MessageLink.Timeouts.DEFAULT, member, Channel.FEED, handler);
        });
    return answer.join();
  }

  /** Calls {@code listener} with each new committed timestamp. */
  void setCommitListener(LongConsumer listener) {
    onCommitted = listener;
  }

  void setConnected(boolean connected) {
    feed.setEnabled(connected);
    uploader.setEnabled(connected && tail.getHistoryId() != 0);
    isConnected = connected;
  }

  void addBlock(StampedBlock block) {
    tail.addBlock(block);
    sendNextBlock();
  }

  void addEntry(Entry entry) {
    tail.addEntry(entry);
    sendNextBlock();
  }

  @Override
  public void onOpen(MessageLink link) {
    if (snapshots == null || !snapshots.getReceiver().isActive()) {
      unacknowledgedBytes = 0;
      sendSubscribe(link);
    }
  }

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    switch (message.getBodyCase()) {
      case FRAME -> receiveFrame(message.getFrame());
      case SNAPSHOT_REQUIRED ->
          handleSnapshotRequired(link, message.getSnapshotRequired().getTarget());
      case FEED_REDIRECT -> feed.prepareSwitch(message.getFeedRedirect(), /* isRequired= */ true);
      case FEED_OFFER -> feed.prepareSwitch(message.getFeedOffer(), /* isRequired= */ false);
      case SNAPSHOT_CHUNK -> receiveSnapshotChunk(message.getSnapshotChunk());
      default -> throw new LoadException("a stand-in's feed link got " + message.getBodyCase());
    }
  }

  @Override
  public void onClose(MessageLink link) {
    if (snapshots != null) {
      snapshots.getReceiver().stopTransfer();
    }
  }

  @Override
  public void onInstalled(Position installed, @Nullable ChangedKeys changedKeys) {
    snapshotCount.incrementAndGet();
    position = installed;
    tail.setCsn(installed.getCsn());
    Effect origin = Objects.requireNonNull(snapshots).findRecord(originKey);
    if (origin != null) {
      markCommitted(origin);
    }
    MessageLink link = feed.getOpenLink();
    if (link != null) {
      onOpen(link);
    }
  }

  @Override
  public void onRefused(String reason) {
    throw new LoadException("a snapshot was refused: " + reason);
  }

  /** Call it once the loops have stopped. */
  @Override
  public void close() {
    if (snapshots != null) {
      snapshots.close();
    }
  }

  private void sendSubscribe(MessageLink link) {
    link.send(
        Envelope.newBuilder().setSubscribe(Subscribe.newBuilder().setPosition(getPosition())));
  }

  private Position getPosition() {
    return position.toBuilder().setCsn(tail.getCsn()).build();
  }

  private void receiveSnapshotChunk(SnapshotChunk chunk) {
    ChunkFile file = chunkFiles.get(chunk.getRange().getPartition());
    if (file != null) {
      file.appendSnapshotChunk(chunk);
    }
    Objects.requireNonNull(snapshots).getReceiver().onChunk(chunk);
  }

  private void markCommitted(Effect origin) {
    tail.markCommitted(SetRecords.decodeTimestamp(origin.getLiveValue()));
    onCommitted.accept(tail.getCommittedTimestamp());
  }

  private void handleSnapshotRequired(MessageLink link, Position target) {
    if (snapshots != null) {
      snapshots.startTransfer(link, getPosition(), target);
      return;
    }
    if (tail.getHistoryId() != 0) {
      throw new LoadException(
          "the log no longer has CSN "
              + tail.getCsn()
              + "; raise log.retention_bytes, or use --truncated");
    }
    // A new group has only its catalog and its loaded records, which the stand-ins compute.
    position = target;
    tail.setCsn(target.getCsn());
    tail.setHistoryId(target.getHistoryId());
    onOpen(link);
    uploader.setEnabled(true);
  }

  private void sendNextBlock() {
    uploader.sendNextBlock();
  }

  private void handleTick() {
    acknowledgeFrames();
    leaderWatch.handleTick(isConnected);
    if (++tickCount % TICKS_PER_REPORT == 0) {
      uploader.sendReport();
    }
    loop.schedule(TICK_MILLIS, this::handleTick);
  }

  private void acknowledgeFrames() {
    MessageLink link = feed.getOpenLink();
    if (link != null && unacknowledgedBytes > 0) {
      unacknowledgedBytes = 0;
      link.send(Envelope.newBuilder().setFeedAck(FeedAck.newBuilder().setCsn(tail.getCsn())));
    }
  }

  private void receiveFrame(Frame frame) {
    tail.setCsn(frame.getToCsn());
    frame.getChunksList().forEach(this::receiveChunk);
    unacknowledgedBytes += frame.getSerializedSize();
    if (unacknowledgedBytes >= ACKNOWLEDGEMENT_BYTES) {
      acknowledgeFrames();
    }
  }

  private void receiveChunk(ByteString chunk) {
    String partition = EffectChunks.readPartition(chunk);
    ChunkFile file = chunkFiles.get(partition);
    if (file != null) {
      file.appendChunk(chunk);
    }
    if (partition.equals(setPartition)) {
      for (Effect effect : EffectChunks.decode(chunk)) {
        if (effect.key().equals(originKey)) {
          markCommitted(effect);
        }
      }
    }
  }
}
