package io.oxbow.consensus;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft's store and state machine. Terms and entries go to disk. Snapshots are only markers
 * that let MicroRaft trim its heap log, and are never stored or sent: {@link EntryLog} retains the
 * entries, and {@link Delivery} follows the commit index. Owned by the Raft loop.
 */
final class RaftPersistence implements RaftStore, StateMachine {
  private final MetadataFile metadata;
  private final EntryLog log;
  private final Function<LogEntry, LogRecord> recordSource;
  private @Nullable Throwable failure;

  RaftPersistence(MetadataFile metadata, EntryLog log, Function<LogEntry, LogRecord> recordSource) {
    this.metadata = metadata;
    this.log = log;
    this.recordSource = recordSource;
  }

  /** Rethrows a disk failure, which MicroRaft may have swallowed and which must stop the node. */
  void throwIfFailed() {
    if (failure instanceof RuntimeException exception) {
      throw exception;
    } else if (failure instanceof Error error) {
      throw error;
    }
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    RaftEndpoint votedFor = state.getVotedFor();
    String votedForName = votedFor == null ? "" : RaftModels.getName(votedFor);
    runRecordingFailure(
        () ->
            metadata.update(content -> content.setTerm(state.getTerm()).setVotedFor(votedForName)));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    runRecordingFailure(() -> entries.forEach(entry -> log.append(recordSource.apply(entry))));
  }

  @Override
  public void truncateLogEntriesFrom(long firstIndex) {
    runRecordingFailure(() -> log.truncateSuffix(firstIndex));
  }

  /** Does not wait: an entry counts towards a quorum only once {@link EntryLog} has synced it. */
  @Override
  public void flush() {}

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void truncateLogEntriesUntil(long lastIndex) {}

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  @Override
  public Object runOperation(long commitIndex, Object operation) {
    return operation;
  }

  @Override
  public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {}

  @Override
  public void installSnapshot(long commitIndex, List<Object> chunks) {}

  @Override
  public Object getNewTermOperation() {
    return RaftModels.COMMAND_PLACEHOLDER;
  }

  private void runRecordingFailure(Runnable change) {
    try {
      change.run();
    } catch (RuntimeException | Error e) {
      failure = e;
      throw e;
    }
  }
}
