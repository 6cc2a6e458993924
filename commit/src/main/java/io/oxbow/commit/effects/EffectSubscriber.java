package io.oxbow.commit.effects;

import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.CommandEffects;
import io.oxbow.replication.wire.EffectsStart;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A follower's EFFECTS link to the leader, and what has arrived on it. Executor loop only. */
public final class EffectSubscriber implements MessageLink.Handler {
  /** The link is closed if awaited effects have not arrived one to two ticks later. */
  private static final long TICK_MILLIS = 250;

  /** Effects beyond this are dropped, so a follower that is far behind executes some commands. */
  private static final long MAX_HELD_BYTES = 64 << 20;

  private final Environment environment;
  private final EventLoop loop;
  private final MessageLink.Timeouts timeouts;
  private final String nodeName;
  private final ReplicatedLog log;
  private final Runnable onProgress;
  private final Queue<CommandEffects> held = new ArrayDeque<>();
  private long heldBytes;

  private @Nullable String leaderName;
  private @Nullable MessageLink link;

  /** Null unless the link has started. The next three fields belong to it. */
  private @Nullable EffectsStart start;

  private long receivedIndex;
  private long awaitedIndex;
  private long dueIndex;

  /** {@code onProgress} runs whenever {@link #awaitEffects} may have become false for an index. */
  public EffectSubscriber(
      Environment environment,
      EventLoop loop,
      MessageLink.Timeouts timeouts,
      String nodeName,
      ReplicatedLog log,
      Runnable onProgress) {
    this.environment = environment;
    this.loop = loop;
    this.timeouts = timeouts;
    this.nodeName = nodeName;
    this.log = log;
    this.onProgress = onProgress;
    loop.schedule(TICK_MILLIS, this::runTick);
  }

  public void onLeaderChanged(@Nullable String leader) {
    leaderName = leader;
    disconnect();
    connect();
  }

  /** Returns whether the leader has yet to answer for an upload command, and starts its timeout. */
  public boolean awaitEffects(long index, int commandBytes) {
    if (start == null || index <= receivedIndex || commandBytes < start.getMinCommandBytes()) {
      return false;
    }
    awaitedIndex = Math.max(awaitedIndex, index);
    return true;
  }

  /** Returns the effects of {@code index} if they are here, and drops those of earlier commands. */
  public @Nullable CommandEffects takeEffects(long index) {
    while (!held.isEmpty() && held.peek().getIndex() <= index) {
      CommandEffects effects = held.remove();
      heldBytes -= effects.getSerializedSize();
      if (effects.getIndex() == index) {
        return effects;
      }
    }
    return null;
  }

  @Override
  public void onOpen(MessageLink opened) {}

  @Override
  public void onMessage(MessageLink from, Envelope message) {
    if (message.hasEffectsStart() && start == null) {
      startStream(message.getEffectsStart());
    } else if (message.hasCommandEffects() && start != null) {
      receiveEffects(message.getCommandEffects());
    } else {
      throw new MalformedDataException(message.getBodyCase() + " on an effects link");
    }
  }

  @Override
  public void onClose(MessageLink closed) {
    if (closed.equals(link)) {
      disconnect();
    }
  }

  private void startStream(EffectsStart received) {
    if (received.getHistoryId() != log.getStatus().historyId()) {
      disconnect();
      return;
    }
    start = received;
    receivedIndex = received.getFirstIndex() - 1;
    awaitedIndex = 0;
    dueIndex = 0;
  }

  private void receiveEffects(CommandEffects effects) {
    receivedIndex = Math.max(receivedIndex, effects.getIndex());
    if (effects.hasFrame() && heldBytes < MAX_HELD_BYTES) {
      held.add(effects);
      heldBytes += effects.getSerializedSize();
    }
    onProgress.run();
  }

  private void connect() {
    if (link == null && leaderName != null && !leaderName.equals(nodeName)) {
      link = MessageLink.connect(environment, loop, timeouts, leaderName, Channel.EFFECTS, this);
    }
  }

  private void disconnect() {
    if (link != null) {
      link.close();
      link = null;
      start = null;
      onProgress.run();
    }
  }

  private void runTick() {
    if (start != null && dueIndex > receivedIndex) {
      disconnect();
    } else {
      connect();
    }
    dueIndex = awaitedIndex;
    loop.schedule(TICK_MILLIS, this::runTick);
  }
}
