package io.oxbow.commit.recovery;

import com.google.protobuf.ByteString;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.Restores;
import io.oxbow.replication.KnownRestores;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.RecoveryMessage;
import io.oxbow.replication.wire.ReportChunk;
import io.oxbow.replication.wire.ReportRequest;
import io.oxbow.replication.wire.StagedChunk;
import io.oxbow.runtime.MalformedDataException;
import java.util.List;
import java.util.Map;

/** The leader's end of one site node's RECOVERY link. Owned by the main loop. */
final class ReportLink {
  /** A node whose disk is stalled must not delay the replay of the other reports for longer. */
  private static final long CHUNK_TIMEOUT_MILLIS = 30_000;

  /** OPENED leads to WAITING. A report alternates between the next two, and returns to WAITING. */
  private enum State {
    OPENED,
    WAITING,
    RECEIVING,
    STAGING,
    RELEASED
  }

  private final MessageLink link;
  private final String replicaSet;
  private State state = State.OPENED;
  private long offeredCsn;
  private Map<String, Long> historyIdsByPeer = Map.of();
  private KnownRestores knownRestores = KnownRestores.NONE;
  private long silentMillis;

  ReportLink(MessageLink link, String replicaSet) {
    this.link = link;
    this.replicaSet = replicaSet;
  }

  String getNodeName() {
    return link.getPeerName();
  }

  String getReplicaSet() {
    return replicaSet;
  }

  List<String> listPeersFollowing(long historyId) {
    return historyIdsByPeer.entrySet().stream()
        .filter(peer -> peer.getValue() == historyId)
        .map(Map.Entry::getKey)
        .toList();
  }

  long getOfferedCsn() {
    return offeredCsn;
  }

  KnownRestores getKnownRestores() {
    return knownRestores;
  }

  boolean hasOffer() {
    return state != State.OPENED;
  }

  boolean isWaiting() {
    return state == State.WAITING;
  }

  boolean isReporting() {
    return state == State.RECEIVING || state == State.STAGING;
  }

  void recordOffer(RecoveryMessage offer) {
    changeState(State.OPENED, State.WAITING);
    offeredCsn = offer.getOfferedCsn();
    knownRestores = KnownRestores.fromWire(offer.getKnownRestores()).selectShared();
    historyIdsByPeer = offer.getHistoryIdsByPeerMap();
  }

  void requestReport(Restores restores, KnownRestores knownRestores) {
    changeState(State.WAITING, State.RECEIVING);
    ReportRequest.Builder request =
        ReportRequest.newBuilder().setKnownRestores(knownRestores.toWire());
    restores
        .listRecords()
        .forEach(each -> request.addRestoreRecords(ByteString.copyFrom(each.encode())));
    sendMessage(RecoveryMessage.newBuilder().setRequest(request));
  }

  StagedChunk receiveChunk(ReportChunk chunk) {
    changeState(State.RECEIVING, State.STAGING);
    return StagedChunk.newBuilder()
        .setNodeName(getNodeName())
        .setReplicaSet(replicaSet)
        .setOfferedCsn(offeredCsn)
        .setChunk(chunk)
        .build();
  }

  void acknowledgeChunk(boolean isLast) {
    changeState(State.STAGING, isLast ? State.WAITING : State.RECEIVING);
    if (!isLast) {
      sendMessage(RecoveryMessage.newBuilder().setChunkAcknowledged(true));
    }
  }

  void rejectChunk() {
    link.closeMalformed(new MalformedDataException("a report chunk could not be staged"));
  }

  /**
   * Lets the node follow the history of {@code restore}. The node closes the link, unless it is
   * retired.
   */
  void release(RestoreRecord restore, long minFollowedCsn) {
    changeState(State.WAITING, State.RELEASED);
    sendMessage(
        RecoveryMessage.newBuilder()
            .setReleasedHistoryId(restore.historyId())
            .setMinFollowedCsn(minFollowedCsn));
  }

  void handleTick(long elapsedMillis) {
    silentMillis =
        state == State.RECEIVING && !link.isReceivingData() ? silentMillis + elapsedMillis : 0;
    if (silentMillis >= CHUNK_TIMEOUT_MILLIS) {
      link.close();
    }
  }

  private void changeState(State expected, State next) {
    if (state != expected) {
      throw new MalformedDataException("the recovery link is " + state + ", expected " + expected);
    }
    state = next;
  }

  private void sendMessage(RecoveryMessage.Builder message) {
    link.send(Envelope.newBuilder().setRecovery(message));
  }
}
