package io.oxbow.consensus;

import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.consensus.wire.AppendRequest;
import io.oxbow.consensus.wire.AppendResponse;
import io.oxbow.consensus.wire.Envelope;
import io.oxbow.consensus.wire.Gate;
import io.oxbow.consensus.wire.Membership;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Streams a leader's log to its followers during one term, from the cache or from disk alike. A
 * follower is first probed with empty requests until one matches, and then gets pipelined batches
 * within a window of unsynced bytes. A rejection, as after a lost message, returns it to probing.
 * Owned by the Raft loop.
 */
final class LogSender {
  private static final int WINDOW_BATCH_COUNT = 4;

  /** How far the log may outgrow its retention for a follower that is receiving it. */
  private static final int MAX_LAG_BATCH_COUNT = 64;

  private record SentBatch(long lastIndex, long weightBytes) {}

  private static final class Follower {
    final String name;
    final Deque<SentBatch> window = new ArrayDeque<>();
    long windowBytes;
    boolean probing = true;
    boolean heartbeatDue = true;
    long epoch;

    /** The previous index of the next request. */
    long sentIndex;

    long sentDeliverableIndex;
    long sentReadRound;
    long durableIndex;

    Follower(String name, long sentIndex) {
      this.name = name;
      this.sentIndex = sentIndex;
    }

    void probeAt(long index) {
      heartbeatDue |= !probing || index != sentIndex;
      probing = true;
      epoch++;
      sentIndex = index;
      window.clear();
      windowBytes = 0;
    }
  }

  private final MemberContext context;
  private final EntryLog log;
  private final Messenger messenger;
  private final int term;
  private final SortedMap<String, Follower> followers = new TreeMap<>();
  private @Nullable Membership membership;
  private @Nullable Gate gate;

  LogSender(MemberContext context, EntryLog log, Messenger messenger, int term) {
    this.context = context;
    this.log = log;
    this.messenger = messenger;
    this.term = term;
  }

  /** Returns the index through which {@code member} has synced this leader's log. */
  long getDurableIndex(String member) {
    if (member.equals(context.name())) {
      return log.getDurableIndex();
    }
    Follower follower = followers.get(member);
    return follower == null ? 0 : follower.durableIndex;
  }

  /** Returns the highest index that a majority of the voters has synced. */
  long getMajorityIndex() {
    return Quorums.getQuorumValue(log.getLatestMembership(), this::getDurableIndex);
  }

  /** Returns the last index that can be truncated without making a live follower start over. */
  long getTruncationLimit() {
    ConsensusSettings settings = context.settings();
    long excessBytes = log.getSizeBytes() - settings.retentionBytes();
    long limit = Long.MAX_VALUE;
    if (excessBytes <= (long) MAX_LAG_BATCH_COUNT * settings.maxBatchBytes()) {
      for (Follower follower : followers.values()) {
        if (!follower.probing && messenger.links().isConnected(follower.name)) {
          limit = Math.min(limit, follower.durableIndex);
        }
      }
    }
    return limit;
  }

  void scheduleHeartbeats() {
    followers.values().forEach(follower -> follower.heartbeatDue = true);
  }

  /** Discards the acknowledgements of {@code member}, which has restarted. */
  void forgetMember(String member) {
    followers.remove(member);
    membership = null;
  }

  void handleResponse(String sender, AppendResponse response) {
    Follower follower = followers.get(sender);
    if (follower == null || response.getTerm() != term) {
      return;
    }
    boolean currentEpoch = response.getEpoch() == follower.epoch;
    if (!response.getAccepted()) {
      if (currentEpoch) {
        long retryIndex = Math.min(response.getMatchIndex(), follower.sentIndex);
        follower.probeAt(Math.max(retryIndex, log.getBaseIndex()));
      }
      return;
    }
    follower.durableIndex = Math.max(follower.durableIndex, response.getDurableIndex());
    while (!follower.window.isEmpty()
        && follower.window.getFirst().lastIndex() <= follower.durableIndex) {
      follower.windowBytes -= follower.window.removeFirst().weightBytes();
    }
    if (currentEpoch) {
      follower.probing = false;
      follower.sentIndex = Math.max(follower.sentIndex, response.getMatchIndex());
    }
  }

  /**
   * Sends each follower whatever it lacks: entries, the index that it may deliver, or a heartbeat.
   *
   * @param latestGate null without witnesses
   */
  void sendUpdates(long commitIndex, @Nullable Gate latestGate, long readRound) {
    gate = latestGate;
    updateFollowers();
    for (Follower follower : followers.values()) {
      if (messenger.links().isConnected(follower.name)) {
        sendUpdates(follower, commitIndex, readRound);
      }
    }
  }

  private void sendUpdates(Follower follower, long commitIndex, long readRound) {
    if (follower.sentIndex < log.getBaseIndex()) {
      follower.probeAt(log.getBaseIndex());
    }
    follower.heartbeatDue |= readRound > follower.sentReadRound;
    ConsensusSettings settings = context.settings();
    while (!follower.probing
        && follower.sentIndex < log.getLastIndex()
        && follower.windowBytes < (long) WINDOW_BATCH_COUNT * settings.maxBatchBytes()) {
      long maxIndex =
          Math.min(log.getLastIndex(), follower.sentIndex + settings.maxPendingEntries());
      sendRequest(
          follower, log.readBatch(follower.sentIndex + 1, maxIndex), commitIndex, readRound);
    }
    boolean canDeliverMore =
        follower.sentDeliverableIndex
            < Math.min(getDeliverableIndex(commitIndex), follower.sentIndex);
    if (follower.heartbeatDue || (!follower.probing && canDeliverMore)) {
      sendRequest(follower, List.of(), commitIndex, readRound);
    }
  }

  /** With witnesses, a commit alone is worth no message: its release follows. */
  private long getDeliverableIndex(long commitIndex) {
    return gate == null ? commitIndex : Math.min(commitIndex, gate.getReleasedIndex());
  }

  private void sendRequest(
      Follower follower, List<LogRecord> batch, long commitIndex, long readRound) {
    AppendRequest.Builder request =
        AppendRequest.newBuilder()
            .setTerm(term)
            .setPreviousIndex(follower.sentIndex)
            .setPreviousTerm(log.getTerm(follower.sentIndex))
            .setCommitIndex(commitIndex)
            .setEpoch(follower.epoch)
            .setReadRound(readRound)
            .setIsHeartbeat(follower.heartbeatDue)
            .setIsAtBase(follower.sentIndex == log.getBaseIndex());
    if (gate != null) {
      request.setGate(gate);
    }
    long weightBytes = 0;
    for (LogRecord record : batch) {
      request.addRecords(UnsafeByteOperations.unsafeWrap(record.bytes()));
      weightBytes += record.getWeightBytes();
    }
    messenger.send(follower.name, Envelope.newBuilder().setAppendRequest(request));
    if (!batch.isEmpty()) {
      follower.sentIndex = batch.getLast().index();
      follower.window.addLast(new SentBatch(follower.sentIndex, weightBytes));
      follower.windowBytes += weightBytes;
    }
    follower.heartbeatDue = false;
    follower.sentDeliverableIndex = getDeliverableIndex(commitIndex);
    follower.sentReadRound = readRound;
  }

  private void updateFollowers() {
    Membership latest = log.getLatestMembership();
    if (Objects.equals(latest, membership)) {
      return;
    }
    membership = latest;
    List<String> members = RaftModels.listMembers(latest);
    followers.keySet().retainAll(members);
    for (String member : members) {
      if (!member.equals(context.name())) {
        followers.putIfAbsent(member, new Follower(member, log.getLastIndex()));
      }
    }
  }
}
