package io.oxbow.commit;

import io.oxbow.commit.execution.CommandReplayer;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.RecoveryRecords;
import io.oxbow.commit.state.StoredPosition;
import io.oxbow.consensus.RaftGroup;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.StartRecord;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.UnusableDirectoryException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A data directory that holds a backup's state, and becomes a founder's once its generation is
 * known. Its file is deleted last, so a crash repeats {@link #startHistory} with the same
 * generation. Every call blocks on the disk.
 *
 * @param generation 0 until it is chosen
 */
public record PendingRestore(long historyId, long forkCsn, int generation, List<String> members) {
  private static final String FILE = "pending-restore";
  private static final int FORMAT_VERSION = 1;

  /** False while the recovery from the sites needs its fork vectors. */
  private static final boolean USES_START_RECORD = false;

  /** Returns null if {@code disk} has no pending restore. */
  static @Nullable PendingRestore read(Disk disk) {
    byte[] stored;
    try {
      stored = disk.readSmallFile(FILE, FORMAT_VERSION);
    } catch (DamagedDataException e) {
      throw new UnusableDirectoryException(e.getMessage() + "; restore the backup again", e);
    }
    if (stored == null) {
      return null;
    }
    ByteReader input = new ByteReader(stored);
    long historyId = input.readLong();
    long forkCsn = input.readVarint();
    int generation = input.readByte();
    List<String> members = new ArrayList<>();
    while (input.hasRemaining()) {
      members.add(input.readString());
    }
    return new PendingRestore(historyId, forkCsn, generation, members);
  }

  void write(Disk disk) {
    ByteWriter output = new ByteWriter(128);
    output.writeLong(historyId);
    output.writeVarint(forkCsn);
    output.writeByte(generation);
    members.forEach(output::writeString);
    disk.replaceSmallFile(FILE, FORMAT_VERSION, output.toByteArray());
  }

  /** Moves the state to the start of {@code chosenGeneration}, and founds the group. */
  void startHistory(Disk disk, int chosenGeneration) {
    new PendingRestore(historyId, forkCsn, chosenGeneration, members).write(disk);
    if (!RaftGroup.hasGroup(disk)) {
      if (USES_START_RECORD) {
        StoredPosition position = StoredPosition.read(disk);
        if (position.historyId() != historyId) {
          StartRecord record =
              new StartRecord(chosenGeneration, historyId, forkCsn, /* isExact= */ false);
          CommandReplayer.startGeneration(disk, Command.createStart(record), position.index() + 1);
        }
      } else {
        try (CommittedStore store =
            CommitState.openStore(disk, CommitSettings.DEFAULTS.pipeline())) {
          CommitState.applyRestore(
              store,
              new RestoreRecord(chosenGeneration, historyId, forkCsn, /* authorized= */ false));
          new RecoveryRecords(chosenGeneration).adoptUnassignedWrites(store);
        }
      }
      RaftGroup.create(disk, members, historyId, StoredPosition.read(disk).index());
    }
    disk.delete(FILE);
    disk.syncDirectory("");
  }
}
