package io.oxbow.consensus;

import io.oxbow.consensus.LogStatus.Phase;
import io.oxbow.consensus.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.storage.Disk;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves calls from any thread to the Raft loop, which owns this object's state, and hosts the
 * {@link Member}. There is no member until {@link GroupDiscovery} has joined a group.
 */
final class MemberHost implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(MemberHost.class);

  private final MemberContext context;
  private final PauseDetector pauses;
  private final MetadataFile metadata;
  private final long appliedIndex;
  private final GroupLinks links;
  private final GroupDiscovery discovery;
  private final Set<String> foreignPeers = new HashSet<>();
  private @Nullable Member member;
  private volatile boolean closed;
  private volatile boolean caughtUp;
  private volatile LogStatus status;
  private volatile MemberHealth health = MemberHealth.NO_QUORUM;
  private volatile long quorumWallClockMillis;
  private volatile Protection protection;
  private volatile int overrideId;

  /** The monotonic time at which the Raft loop last set {@link #health}. */
  private volatile long lastTickMillis;

  private volatile long stalledTicks;

  private MemberHost(MemberContext context, MetadataFile metadata, long appliedIndex) {
    this.context = context;
    this.metadata = metadata;
    this.appliedIndex = appliedIndex;
    this.links =
        new GroupLinks(context, Channel.CONSENSUS, context.raftLoop(), this::handleMessage);
    this.discovery = new GroupDiscovery(context.name(), metadata, links, appliedIndex > 0);
    this.status = createDiscoveryStatus();
    this.protection =
        new WitnessGate(context, metadata, /* hasLoggedWitnesses= */ false).describeProtection();
    this.pauses = new PauseDetector(context.environment().getClock(), context.getHeartbeatMillis());
    this.lastTickMillis = context.getMonotonicMillis();
  }

  static MemberHost open(MemberContext context, long appliedIndex) {
    MetadataFile metadata = LogRepair.loadMetadata(context, appliedIndex);
    if (metadata == null) {
      metadata = MetadataFile.createWithoutGroup(context.disk(), context.environment().getRandom());
    }
    checkStateReachesLog(context.disk(), metadata, appliedIndex);
    MemberHost host = new MemberHost(context, metadata, appliedIndex);
    if (metadata.hasJoined()) {
      host.member = host.createMember();
    }
    context.raftLoop().execute(host::start);
    return host;
  }

  @Override
  public void propose(long term, List<byte[]> commands) {
    for (byte[] command : commands) {
      if (command.length == 0 || command.length > MAX_COMMAND_BYTES) {
        throw new IllegalArgumentException(
            "command has " + command.length + " bytes, expected 1 to " + MAX_COMMAND_BYTES);
      }
    }
    submitEvent(current -> commands.forEach(command -> current.propose(term, command)));
  }

  @Override
  public void acknowledgeDelivery(long index) {
    submitEvent(current -> current.acknowledgeDelivery(index));
  }

  @Override
  public void markStateDurable(long index) {
    submitEvent(current -> current.markStateDurable(index));
  }

  @Override
  public void resignLeadership(long term, String successor, String reason) {
    submitEvent(current -> current.resignLeadership(term, successor, reason));
  }

  @Override
  public void setForwardingDelayed(boolean isDelayed) {
    submitEvent(current -> current.setForwardingDelayed(isDelayed));
  }

  @Override
  public CompletableFuture<Long> requestReadIndex() {
    CompletableFuture<Long> result = new CompletableFuture<>();
    return submitRequest(result, current -> current.requestReadIndex(result));
  }

  @Override
  public boolean isCaughtUp() {
    return caughtUp;
  }

  @Override
  public LogStatus getStatus() {
    return status;
  }

  @Override
  public MemberHealth getHealth() {
    long missedTickCount =
        (pauses.recordActivity() - lastTickMillis) / context.getHeartbeatMillis();
    if (missedTickCount > HealthMonitor.MAX_LAG_TICKS) {
      return MemberHealth.BLOCKED;
    }
    // A process that runs only briefly may be paused again before the tick that would count this.
    return missedTickCount > 1 && missedTickCount - 1 + stalledTicks > HealthMonitor.MAX_LAG_TICKS
        ? MemberHealth.LAGGING
        : health;
  }

  @Override
  public long getQuorumWallClockMillis() {
    return quorumWallClockMillis;
  }

  @Override
  public CompletableFuture<Void> replaceMember(String oldMember, String newMember) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    return submitRequest(result, current -> current.replaceMember(oldMember, newMember, result));
  }

  @Override
  public Protection getProtection() {
    return protection;
  }

  @Override
  public void reportBackups(long oldestIndex, long newestIndex) {
    submitEvent(
        current -> current.reportBackups(new WitnessReplication.Backups(oldestIndex, newestIndex)));
  }

  @Override
  public CompletableFuture<Void> foundWitnesses() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    return submitRequest(result, current -> current.foundWitnesses(result));
  }

  @Override
  public CompletableFuture<Boolean> suspendProtection() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    return submitRequest(result, current -> current.suspendProtection(result));
  }

  @Override
  public CompletableFuture<Void> overrideRestartRule() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    return submitRequest(result, current -> current.overrideRestartRule(result));
  }

  @Override
  public int getOverrideId() {
    return overrideId;
  }

  @Override
  public CompletableFuture<Void> close() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    CompletableFuture<Void> relayed = relayToListenerLoop(result);
    context.raftLoop().execute(() -> closeMember(() -> result.complete(null)));
    return relayed;
  }

  /** A state that ends before the log starts needs a checkpoint: a downloaded one, or a peer's. */
  private static void checkStateReachesLog(Disk disk, MetadataFile metadata, long appliedIndex) {
    if (metadata.getContent().getInstallPending()
        && !disk.exists(DiskLayout.INCOMING_CHECKPOINT_DIRECTORY)) {
      metadata.update(content -> content.setInstallPending(false));
    }
    long baseIndex = metadata.getContent().getBase().getIndex();
    if (appliedIndex < baseIndex
        && !metadata.getContent().getInstallPending()
        && metadata.hasSoleVoter()) {
      throw LogRepair.createSoleVoterError(
          "the state ends at entry %d, but the log starts after entry %d"
              .formatted(appliedIndex, baseIndex));
    }
  }

  private LogStatus createDiscoveryStatus() {
    return new LogStatus(
        discovery.getPhase(),
        0,
        0,
        null,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        1,
        0,
        0,
        0,
        0);
  }

  private Member createMember() {
    Member created = new Member(context, metadata, links, appliedIndex, this::publishStatus);
    status = created.createStatus();
    return created;
  }

  private void start() {
    links.setTargets(context.peerNames());
    links.start();
    if (member != null) {
      member.start();
    }
    // The time that the start took is no pause.
    var _ = pauses.takeMissedIntervalCount();
    runTick();
  }

  private void runTick() {
    if (!closed) {
      if (member == null) {
        discovery.runTick();
        status = createDiscoveryStatus();
      }
      long missedTicks = pauses.takeMissedIntervalCount();
      runOnMember(running -> running.runTick(missedTicks));
      health = member == null ? MemberHealth.NO_QUORUM : member.getHealth();
      stalledTicks = member == null ? 0 : member.getOwnStalledTicks();
      protection = member == null ? protection : member.describeProtection();
      quorumWallClockMillis = member == null ? 0 : member.computeQuorumWallClockMillis();
      lastTickMillis = context.getMonotonicMillis();
      context.raftLoop().schedule(context.getHeartbeatMillis(), this::runTick);
    }
  }

  private void closeMember(Runnable onClosed) {
    closed = true;
    links.close();
    if (member == null) {
      onClosed.run();
    } else {
      member.close(onClosed);
      member = null;
    }
  }

  private void handleMessage(String sender, byte[] bytes) {
    Envelope message = WireFormat.decodeEnvelope(bytes);
    if (member == null) {
      discovery.handleMessage(sender, message);
      if (metadata.hasJoined()) {
        member = createMember();
        member.start();
      }
    }
    long historyId = metadata.getContent().getGroup().getHistoryId();
    if (message.hasJoinRequest()) {
      runOnMember(current -> current.handleJoinRequest(sender));
    } else if (message.getHistoryId() == historyId) {
      runOnMember(current -> current.handleMessage(sender, message));
    } else if (historyId != 0 && foreignPeers.add(sender)) {
      LOG.error(
          "ignoring {}, whose history {} differs from this member's {}",
          sender,
          HexFormat.of().toHexDigits(message.getHistoryId()),
          HexFormat.of().toHexDigits(historyId));
    }
  }

  private void publishStatus(LogStatus latest) {
    status = latest;
    if (!caughtUp && latest.phase() == Phase.ACTIVE) {
      // This follows the deliveries that made it true.
      context.listenerLoop().execute(() -> caughtUp = true);
    }
  }

  private void runOnMember(Consumer<Member> action) {
    if (member != null) {
      action.accept(member);
      overrideId = metadata.getContent().getRuleOverride().getId();
      member.scheduleAdvance();
    }
  }

  private void submitEvent(Consumer<Member> action) {
    context.raftLoop().execute(() -> runOnMember(action));
  }

  private <T> CompletableFuture<T> submitRequest(
      CompletableFuture<T> result, Consumer<Member> action) {
    CompletableFuture<T> relayed = relayToListenerLoop(result);
    context
        .raftLoop()
        .execute(
            () -> {
              if (member == null) {
                String reason =
                    closed
                        ? " is closed"
                        : " has joined no group, and is in phase " + status.phase();
                result.completeExceptionally(new ConsensusException(context.name() + reason));
              }
              runOnMember(action);
            });
    return relayed;
  }

  /** Unlike {@code whenCompleteAsync} alone, this does not wrap the exception. */
  private <T> CompletableFuture<T> relayToListenerLoop(CompletableFuture<T> result) {
    CompletableFuture<T> relayed = new CompletableFuture<>();
    var _ =
        result.whenCompleteAsync(
            (value, failure) -> {
              if (failure == null) {
                relayed.complete(value);
              } else {
                relayed.completeExceptionally(failure);
              }
            },
            context.listenerLoop());
    return relayed;
  }
}
