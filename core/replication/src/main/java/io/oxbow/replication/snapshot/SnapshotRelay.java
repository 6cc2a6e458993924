package io.oxbow.replication.snapshot;

import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.replication.wire.SnapshotChunk.Refusal;
import io.oxbow.replication.wire.SnapshotRequest;
import io.oxbow.replication.wire.SnapshotRequest.Range;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Forwards the chunks of one incoming transfer to peers that need the same snapshot, so that they
 * install it together with this node and not after it. Owned by one loop.
 *
 * <p>It is best effort. A peer gets the recent chunks that build on what it has, and requests the
 * rest from this node's own view once that is installed.
 *
 * @param <L> the type of a link to a peer
 */
public final class SnapshotRelay<L> {
  private final long historyId;
  private final long maxRetainedBytes;
  private final Map<L, Peer> peers = new LinkedHashMap<>();

  /** By order of arrival, from 0. */
  private final NavigableMap<Long, RetainedChunk> recentChunks = new TreeMap<>();

  private long chunkCount;
  private long retainedBytes;
  private boolean complete;

  private record RetainedChunk(SnapshotChunk chunk, KeyRange keys) {}

  /** A peer that was offered the snapshot, and its round if it has requested one. */
  private final class Peer {
    private final Consumer<SnapshotChunk> send;
    private final Set<String> partitions = new HashSet<>();
    private RangeVersions versions = new RangeVersions();
    private long requestId;
    private long minimumCsn;
    private long limitBytes;
    private long sentBytes;
    private long nextChunkIndex;

    Peer(Consumer<SnapshotChunk> send) {
      this.send = send;
    }

    void startRound(SnapshotRequest request) {
      requestId = request.getRequestId();
      minimumCsn = request.getMinimumCsn();
      limitBytes = 0;
      sentBytes = 0;
      nextChunkIndex = 0;
      partitions.clear();
      versions = new RangeVersions();
      for (Range range : request.getRangesList()) {
        versions.setCsn(WireRanges.parseKeys(range), range.getSinceCsn());
        partitions.add(range.getPartition());
      }
    }

    void sendChunks() {
      while (sentBytes < limitBytes) {
        Map.Entry<Long, RetainedChunk> next = recentChunks.ceilingEntry(nextChunkIndex);
        if (next == null) {
          return;
        }
        nextChunkIndex = next.getKey() + 1;
        SnapshotChunk chunk = next.getValue().chunk().toBuilder().setRequestId(requestId).build();
        KeyRange keys = next.getValue().keys();
        if (canStage(chunk, keys)) {
          versions.setCsn(keys, chunk.getCsn());
          minimumCsn = chunk.getCsn();
          sentBytes += chunk.getSerializedSize();
          send.accept(chunk);
        }
      }
    }

    void endRound(Refusal refusal, String detail) {
      send.accept(
          SnapshotChunk.newBuilder()
              .setRequestId(requestId)
              .setRefusal(refusal)
              .setRefusalDetail(detail)
              .build());
    }

    private boolean canStage(SnapshotChunk chunk, KeyRange keys) {
      long reachedCsn = versions.getLowestCsn(keys);
      return partitions.contains(chunk.getRange().getPartition())
          && chunk.getCsn() >= minimumCsn
          && chunk.getCsn() > reachedCsn
          && chunk.getRange().getSinceCsn() <= reachedCsn;
    }
  }

  public SnapshotRelay(long historyId, SnapshotSettings settings) {
    this.historyId = historyId;
    maxRetainedBytes = settings.maxWindowBytes();
  }

  /** Notes that the peer on {@code link} is offered the snapshot. */
  public void addPeer(L link, Consumer<SnapshotChunk> send) {
    peers.computeIfAbsent(link, _ -> new Peer(send));
  }

  public void removePeer(L link) {
    peers.remove(link);
  }

  /**
   * Starts or updates a peer's round.
   *
   * @return false if the request is not for this relay
   * @throws MalformedDataException if a range is invalid
   */
  public boolean handleRequest(L link, SnapshotRequest request) {
    Peer peer = peers.get(link);
    if (peer == null) {
      return false;
    }
    if (request.getRangesCount() > 0 && request.getHistoryId() == historyId) {
      peer.startRound(request);
    } else if (request.getRangesCount() > 0 || request.getRequestId() != peer.requestId) {
      return false;
    }
    if (request.getFinished()) {
      peers.remove(link);
    } else {
      peer.limitBytes = Math.max(peer.limitBytes, request.getLimitBytes());
      peer.sendChunks();
      endRoundIfExhausted(link, peer);
    }
    return true;
  }

  /**
   * Takes a chunk of the incoming transfer. The peers check its content themselves.
   *
   * @throws MalformedDataException if its range is invalid
   */
  public void addChunk(SnapshotChunk chunk) {
    if (chunk.getRefusal() != Refusal.NONE) {
      return;
    }
    recentChunks.put(
        chunkCount++, new RetainedChunk(chunk, WireRanges.parseKeys(chunk.getRange())));
    retainedBytes += chunk.getSerializedSize();
    listPeers().forEach(Peer::sendChunks);
    while (retainedBytes > maxRetainedBytes) {
      retainedBytes -= recentChunks.pollFirstEntry().getValue().chunk().getSerializedSize();
    }
  }

  /**
   * Notes that no more chunks will come. Peers still get the retained ones; one that lacks others
   * then starts a new round, which is not for this relay.
   */
  public void markComplete() {
    complete = true;
    new LinkedHashMap<>(peers).forEach(this::endRoundIfExhausted);
  }

  private void endRoundIfExhausted(L link, Peer peer) {
    if (complete && peer.requestId != 0 && recentChunks.ceilingKey(peer.nextChunkIndex) == null) {
      peers.remove(link);
      peer.endRound(Refusal.EXPIRED, "the relay has no more chunks");
    }
  }

  /** Ends the relay after the installation. A peer that lacks chunks then starts a new round. */
  public void finishRounds() {
    listPeers().forEach(peer -> peer.endRound(Refusal.EXPIRED, "the relay has ended"));
  }

  /** Ends the relay because the transfer has stopped. The peers keep what they have staged. */
  public void withdrawOffer() {
    listPeers().forEach(peer -> peer.endRound(Refusal.WITHDRAWN, "the relayed transfer stopped"));
  }

  /** Returns a copy, because sending may close a link and so remove its peer. */
  private List<Peer> listPeers() {
    return new ArrayList<>(peers.values());
  }
}
