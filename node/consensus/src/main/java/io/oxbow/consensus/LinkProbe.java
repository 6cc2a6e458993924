package io.oxbow.consensus;

import static io.oxbow.consensus.MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.consensus.wire.Envelope;
import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.Probe;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A repeatable test of this member's links to other voters. It sends what the leader has delivered
 * in a leader timeout, and a link is fast if it needs a fifth of that time. Owned by the Raft loop.
 */
final class LinkProbe {
  static final int REQUIRED_SPEEDUP = 5;

  private static final int MIN_BACKOFF_TICKS = HEARTBEATS_PER_LEADER_TIMEOUT / 2;
  private static final int MAX_BACKOFF_TICKS = 30 * HEARTBEATS_PER_LEADER_TIMEOUT;

  private final MemberContext context;
  private final Messenger messenger;
  private final PeerReports reports;
  private final Set<String> answeredVoters = new HashSet<>();
  private final Set<String> fastVoters = new HashSet<>();
  private long sentTick;
  private long deadlineMillis = Long.MIN_VALUE;
  private int backoffTicks;

  LinkProbe(MemberContext context, Messenger messenger, PeerReports reports) {
    this.context = context;
    this.messenger = messenger;
    this.reports = reports;
  }

  /** Discards the last probe's result and the backoff. */
  void reset() {
    deadlineMillis = Long.MIN_VALUE;
    fastVoters.clear();
    backoffTicks = 0;
  }

  long getAgeTicks() {
    return reports.getTickCount() - sentTick;
  }

  boolean isBackoffOver() {
    return getAgeTicks() >= backoffTicks;
  }

  boolean hasAnswered(String voter) {
    return answeredVoters.contains(voter);
  }

  boolean isFast(String voter) {
    return fastVoters.contains(voter);
  }

  void sendProbe(Membership membership, Predicate<String> isReceiver, long byteCount) {
    boolean isRetry = getAgeTicks() <= 2L * MAX_BACKOFF_TICKS;
    backoffTicks =
        Math.clamp(isRetry ? 2L * backoffTicks : 0, MIN_BACKOFF_TICKS, MAX_BACKOFF_TICKS);
    sentTick = reports.getTickCount();
    ConsensusSettings settings = context.settings();
    deadlineMillis =
        context.getMonotonicMillis() + settings.leaderTimeoutMillis() / REQUIRED_SPEEDUP;
    answeredVoters.clear();
    fastVoters.clear();
    fastVoters.add(context.name());
    byte[] padding = new byte[Math.clamp(byteCount, 0, settings.maxBatchBytes())];
    Probe.Builder probe =
        Probe.newBuilder().setId(sentTick).setPadding(UnsafeByteOperations.unsafeWrap(padding));
    for (String voter : membership.getVotersList()) {
      if (isReceiver.test(voter) && !voter.equals(context.name())) {
        messenger.send(voter, Envelope.newBuilder().setProbe(probe));
      }
    }
  }

  /** Returns whether the reply answers the last probe by its deadline. */
  boolean recordReply(String sender, long probeId) {
    if (probeId != sentTick) {
      return false;
    }
    answeredVoters.add(sender);
    return context.getMonotonicMillis() <= deadlineMillis && fastVoters.add(sender);
  }
}
