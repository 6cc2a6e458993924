package io.oxbow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.StoreBatch;
import io.oxbow.storage.StoreOptions;
import io.oxbow.testkit.SimulatedNode;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One process of a member, whose state is a hash of its entries. It checks what it is told. */
final class TestMember implements LogListener, CheckpointStore, WitnessContext {
  static final String STORE_NAME = "state";
  private static final byte[] STATE_KEY = {0};
  private static final int STATE_PADDING_BYTES = 2_000;
  private static final int FLUSH_INTERVAL_ENTRIES = 16;

  final ReplicatedLog log;
  final SyncStallingEnvironment environment;
  private final SimulatedNode node;
  private final CommittedHistory history;
  private final long committedIndexAtStart;
  private final Supplier<WitnessTopology> topology;
  private final BooleanSupplier isFinalized;
  private KeyValueStore store;
  private boolean isUnprotected;
  private long appliedIndex;
  private long prefixHash;
  private long flushedIndex;
  private long leaderTerm;
  private long proposalCount;
  private long executedCount;
  private long stateBytes;
  private boolean checkpointsStalled;
  private boolean hasIncrementalRequest;
  private boolean acknowledging = true;

  TestMember(
      SimulatedNode node,
      ConsensusSettings settings,
      List<String> peerNames,
      Supplier<WitnessTopology> topology,
      BooleanSupplier isFinalized,
      CommittedHistory history) {
    this.topology = topology;
    this.isFinalized = isFinalized;
    this.node = node;
    this.history = history;
    this.committedIndexAtStart = history.getLastIndex();
    environment = new SyncStallingEnvironment(node.start());
    openStore();
    log =
        RaftGroup.open(
            environment,
            node.getDisk(),
            settings,
            node.getName(),
            peerNames,
            appliedIndex,
            environment.getMainLoop(),
            this,
            this,
            this);
  }

  String getName() {
    return node.getName();
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  long getLeaderTerm() {
    return leaderTerm;
  }

  boolean isLeader() {
    return leaderTerm != 0;
  }

  boolean isCaughtUp() {
    if (log.isCaughtUp() && appliedIndex < committedIndexAtStart) {
      throw new AssertionError(getName() + " claims to have caught up at entry " + appliedIndex);
    }
    return log.isCaughtUp();
  }

  void setAcknowledging(boolean acknowledging) {
    this.acknowledging = acknowledging;
    if (acknowledging) {
      log.acknowledgeDelivery(appliedIndex);
    }
  }

  void setStateBytes(long stateBytes) {
    this.stateBytes = stateBytes;
  }

  long getExecutedCount() {
    return executedCount;
  }

  boolean hasIncrementalRequest() {
    return hasIncrementalRequest;
  }

  void stallCheckpoints() {
    checkpointsStalled = true;
  }

  void propose(int paddingBytes) {
    ByteWriter command = new ByteWriter(Long.BYTES + paddingBytes);
    command.writeLong(++proposalCount);
    byte[] padding = new byte[paddingBytes];
    node.getEnvironment().getRandom().nextBytes(padding);
    command.writeRaw(padding);
    log.propose(leaderTerm, List.of(command.toByteArray()));
  }

  /** Requests a read index, and stops the node if the answer omits a committed entry. */
  CompletableFuture<Long> requestCheckedReadIndex() {
    long minimumIndex = history.getLastIndex();

    return log.requestReadIndex()
        .whenComplete(
            (index, _) -> {
              if (index != null && index < minimumIndex) {
                environment.stopNode(
                    new AssertionError("read index " + index + " is below " + minimumIndex));
              }
            });
  }

  void flushState() {
    ByteWriter state = new ByteWriter(2 * Long.BYTES);
    state.writeLong(appliedIndex);
    state.writeLong(prefixHash);
    state.writeRaw(new byte[STATE_PADDING_BYTES]);
    StoreBatch batch = new StoreBatch();
    batch.put(STATE_KEY, state.toByteArray());
    store.write(batch);
    store.flush();
    flushedIndex = appliedIndex;
    log.markStateDurable(appliedIndex);
  }

  @Override
  public void onCommitted(List<CommittedEntry> entries) {
    for (CommittedEntry entry : entries) {
      if (entry.index() != ++appliedIndex) {
        throw new AssertionError("got entry " + entry.index() + ", expected " + appliedIndex);
      }
      executedCount++;
      prefixHash = history.recordEntry(prefixHash, entry);
    }
    setAcknowledging(acknowledging);
    if (appliedIndex - flushedIndex >= FLUSH_INTERVAL_ENTRIES) {
      flushState();
    }
  }

  @Override
  public void onLeaderChanged(long term, String leader) {
    leaderTerm = 0;
    if (leader != null) {
      history.recordLeader(term, leader);
    }
  }

  @Override
  public void onLeaderReady(long term) {
    assertThat(appliedIndex).isGreaterThanOrEqualTo(history.getLastIndexBefore(term));
    leaderTerm = term;
    proposalCount = 0;
  }

  @Override
  public CompletableFuture<Long> createCheckpoint(String directory) {
    if (checkpointsStalled) {
      return new CompletableFuture<>();
    }
    flushState();
    store.createCheckpoint(directory);
    return CompletableFuture.completedFuture(appliedIndex);
  }

  @Override
  public CompletableFuture<Long> installCheckpoint(String directory, long checkpointIndex) {
    store.close();
    node.getDisk().installCheckpoint(directory, STORE_NAME);
    openStore();
    assertThat(appliedIndex).isEqualTo(checkpointIndex);
    return CompletableFuture.completedFuture(appliedIndex);
  }

  @Override
  public CompletableFuture<OptionalLong> createIncrementalCheckpoint(
      String directory, long afterPosition) {
    hasIncrementalRequest = true;
    return checkpointsStalled
        ? new CompletableFuture<>()
        : CompletableFuture.completedFuture(OptionalLong.empty());
  }

  @Override
  public CompletableFuture<Void> discardState() {
    store.close();
    node.getDisk().delete(STORE_NAME);
    appliedIndex = 0;
    prefixHash = 0;
    openStore();
    return CompletableFuture.completedFuture(null);
  }

  /** Every request for changes is refused, so a member with a state falls back on a full copy. */
  @Override
  public long getDurablePosition() {
    return flushedIndex;
  }

  @Override
  public long getDiscardableBytes() {
    return store.getSizeBytes();
  }

  @Override
  public long readAppliedIndex(String directory) {
    try (KeyValueStore checkpoint = node.getDisk().openCheckpoint(directory)) {
      byte[] state = checkpoint.get(STATE_KEY);
      return state == null ? 0 : new ByteReader(state).readLong();
    }
  }

  @Override
  public long getStateBytes() {
    return stateBytes;
  }

  boolean isUnprotected() {
    return isUnprotected;
  }

  @Override
  public WitnessTopology getTopology() {
    return topology.get();
  }

  @Override
  public boolean permitsPolicyEntries() {
    return isFinalized.getAsBoolean();
  }

  @Override
  public int getGeneration() {
    return 0;
  }

  @Override
  public long getExecutedCsn() {
    return appliedIndex;
  }

  @Override
  public void onUnprotected(long witnessedIndex) {
    isUnprotected = true;
  }

  @Override
  public void onProtected() {
    isUnprotected = false;
  }

  private void openStore() {
    store = node.getDisk().openStore(STORE_NAME, StoreOptions.forSiteNode());
    byte[] state = store.get(STATE_KEY);
    if (state != null) {
      ByteReader reader = new ByteReader(state);
      appliedIndex = reader.readLong();
      prefixHash = reader.readLong();
      history.checkPrefix(appliedIndex, prefixHash);
    }
    flushedIndex = appliedIndex;
  }
}
