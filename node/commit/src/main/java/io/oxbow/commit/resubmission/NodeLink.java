package io.oxbow.commit.resubmission;

import io.oxbow.commit.admission.Admission;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.LostCatalogChanges;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.ResubmissionCodec;
import io.oxbow.replication.wire.CatalogDigest;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.NodeProgress;
import io.oxbow.replication.wire.RecoveryMessage;
import io.oxbow.replication.wire.ResubmissionChunk;
import io.oxbow.replication.wire.ResubmissionOffer;
import io.oxbow.replication.wire.ResubmissionRequest;
import io.oxbow.replication.wire.ResubmittedWrite;
import io.oxbow.runtime.LinkProtocol;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The leader's end of one site node's RESUBMISSION link. Owned by the main loop. */
final class NodeLink {
  /** A node whose disk is stalled must not delay the merge for longer. */
  private static final long CHUNK_TIMEOUT_MILLIS = 30_000;

  /** A link passes through the states in order, and may skip some. */
  enum State {
    OPENED,
    /** The node has sent its offer, and waits for the admin and for the other nodes. */
    OFFERED,
    /** The node's vector is on its way through the log. */
    BEGINNING,
    BEGUN,
    STREAMING,
    /** The merge has taken the last chunk. */
    FINISHING,
    FINISHED,
    RELEASED
  }

  private record Chunk(Queue<ResubmittedWrite> writes, boolean isLast, boolean isIncomplete) {}

  private final MessageLink link;
  private final String replicaSet;
  private final Queue<Chunk> chunks = new ArrayDeque<>();
  private State state = State.OPENED;
  private RecoveryMessage offer = RecoveryMessage.getDefaultInstance();
  private Restores nodeRestores = Restores.NONE;
  private boolean isClaimSent;
  private boolean hasRecordedClaim;
  private int unexecutedChunkCount;
  private long silentMillis;

  NodeLink(MessageLink link, String replicaSet) {
    this.link = link;
    this.replicaSet = replicaSet;
  }

  String getNodeName() {
    return link.getPeerName();
  }

  String getReplicaSet() {
    return replicaSet;
  }

  State getState() {
    return state;
  }

  void setState(State state) {
    this.state = state;
  }

  boolean isReleased() {
    return state == State.RELEASED;
  }

  /** Returns whether the merge has yet to take all of a resubmission that has begun. */
  boolean isMerging() {
    return state == State.BEGINNING || state == State.BEGUN || state == State.STREAMING;
  }

  long getOfferedCsn() {
    return offer.getOfferedCsn();
  }

  /** Returns false for a node of release 0.6.0. */
  boolean canResubmit() {
    return offer.hasOffer();
  }

  ResubmissionOffer getOffer() {
    return offer.getOffer();
  }

  /** See {@link Restores#selectForNode}. A node of release 0.6.0 names no history. */
  @Nullable Restores selectRestores(Restores restores) {
    return canResubmit()
        ? restores.selectForNode(
            Histories.getGeneration(getOfferedCsn()), getOffer().getGenerationHistoryId())
        : restores;
  }

  LostCatalogChanges.NodeCatalog getNodeCatalog() {
    Map<String, Long> csnsByName = new HashMap<>();
    for (CatalogDigest digest : getOffer().getCatalogDigestsList()) {
      csnsByName.put(digest.getKey(), digest.getCsn());
    }
    return new LostCatalogChanges.NodeCatalog(getOfferedCsn(), nodeRestores, csnsByName);
  }

  NodeProgress.Builder createProgress(NodeProgress.State progress) {
    return NodeProgress.newBuilder()
        .setNodeName(getNodeName())
        .setOfferedCsn(getOfferedCsn())
        .setState(progress);
  }

  /**
   * Asks the node once to record the generation of {@code override}, and returns whether it has. A
   * node of an earlier release cannot, and must not keep its gap from being confirmed.
   */
  boolean claimGeneration(RestoreRecord override) {
    if (!link.hasProtocol(LinkProtocol.RELEASE_0_8)) {
      return true;
    }
    if (!isClaimSent) {
      isClaimSent = true;
      sendMessage(
          RecoveryMessage.newBuilder()
              .setClaimedGeneration(override.generation())
              .setClaimedHistoryId(override.historyId()));
    }
    return hasRecordedClaim;
  }

  void receiveMessage(RecoveryMessage message) {
    silentMillis = 0;
    if (message.hasClaimRecorded() && isClaimSent) {
      hasRecordedClaim = true;
    } else if (message.hasOfferedCsn() && state == State.OPENED) {
      checkOffer(message);
      nodeRestores = ResubmissionCodec.decodeRestores(message.getOffer().getRestoreRecordsList());
      offer = message;
      state = State.OFFERED;
    } else if (message.hasChunk()
        && state == State.STREAMING
        && ++unexecutedChunkCount <= ResubmissionCodec.MAX_UNEXECUTED_CHUNKS) {
      ResubmissionChunk chunk = message.getChunk();
      chunks.add(
          new Chunk(
              new ArrayDeque<>(ResubmissionCodec.decompressWrites(chunk)),
              chunk.getLast(),
              chunk.getIncomplete()));
    } else if (!message.hasIsSorting()) {
      throw new MalformedDataException(
          "unexpected " + message.getBodyCase() + " on a resubmission link that is " + state);
    }
  }

  void sendRequest(ResubmissionRequest setState, Restores restores) {
    ResubmissionRequest.Builder request =
        setState.toBuilder()
            .addAllRestoreRecords(
                ResubmissionCodec.encodeRestores(Objects.requireNonNull(selectRestores(restores))));
    state = State.STREAMING;
    sendMessage(RecoveryMessage.newBuilder().setRequest(request));
  }

  /** Returns the next write in the node's order, or null if it has not arrived. */
  @Nullable ResubmittedWrite peekWrite() {
    Chunk first = chunks.peek();
    return first == null ? null : first.writes().peek();
  }

  /** Removes the write of {@link #peekWrite}, and returns it as the log stores it. */
  ResubmittedWrite takeWrite() {
    ResubmittedWrite write = chunks.element().writes().remove();
    boolean isScheduledRun =
        ScheduledCalls.isScheduledRun(Write.wrap(write.getWrite().toByteArray()));
    return write.toBuilder()
        .clearOrderKey()
        .setReplicaSet(isScheduledRun ? Catalog.HEADQUARTERS : replicaSet)
        .build();
  }

  /** Adds the end of each chunk whose writes have all been taken to {@code step}. */
  void finishChunks(PendingStep step) {
    while (!chunks.isEmpty() && chunks.element().writes().isEmpty()) {
      Chunk chunk = chunks.remove();
      if (chunk.isLast()) {
        state = State.FINISHING;
        chunks.clear();
        if (!getOffer().getSubmitsOpenStamps() || chunk.isIncomplete()) {
          step.addProgress(
              createProgress(NodeProgress.State.RESUBMITTED).setIncomplete(chunk.isIncomplete()));
        }
        step.addCallback(() -> state = State.FINISHED);
      } else {
        step.addCallback(this::acknowledgeChunk);
      }
    }
  }

  /** The node closes the link, unless it is retired. */
  void release(long historyId, long minFollowedCsn) {
    state = State.RELEASED;
    sendMessage(
        RecoveryMessage.newBuilder()
            .setReleasedHistoryId(historyId)
            .setMinFollowedCsn(minFollowedCsn));
  }

  void handleTick(long elapsedMillis) {
    boolean isSilent =
        state == State.STREAMING && unexecutedChunkCount == 0 && !link.isReceivingData();
    silentMillis = isSilent ? silentMillis + elapsedMillis : 0;
    if (silentMillis >= CHUNK_TIMEOUT_MILLIS) {
      link.close();
    }
  }

  private void acknowledgeChunk() {
    unexecutedChunkCount--;
    sendMessage(RecoveryMessage.newBuilder().setChunkExecuted(true));
  }

  /** Members execute what an offer holds, so nothing in it may make them fail. */
  private static void checkOffer(RecoveryMessage message) {
    if (message.getOfferedCsn() < 0 || message.getSerializedSize() > Admission.MAX_SECTION_BYTES) {
      throw new MalformedDataException(
          "an offer has CSN %d and %d bytes"
              .formatted(message.getOfferedCsn(), message.getSerializedSize()));
    }
    if (message.hasOffer()) {
      var _ = ResubmissionCodec.decodeVector(message.getOffer().getCommittedVector());
    }
    for (CatalogDigest digest : message.getOffer().getCatalogDigestsList()) {
      if (!digest.getKey().matches("[!-~]{1,400}")) {
        throw new MalformedDataException("an offer names an invalid catalog record");
      }
    }
  }

  private void sendMessage(RecoveryMessage.Builder message) {
    link.send(Envelope.newBuilder().setRecovery(message));
  }
}
