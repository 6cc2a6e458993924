package io.oxbow.consensus;

import io.oxbow.consensus.wire.AppendRequest;
import io.oxbow.consensus.wire.AppendResponse;
import io.oxbow.consensus.wire.Envelope;

/**
 * A follower's responses to append requests. It acknowledges entries only once they are synced, and
 * answers heartbeats meanwhile, so a slow disk does not look like a dead member. Owned by the Raft
 * loop.
 */
final class LogReceiver {
  private final EntryLog log;
  private final Messenger messenger;
  private String leader = "";
  private AppendResponse lastAcceptance = AppendResponse.getDefaultInstance();
  private long acknowledgedIndex;

  LogReceiver(EntryLog log, Messenger messenger) {
    this.log = log;
    this.messenger = messenger;
  }

  /** Completes and sends Raft's {@code response} to {@code request}, now or after a sync. */
  void respond(String sender, AppendRequest request, AppendResponse.Builder response) {
    // A round number means nothing to the leader of another term.
    if (request.getTerm() == response.getTerm()) {
      response.setEpoch(request.getEpoch()).setReadRound(request.getReadRound());
    }
    if (!response.getAccepted()) {
      messenger.send(sender, Envelope.newBuilder().setAppendResponse(response));
      return;
    }
    if (response.getTerm() != lastAcceptance.getTerm()) {
      acknowledgedIndex = 0;
    }
    leader = sender;
    lastAcceptance = response.build();
    if (request.getIsHeartbeat()) {
      sendAcknowledgement();
    }
  }

  /** Acknowledges newly synced entries. A match says nothing once another term has begun. */
  void acknowledgeSyncedEntries(int currentTerm) {
    if (lastAcceptance.getTerm() == currentTerm && getDurableMatchIndex() > acknowledgedIndex) {
      sendAcknowledgement();
    }
  }

  /** Shows the leader that this follower is alive, and tells it nothing new. */
  void repeatAcknowledgement(int currentTerm) {
    if (lastAcceptance.getTerm() == currentTerm) {
      sendAcknowledgement();
    }
  }

  private long getDurableMatchIndex() {
    return Math.min(lastAcceptance.getMatchIndex(), log.getDurableIndex());
  }

  private void sendAcknowledgement() {
    acknowledgedIndex = getDurableMatchIndex();
    AppendResponse.Builder response = lastAcceptance.toBuilder().setDurableIndex(acknowledgedIndex);
    messenger.send(leader, Envelope.newBuilder().setAppendResponse(response));
  }
}
