package io.oxbow.commit.hints;

import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.commit.cache.SuppliedValues;
import io.oxbow.commit.cache.ValueBatch;
import io.oxbow.commit.hints.HintStore.HeldHint;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.MemberLinks;
import io.oxbow.consensus.LogStatus;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Hint;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.Disk;
import java.util.HashSet;
import java.util.Set;

/**
 * Sends this member's hints and supplied values to every other member, and stores theirs. Nothing
 * is acknowledged, since a member that lacks a hint executes the block. Only a member that has
 * started asks each of the others for its {@link HintHistory}. It runs on its own loop.
 */
public final class HintExchange {

  /** A hint that is queued behind this many bytes would arrive after its block. */
  private static final long MAX_QUEUED_BYTES = 8 << 20;

  private static final long MAX_QUEUED_VALUE_BYTES = 1 << 20;

  /**
   * An audit delays the live writes behind it by a block's whole execution, with its cold reads. So
   * after one, none follows for this long for each hint that the sample skips: 4 s by default.
   */
  private static final long AUDIT_PAUSE_MILLIS_PER_SKIPPED_HINT = 16;

  private final Environment environment;
  private final EventLoop loop;
  private final String nodeName;
  private final ReplicatedLog log;
  private final int auditInterval;
  private final HintStore store;
  private final Metrics.Counter publishedBytes;
  private final MemberLinks members;
  private final CommitState state;
  private final SuppliedValues values;
  private final DeferredValues deferredValues;
  private final HintHistory history;

  /** The members that this one has asked for their history. */
  private final Set<String> requestedNames = new HashSet<>();

  /** Values have links of their own, since they would be late behind a backlog's hints. */
  private final MemberLinks valueLinks;

  private long nextAuditMillis = Long.MIN_VALUE;

  public HintExchange(
      Environment environment,
      Disk disk,
      MessageLink.Timeouts timeouts,
      String nodeName,
      ReplicatedLog log,
      PipelineSettings settings,
      CommitState state) {
    this.state = state;
    this.values = state.getSuppliedValues();
    this.environment = environment;
    this.loop = environment.createLinkLoop("commit-hints");
    this.nodeName = nodeName;
    this.log = log;
    this.auditInterval = settings.hintAuditInterval();
    store =
        new HintStore(
            settings.getHintStoreBytes(),
            () -> log.getStatus().lastIndex(),
            disk,
            environment.createWorkerPool("commit-hint-spill", 1),
            environment.getMetrics());
    Metrics metrics = environment.getMetrics();
    history = new HintHistory(environment.getClock(), loop, settings.getHintStoreBytes(), metrics);
    deferredValues =
        new DeferredValues(
            environment.getClock(),
            loop,
            () -> state.getApplied().csn(),
            settings.getSuppliedValueBytes(),
            metrics);
    publishedBytes =
        metrics.getCounter("commit_hint_bytes", "Compressed hints that this member made");
    metrics.registerGauge(
        "commit_held_hint_bytes", "Hints that await their blocks", store::getSizeBytes);
    members =
        new MemberLinks(
            environment, loop, timeouts, Channel.HINTS, nodeName, log, this::receiveMessage);
    members.setOpenListener(this::requestHistory);
    MessageLink.listen(environment, loop, timeouts, Channel.HINTS, _ -> members);
    members.start();
    valueLinks =
        new MemberLinks(
            environment, loop, timeouts, Channel.HINTS, nodeName, log, this::receiveMessage);
    valueLinks.start();
    metrics.registerGauge(
        "commit_held_value_bytes",
        "Supplied records that await their blocks",
        values::getSizeBytes);
  }

  public HintStore getStore() {
    return store;
  }

  /** Gives {@code hint} to every member, this one included. Any thread may call this. */
  public void publishHint(Hint.Builder hint) {
    LogStatus status = log.getStatus();
    Hint message = hint.setHistoryId(status.historyId()).setLogIndex(status.lastIndex()).build();
    store.addHint(new HeldHint(message, nodeName, /* isAudited= */ false));
    byte[] envelope = Envelope.newBuilder().setHint(message).build().toByteArray();
    publishedBytes.add(envelope.length);
    loop.execute(
        () -> {
          members.broadcastEnvelope(envelope, MAX_QUEUED_BYTES);
          history.addHint(envelope, status.lastIndex());
        });
  }

  /** Gives {@code batch} to every member, this one included. Any thread may call this. */
  public void publishValues(ValueBatch batch) {
    values.addBatch(batch, nodeName);
    byte[] envelope =
        Envelope.newBuilder()
            .setSuppliedValues(
                UnsafeByteOperations.unsafeWrap(batch.encode(log.getStatus().historyId())))
            .build()
            .toByteArray();
    loop.execute(() -> valueLinks.broadcastEnvelope(envelope, MAX_QUEUED_VALUE_BYTES));
  }

  private void requestHistory(MessageLink link) {
    if (requestedNames.add(link.getPeerName())) {
      link.send(Envelope.newBuilder().setHintsAfterIndex(state.getApplied().index()));
    }
  }

  private void receiveMessage(MessageLink link, Envelope message) {
    if (message.hasHintsAfterIndex()) {
      history.resendHints(link, message.getHintsAfterIndex());
      return;
    }
    if (message.hasSuppliedValues()) {
      receiveValues(message.getSuppliedValues().toByteArray(), link.getPeerName());
      return;
    }
    if (!message.hasHint()) {
      throw new MalformedDataException(message.getBodyCase() + " on a hint link");
    }
    // A hint's indexes and CSNs mean nothing in another history.
    if (message.getHint().getHistoryId() == log.getStatus().historyId()) {
      store.addHint(new HeldHint(message.getHint(), link.getPeerName(), drawAudit()));
    }
  }

  private void receiveValues(byte[] encoded, String supplierName) {
    ValueBatch batch = ValueBatch.decode(encoded, log.getStatus().historyId());
    if (batch != null && deferredValues.isDue(batch.toCsn())) {
      values.addBatch(batch, supplierName);
    } else if (batch != null) {
      deferredValues.deferBatch(
          batch.toCsn(), encoded.length, () -> addDeferredValues(encoded, supplierName));
    }
  }

  private void addDeferredValues(byte[] encoded, String supplierName) {
    ValueBatch batch = ValueBatch.decode(encoded, log.getStatus().historyId());
    if (batch != null) {
      values.addBatch(batch, supplierName);
    }
  }

  private boolean drawAudit() {
    long nowMillis = environment.getClock().getMonotonicMillis();
    if (environment.getRandom().nextInt(auditInterval) != 0 || nowMillis < nextAuditMillis) {
      return false;
    }
    nextAuditMillis = nowMillis + AUDIT_PAUSE_MILLIS_PER_SKIPPED_HINT * (auditInterval - 1);
    return true;
  }
}
