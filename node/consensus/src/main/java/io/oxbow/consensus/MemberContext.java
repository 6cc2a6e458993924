package io.oxbow.consensus;

import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What the parts of one member share.
 *
 * @param raftLoop owns all state, except that of checkpoint transfers
 * @param syncLoop writes and syncs the log
 * @param checkpointLoop owns checkpoint transfers
 * @param chunkReaders read and encode the chunks of outgoing checkpoints
 * @param verificationLoop syncs, verifies and deletes the files of the incoming checkpoint
 */
record MemberContext(
    Environment environment,
    Disk disk,
    ConsensusSettings settings,
    String name,
    List<String> peerNames,
    EventLoop raftLoop,
    EventLoop syncLoop,
    EventLoop checkpointLoop,
    EventLoop verificationLoop,
    Executor chunkReaders,
    EventLoop listenerLoop,
    LogListener listener,
    CheckpointStore checkpointStore,
    WitnessContext witnesses) {

  static final int HEARTBEATS_PER_LEADER_TIMEOUT = 10;

  long getHeartbeatMillis() {
    return settings.leaderTimeoutMillis() / HEARTBEATS_PER_LEADER_TIMEOUT;
  }

  long getMonotonicMillis() {
    return environment.getClock().getMonotonicMillis();
  }

  /** Makes {@code call} on the listener's loop, and passes its result on {@code resultLoop}. */
  <T> void awaitStateMachine(
      Function<CheckpointStore, CompletableFuture<T>> call,
      EventLoop resultLoop,
      Consumer<T> onResult) {
    listenerLoop.execute(
        () -> {
          var _ =
              call.apply(checkpointStore)
                  .whenComplete(
                      (result, failure) -> {
                        if (failure == null) {
                          resultLoop.execute(() -> onResult.accept(result));
                        } else {
                          environment.stopNode(failure);
                        }
                      });
        });
  }

  /**
   * Checks that the checkpoint in {@code directory} opens at {@code expectedIndex}. A damaged end
   * of a store's manifest passes for a torn write, so the store can open at an earlier index.
   */
  void verifyCheckpointIndex(String directory, long expectedIndex) {
    long appliedIndex = checkpointStore.readAppliedIndex(directory);
    if (appliedIndex != expectedIndex) {
      throw new DamagedDataException(
          "checkpoint %s has applied index %d, expected %d"
              .formatted(directory, appliedIndex, expectedIndex));
    }
  }

  void incrementCounter(String counterName, String description) {
    environment.getMetrics().getCounter(counterName, description).increment();
  }
}
