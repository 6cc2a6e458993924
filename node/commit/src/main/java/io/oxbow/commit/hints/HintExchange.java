package io.oxbow.commit.hints;

import com.google.protobuf.ByteString;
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
import io.oxbow.runtime.LinkProtocol;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.Disk;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Sends this member's hints and supplied values to every other member, and stores theirs. Nothing
 * is acknowledged, since a member that lacks a hint executes the block. Only a member that has
 * started asks each of the others for its {@link HintHistory}. It runs on its own loop.
 *
 * <p>No member takes a record or a result on one member's word, not even from its own hint. The
 * sender names one of its {@link Verifiers}, whose {@link BaseVerifier} reads the same records and
 * derives the same hint. That one sends the others a {@link HintConfirmation}, or the supplied
 * values that it holds too.
 */
public final class HintExchange {

  /** A hint that is queued behind this many bytes would arrive after its block. */
  private static final long MAX_QUEUED_BYTES = 8 << 20;

  private static final long MAX_QUEUED_VALUE_BYTES = 1 << 20;

  /** A storm commits this many entries in about a quarter of a second. */
  private static final long MAX_VERIFIER_LAG_ENTRY_COUNT = 160;

  /**
   * An audit delays the live writes behind it by a block's whole execution, with its cold reads. So
   * after one, none follows for this long for each hint that the sample skips: 4 s by default.
   * Every member draws audits for the whole group, so its pause is that many times longer.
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
  private final BaseVerifier verifier;
  private final Verifiers verifiers;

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
      CommitState state,
      BaseVerifier verifier) {
    this.verifier = verifier;
    this.state = state;
    this.values = state.getSuppliedValues();
    this.environment = environment;
    this.loop = environment.createLinkLoop("commit-hints");
    verifiers = new Verifiers(environment.getClock(), loop);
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

  /**
   * Gives {@code hint} to every member, this one included. The result completes when its
   * confirmation has arrived or is overdue. Any thread may call this.
   */
  public CompletableFuture<Void> publishHint(Hint.Builder hint, String replicaSet) {
    LogStatus status = log.getStatus();
    hint.setHistoryId(status.historyId()).setLogIndex(status.lastIndex());
    hint.setIsAudited(drawAudit(status.voters().size()));
    Hint derivable = hint.build();
    store.addHint(new HeldHint(removeDerivation(derivable), nodeName, derivable.getIsAudited()));
    CompletableFuture<Void> confirmation = new CompletableFuture<>();
    loop.execute(() -> sendHint(derivable, replicaSet, confirmation));
    return confirmation;
  }

  private void sendHint(Hint hint, String replicaSet, CompletableFuture<Void> confirmation) {
    List<MessageLink> links = members.listLinks(LinkProtocol.RELEASE_0_8, MAX_QUEUED_BYTES);
    byte[] envelope = Envelope.newBuilder().setHint(removeDerivation(hint)).build().toByteArray();
    publishedBytes.add(envelope.length);
    Set<String> verifierNames = new HashSet<>();
    verifiers.startWait(
        hint.getBlockDigest(),
        replicaSet,
        listPeerNames(links),
        name -> {
          verifierNames.add(name);
          links.stream()
              .filter(link -> link.getPeerName().equals(name))
              .forEach(link -> link.send(Envelope.newBuilder().setHint(hint)));
        },
        confirmation);
    members.listLinks(/* protocol= */ 0, MAX_QUEUED_BYTES).stream()
        .filter(link -> !verifierNames.contains(link.getPeerName()))
        .forEach(link -> link.sendEncoded(envelope));
    history.addHint(envelope, hint.getLogIndex(), /* isConfirmation= */ false);
  }

  private static Hint removeDerivation(Hint hint) {
    return hint.toBuilder().clearDerivation().build();
  }

  /** Gives {@code batch} to every member, this one included. Any thread may call this. */
  public void publishValues(ValueBatch batch) {
    values.addBatch(batch);
    Envelope.Builder envelope = Envelope.newBuilder().setUnconfirmedValues(encodeBatch(batch));
    loop.execute(
        () -> {
          List<MessageLink> links =
              valueLinks.listLinks(LinkProtocol.RELEASE_0_8, MAX_QUEUED_VALUE_BYTES);
          String verifierName = verifiers.selectValueVerifier(listPeerNames(links));
          links.stream()
              .filter(link -> link.getPeerName().equals(verifierName))
              .forEach(link -> link.send(envelope));
        });
  }

  /** A paused or lagging verifier would leave every member to read the records itself. */
  private List<String> listPeerNames(List<MessageLink> links) {
    List<String> names = links.stream().map(MessageLink::getPeerName).toList();
    List<String> laggingNames = log.getStatus().laggingPeers();
    List<String> currentNames =
        names.stream().filter(name -> !laggingNames.contains(name)).toList();
    return currentNames.isEmpty() ? names : currentNames;
  }

  /** Tells a member that has chosen this one as its verifier, if another would do better. */
  private void reportLag(MessageLink link) {
    if (log.getStatus().commitIndex() - state.getApplied().index() > MAX_VERIFIER_LAG_ENTRY_COUNT) {
      link.send(Envelope.newBuilder().setVerifierLags(true));
    }
  }

  private ByteString encodeBatch(ValueBatch batch) {
    return UnsafeByteOperations.unsafeWrap(batch.encode(log.getStatus().historyId()));
  }

  private void publishConfirmation(HintConfirmation confirmation, long logIndex) {
    store.getConfirmations().addConfirmation(confirmation);
    byte[] envelope =
        Envelope.newBuilder()
            .setHintConfirmation(UnsafeByteOperations.unsafeWrap(confirmation.encode()))
            .build()
            .toByteArray();
    loop.execute(
        () -> {
          valueLinks
              .listLinks(LinkProtocol.RELEASE_0_8, MAX_QUEUED_VALUE_BYTES)
              .forEach(link -> link.sendEncoded(envelope));
          history.addHint(envelope, logIndex, /* isConfirmation= */ true);
        });
  }

  private void publishConfirmedValues(ValueBatch batch, String supplierName) {
    values.addBatch(batch);
    byte[] envelope =
        Envelope.newBuilder().setConfirmedValues(encodeBatch(batch)).build().toByteArray();
    loop.execute(
        () ->
            valueLinks.listLinks(LinkProtocol.RELEASE_0_8, MAX_QUEUED_VALUE_BYTES).stream()
                .filter(link -> !link.getPeerName().equals(supplierName))
                .forEach(link -> link.sendEncoded(envelope)));
  }

  private void requestHistory(MessageLink link) {
    if (requestedNames.add(link.getPeerName())) {
      link.send(Envelope.newBuilder().setHintsAfterIndex(state.getApplied().index()));
    }
  }

  private void receiveMessage(MessageLink link, Envelope message) {
    switch (message.getBodyCase()) {
      case HINTS_AFTER_INDEX -> history.resendHints(link, message.getHintsAfterIndex());
      case HINT -> receiveHint(message.getHint(), link);
      case HINT_CONFIRMATION ->
          receiveConfirmation(message.getHintConfirmation().toByteArray(), link);
      case UNCONFIRMED_VALUES -> verifyValues(message.getUnconfirmedValues().toByteArray(), link);
      case VERIFIER_LAGS -> verifiers.recordLag(link.getPeerName());
      case CONFIRMED_VALUES -> receiveValues(message.getConfirmedValues().toByteArray());
      // Release 0.7.0 sends values that only one member has read.
      case SUPPLIED_VALUES -> {}
      default -> throw new MalformedDataException(message.getBodyCase() + " on a hint link");
    }
  }

  private void receiveHint(Hint hint, MessageLink link) {
    // A hint's indexes and CSNs mean nothing in another history.
    if (hint.getHistoryId() != log.getStatus().historyId()) {
      return;
    }
    store.addHint(
        new HeldHint(
            removeDerivation(hint), link.getPeerName(), hint.getIsAudited() || auditInterval == 1));
    if (hint.hasDerivation()) {
      reportLag(link);
      verifier.verifyHint(
          hint, confirmation -> publishConfirmation(confirmation, hint.getLogIndex()));
    }
  }

  private void receiveConfirmation(byte[] encoded, MessageLink link) {
    HintConfirmation confirmation = HintConfirmation.decode(encoded);
    if (confirmation != null) {
      store.getConfirmations().addConfirmation(confirmation);
      verifiers.endWait(confirmation.blockDigest(), link.getPeerName());
    }
  }

  private void verifyValues(byte[] encoded, MessageLink link) {
    reportLag(link);
    String supplierName = link.getPeerName();
    ValueBatch batch = ValueBatch.decode(encoded, log.getStatus().historyId());
    if (batch != null) {
      verifier.verifyValues(
          batch, supplierName, confirmed -> publishConfirmedValues(confirmed, supplierName));
    }
  }

  private void receiveValues(byte[] encoded) {
    ValueBatch batch = ValueBatch.decode(encoded, log.getStatus().historyId());
    if (batch != null && deferredValues.isDue(batch.toCsn())) {
      values.addBatch(batch);
    } else if (batch != null) {
      deferredValues.deferBatch(batch.toCsn(), encoded.length, () -> addDeferredValues(encoded));
    }
  }

  private void addDeferredValues(byte[] encoded) {
    ValueBatch batch = ValueBatch.decode(encoded, log.getStatus().historyId());
    if (batch != null) {
      values.addBatch(batch);
    }
  }

  /** Returns whether this member's next hint is audited. Any thread may call this. */
  private synchronized boolean drawAudit(int memberCount) {
    long nowMillis = environment.getClock().getMonotonicMillis();
    if (environment.getRandom().nextInt(auditInterval) != 0 || nowMillis < nextAuditMillis) {
      return false;
    }
    nextAuditMillis =
        nowMillis + AUDIT_PAUSE_MILLIS_PER_SKIPPED_HINT * (auditInterval - 1) * memberCount;
    return true;
  }
}
