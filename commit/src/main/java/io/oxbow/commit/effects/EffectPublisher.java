package io.oxbow.commit.effects;

import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.commit.cache.PartitionChanges;
import io.oxbow.commit.feed.ChunkEncoder;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.CommandEffects;
import io.oxbow.replication.wire.EffectsStart;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Frame;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Metrics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Serves the EFFECTS links. Each gets one message, in log order, for every large upload command
 * from its first index. It runs on its own loop.
 */
public final class EffectPublisher {
  /**
   * A command that changes more than this, or than a generation holds, is left to each member,
   * which bounds a message.
   */
  private static final long MAX_COMMAND_CHANGE_BYTES = 4 << 20;

  /** Commands that await encoding keep their cache segments on the heap. */
  private static final long MAX_PENDING_CHANGE_BYTES = 32 << 20;

  /** A follower whose link is this far behind does better to execute. */
  private static final long MAX_QUEUED_BYTES = 16 << 20;

  private final EventLoop loop;
  private final CommitState state;
  private final ReplicatedLog log;
  private final int minCommandBytes;
  private final long maxChangeBytes;
  private final Metrics.Counter withheldCommands;
  private final Set<MessageLink> links = new LinkedHashSet<>();
  private final AtomicLong pendingChangeBytes = new AtomicLong();
  private volatile boolean hasLinks;

  /** One applied command: the cache entries between the end addresses of the two states. */
  public record AppliedCommand(
      AppliedState before,
      AppliedState after,
      List<PartitionChanges> partitions,
      long changeBytes,
      int verdictCount,
      int duplicateCount) {}

  public EffectPublisher(
      Environment environment,
      MessageLink.Timeouts timeouts,
      CommitState state,
      ReplicatedLog log,
      PipelineSettings settings) {
    this.loop = environment.createLoop("commit-effects");
    this.state = state;
    this.log = log;
    minCommandBytes = settings.sharedCommandBytes();
    maxChangeBytes = Math.min(MAX_COMMAND_CHANGE_BYTES, settings.generationBytes());
    withheldCommands =
        environment
            .getMetrics()
            .getCounter(
                "commit_withheld_commands", "Commands whose effects the leader did not send");
    MessageLink.listen(environment, loop, timeouts, Channel.EFFECTS, _ -> new Handler());
  }

  /**
   * Returns whether a follower awaits the effects of an upload command of this size. The executor
   * loop calls it after publishing the command's state, so a link that it does not see yet starts
   * after the command.
   */
  public boolean isAwaited(int commandBytes) {
    return hasLinks && commandBytes >= minCommandBytes;
  }

  /** Sends the effects of {@code command}, or a notice that they are withheld. Executor loop. */
  public void publishEffects(AppliedCommand command) {
    CommandEffects.Builder effects = CommandEffects.newBuilder().setIndex(command.after().index());
    if (command.changeBytes() > maxChangeBytes
        || pendingChangeBytes.get() > MAX_PENDING_CHANGE_BYTES
        || !command.after().catalog().equals(command.before().catalog())) {
      withheldCommands.increment();
      loop.execute(() -> sendEffects(effects));
      return;
    }
    pendingChangeBytes.addAndGet(command.changeBytes());
    loop.execute(
        () -> {
          sendEffects(
              effects
                  .setFrame(encodeFrame(command))
                  .setVerdictCount(command.verdictCount())
                  .setDuplicateCount(command.duplicateCount()));
          pendingChangeBytes.addAndGet(-command.changeBytes());
        });
  }

  private static Frame.Builder encodeFrame(AppliedCommand command) {
    AppliedState after = command.after();
    long fromAddress = command.before().endAddress();
    Frame.Builder frame =
        Frame.newBuilder().setFromCsn(command.before().csn()).setToCsn(after.csn());
    for (PartitionChanges changes : command.partitions()) {
      List<byte[]> chunks =
          ChunkEncoder.encodeChanges(changes, after.window(), fromAddress, after.endAddress());
      changes.offerEncodedRange(fromAddress, after.endAddress(), chunks);
      chunks.forEach(chunk -> frame.addChunks(UnsafeByteOperations.unsafeWrap(chunk)));
    }
    return frame;
  }

  private void sendEffects(CommandEffects.Builder effects) {
    byte[] envelope = Envelope.newBuilder().setCommandEffects(effects).build().toByteArray();
    for (MessageLink link : links) {
      if (link.getQueuedBytes() > MAX_QUEUED_BYTES) {
        link.close();
      } else {
        link.sendEncoded(envelope);
      }
    }
  }

  private final class Handler implements MessageLink.Handler {
    @Override
    public void onOpen(MessageLink link) {
      links.add(link);
      hasLinks = true;
      link.send(
          Envelope.newBuilder()
              .setEffectsStart(
                  EffectsStart.newBuilder()
                      .setHistoryId(log.getStatus().historyId())
                      .setFirstIndex(state.getApplied().index() + 1)
                      .setMinCommandBytes(minCommandBytes)));
    }

    @Override
    public void onMessage(MessageLink link, Envelope message) {
      throw new MalformedDataException(message.getBodyCase() + " on an effects link");
    }

    @Override
    public void onClose(MessageLink link) {
      links.remove(link);
      hasLinks = !links.isEmpty();
    }
  }
}
