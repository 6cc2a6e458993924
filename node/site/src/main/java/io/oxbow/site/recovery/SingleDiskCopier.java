package io.oxbow.site.recovery;

import io.oxbow.engine.Histories;
import io.oxbow.replication.Entry;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.RecoveryMessage;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.site.log.SingleDiskRange;
import io.oxbow.site.peer.PeerState;
import io.oxbow.site.replica.Replica;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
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
  private final BooleanSupplier hasLogsToSalvage;
  private final long maxSampleCount;

  /** The first precedes any failure of a peer that has not been detected yet. */
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  /** Each peer's {@link PeerState#getLinkCount} at the previous tick. */
  private final Map<String, Long> linkCountsByPeer = new HashMap<>();

  private SingleDiskRange range;
  private @Nullable MessageLink link;
  private RetainedSender sender;
  private int attemptCount;

  /** The only node that has taken a full copy. A second follows, so that two disks have it. */
  private @Nullable String firstReceiver;

  /** The CSN at which this node was removed from its site and had no write to upload, or 0. */
  private long drainedCsn;

  /** Blocks on the disk. */
  public SingleDiskCopier(
      Environment environment,
      RetainedCopier.Parts parts,
      BooleanSupplier hasLogsToSalvage,
      long failureTimeoutMillis) {
    this.environment = environment;
    this.parts = parts;
    this.hasLogsToSalvage = hasLogsToSalvage;
    maxSampleCount = 2 + 2 * failureTimeoutMillis / TICK_MILLIS;
    range = SingleDiskRange.read(parts.disk());
    sender = createSender();
  }

  public void start() {
    scheduleTick();
  }

  /**
   * Returns whether a recovery may need writes that only this node retains. It is false only after
   * the copy that follows a removal, since a node may not have learned of its removal yet.
   */
  public boolean hasUncopiedWrites() {
    return drainedCsn == 0 || !range.firstTimestamps().isEmpty();
  }

  private void scheduleTick() {
    samples.add(new Sample(readOwnTimestamp(), parts.replica().getCsn()));
    if (samples.size() > maxSampleCount) {
      samples.removeFirst();
    }
    environment.getMainLoop().schedule(TICK_MILLIS, this::runTick);
  }

  private void runTick() {
    if (parts.membership().isRemoved()) {
      copyAfterRemoval();
    } else {
      drainedCsn = 0;
      firstReceiver = null;
      copyToReturnedPeer();
    }
    scheduleTick();
  }

  /**
   * The site's nodes stopped taking this node's entries before it learned of its removal. The copy
   * has every retained entry, since those nodes may also have missed earlier ones.
   */
  private void copyAfterRemoval() {
    Replica replica = parts.replica();
    if (drainedCsn == 0
        || Histories.getGeneration(drainedCsn) != Histories.getGeneration(replica.getCsn())) {
      if (link != null) {
        link.close();
      }
      if (!range.hasOrigin(replica.getOriginId())) {
        Sample first = samples.getFirst();
        storeRange(range.withOrigin(replica.getOriginId(), first.timestamp() + 1, first.csn()));
      }
      boolean isDrained =
          replica.getTail().getWriteCount() == 0 && !hasLogsToSalvage.getAsBoolean();
      drainedCsn = isDrained ? replica.getCsn() : 0;
    } else {
      List<PeerState> peers = parts.sitePeers();
      startCopy(
          peers.stream()
              .filter(peer -> peers.size() == 1 || !peer.getIdentity().name().equals(firstReceiver))
              .toList());
    }
  }

  private void copyToReturnedPeer() {
    long historyId = parts.replica().getCommitLog().getPosition().getHistoryId();
    List<PeerState> peers =
        parts.sitePeers().stream()
            .filter(
                peer -> peer.isAcknowledging() && peer.getPosition().getHistoryId() == historyId)
            .toList();
    // A peer may restart before its failure is detected, and miss what has committed meanwhile.
    boolean hasContinuousPeer = false;
    for (PeerState peer : parts.sitePeers()) {
      Long previous = linkCountsByPeer.put(peer.getIdentity().name(), peer.getLinkCount());
      hasContinuousPeer |= peers.contains(peer) && Objects.equals(previous, peer.getLinkCount());
    }
    if (hasContinuousPeer) {
      startCopy(peers);
    } else {
      extendRange();
    }
  }

  private void startCopy(List<PeerState> peers) {
    if (link == null && !peers.isEmpty() && !range.firstTimestamps().isEmpty()) {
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
    if (drainedCsn == 0) {
      sender.sendChunk(opened, range.fromCsn());
    } else {
      opened.send(
          Envelope.newBuilder()
              .setRecovery(RecoveryMessage.newBuilder().setDrainedCsn(drainedCsn)));
    }
  }

  @Override
  public void onMessage(MessageLink target, Envelope message) {
    if (message.getRecovery().hasCopyFromCsn() && drainedCsn != 0) {
      sender.sendChunk(target, message.getRecovery().getCopyFromCsn());
      return;
    }
    if (!message.getRecovery().hasChunkAcknowledged()) {
      throw new MalformedDataException(
          "unexpected " + message.getRecovery().getBodyCase() + " in a copy of single-disk writes");
    }
    if (sender.hasSentLastChunk()) {
      if (drainedCsn != 0 && firstReceiver == null && parts.sitePeers().size() > 1) {
        firstReceiver = target.getPeerName();
      } else {
        firstReceiver = null;
        storeRange(SingleDiskRange.EMPTY);
      }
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
    Predicate<Entry> isSelected = drainedCsn == 0 ? range::includesEntry : _ -> true;
    return new RetainedSender(environment.getMainLoop(), parts, isSelected, null);
  }

  private void storeRange(SingleDiskRange next) {
    range = next;
    parts.storeLoop().execute(() -> next.write(parts.disk()));
  }
}
