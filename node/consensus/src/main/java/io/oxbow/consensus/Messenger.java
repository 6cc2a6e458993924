package io.oxbow.consensus;

import io.oxbow.consensus.wire.Envelope;

/** Sends messages of one history, each with the incarnations that the restart rule requires. */
record Messenger(GroupLinks links, RestartRule restartRule, long historyId) {
  /** Sends {@code envelope}, unless it is a Raft message and this member is not admitted yet. */
  void send(String peer, Envelope.Builder envelope) {
    if (envelope.hasReport() || restartRule.isAdmitted()) {
      envelope.setHistoryId(historyId).addAllIncarnations(restartRule.getIncarnations());
      if (restartRule.getOverride().getId() != 0) {
        envelope.setRuleOverride(restartRule.getOverride());
      }
      links.send(peer, WireFormat.encodeMessage(envelope.build()));
    }
  }
}
