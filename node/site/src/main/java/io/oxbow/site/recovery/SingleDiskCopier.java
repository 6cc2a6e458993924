package io.oxbow.site.recovery;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.site.log.SingleDiskRange;
import io.oxbow.site.peer.PeerState;
import io.oxbow.site.replica.Replica;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a peer the writes that this node accepted while it was alone. No peer receives an entry
 * that has committed, so a recovery would otherwise depend on this one disk. Owned by the main
 * loop.
 */
public final class SingleDiskCopier implements MessageLink.Handler {
  private static final long TICK_MILLIS = 250;

  /** Entries that the node accepts later have higher timestamps, and commit at higher CSNs. */
  private record Sample(long timestamp, long csn) {}

  private final Environment environment;
  private final RetainedCopier.Parts parts;
  private final long maxSampleCount;

  /** The first precedes any failure of a peer that has not been detected yet. */
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  private SingleDiskRange range;
  private @Nullable MessageLink link;
  private RetainedSender sender;
  private int attemptCount;

  /** Blocks on the disk. */
  public SingleDiskCopier(
      Environment environment, RetainedCopier.Parts parts, long failureTimeoutMillis) {
    this.environment = environment;
    this.parts = parts;
    maxSampleCount = 2 + 2 * failureTimeoutMillis / TICK_MILLIS;
    range = SingleDiskRange.read(parts.disk());
    sender = createSender();
  }

  public void start() {
    scheduleTick();
  }

  private void scheduleTick() {
    samples.add(new Sample(readOwnTimestamp(), parts.replica().getCsn()));
    if (samples.size() > maxSampleCount) {
      samples.removeFirst();
    }
    environment.getMainLoop().schedule(TICK_MILLIS, this::runTick);
  }

  private void runTick() {
    long historyId = parts.replica().getCommitLog().getPosition().getHistoryId();
    List<PeerState> peers =
        parts.sitePeers().stream()
            .filter(
                peer -> peer.isAcknowledging() && peer.getPosition().getHistoryId() == historyId)
            .toList();
    if (peers.isEmpty()) {
      extendRange();
    } else if (link == null && !range.firstTimestamps().isEmpty()) {
      sender = createSender();
      link =
          MessageLink.connect(
              environment,
              environment.getMainLoop(),
              MessageLink.Timeouts.DEFAULT,
              peers.get(Math.floorMod(attemptCount++, peers.size())).getIdentity().name(),
              Channel.RECOVERY,
              this);
    }
    scheduleTick();
  }

  private void extendRange() {
    if (link != null) {
      // Its scan omits the entries that follow.
      link.close();
    }
    long originId = parts.replica().getOriginId();
    Sample first = samples.getFirst();
    if (!range.hasOrigin(originId) && readOwnTimestamp() > first.timestamp()) {
      storeRange(range.withOrigin(originId, first.timestamp() + 1, first.csn()));
    }
  }

  private long readOwnTimestamp() {
    Replica replica = parts.replica();
    return Math.max(
        replica.getTail().getReceivedVector().getTimestamp(replica.getOriginId()),
        replica.getCommittedVector().getTimestamp(replica.getOriginId()));
  }

  @Override
  public void onOpen(MessageLink opened) {
    sender.sendChunk(opened, range.fromCsn());
  }

  @Override
  public void onMessage(MessageLink target, Envelope message) {
    if (!message.getRecovery().hasChunkAcknowledged()) {
      throw new MalformedDataException(
          "unexpected " + message.getRecovery().getBodyCase() + " in a copy of single-disk writes");
    }
    if (sender.hasSentLastChunk()) {
      storeRange(SingleDiskRange.EMPTY);
      target.close();
    } else {
      sender.sendChunk(target, range.fromCsn());
    }
  }

  @Override
  public void onClose(MessageLink closed) {
    sender.onClose(closed);
    link = null;
  }

  private RetainedSender createSender() {
    return new RetainedSender(environment.getMainLoop(), parts, range::includesEntry, null);
  }

  private void storeRange(SingleDiskRange next) {
    range = next;
    parts.storeLoop().execute(() -> next.write(parts.disk()));
  }
}
