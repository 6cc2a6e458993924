package io.oxbow.commit.hints;

import io.oxbow.commit.hints.HintStore.HeldHint;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.state.MemberLinks;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Hint;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Metrics;

/**
 * Sends this member's hints to every other member, and stores theirs. Nothing is acknowledged or
 * repeated, since a member that lacks a hint executes the block. It runs on its own loop.
 */
public final class HintExchange {

  /** A hint that is queued behind this many bytes would arrive after its block. */
  private static final long MAX_QUEUED_BYTES = 8 << 20;

  private final Environment environment;
  private final EventLoop loop;
  private final String nodeName;
  private final ReplicatedLog log;
  private final int auditInterval;
  private final HintStore store;
  private final Metrics.Counter publishedBytes;
  private final MemberLinks members;

  public HintExchange(
      Environment environment,
      MessageLink.Timeouts timeouts,
      String nodeName,
      ReplicatedLog log,
      PipelineSettings settings) {
    this.environment = environment;
    this.loop = environment.createLoop("commit-hints");
    this.nodeName = nodeName;
    this.log = log;
    this.auditInterval = settings.hintAuditInterval();
    store = new HintStore(settings.getHintStoreBytes());
    Metrics metrics = environment.getMetrics();
    publishedBytes =
        metrics.getCounter("commit_hint_bytes", "Compressed hints that this member made");
    metrics.registerGauge(
        "commit_held_hint_bytes", "Hints that await their blocks", store::getSizeBytes);
    members =
        new MemberLinks(
            environment, loop, timeouts, Channel.HINTS, nodeName, log, this::receiveHint);
    MessageLink.listen(environment, loop, timeouts, Channel.HINTS, _ -> members);
    members.start();
  }

  public HintStore getStore() {
    return store;
  }

  /** Gives {@code hint} to every member, this one included. Any thread may call this. */
  public void publishHint(Hint.Builder hint) {
    Hint message = hint.setHistoryId(log.getStatus().historyId()).build();
    store.addHint(new HeldHint(message, nodeName, /* isAudited= */ false));
    byte[] envelope = Envelope.newBuilder().setHint(message).build().toByteArray();
    publishedBytes.add(envelope.length);
    loop.execute(() -> members.broadcastEnvelope(envelope, MAX_QUEUED_BYTES));
  }

  private void receiveHint(MessageLink link, Envelope message) {
    if (!message.hasHint()) {
      throw new MalformedDataException(message.getBodyCase() + " on a hint link");
    }
    // A hint's indexes and CSNs mean nothing in another history.
    if (message.getHint().getHistoryId() == log.getStatus().historyId()) {
      boolean isAudited = environment.getRandom().nextInt(auditInterval) == 0;
      store.addHint(new HeldHint(message.getHint(), link.getPeerName(), isAudited));
    }
  }
}
