package io.oxbow.commit;

import io.oxbow.commit.execution.replay.CommandReplayer;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.state.StoredPosition;
import io.oxbow.consensus.RaftGroup;
import io.oxbow.engine.catalog.StartRecord;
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
 * @param usedGeneration the highest that a witness, a backup or the archive knew
 */
public record PendingRestore(
    long historyId, long forkCsn, int generation, List<String> members, int usedGeneration) {
  private static final String FILE = "pending-restore";
  private static final int FORMAT_VERSION = 1;

  /** Returns null if {@code disk} has no pending restore. */
  public static @Nullable PendingRestore read(Disk disk) {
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
      String name = input.readString();
      if (name.isEmpty()) {
        break;
      }
      members.add(name);
    }
    // The file of release 0.7.0 ends with the members.
    int usedGeneration = input.hasRemaining() ? input.readByte() : 0;
    return new PendingRestore(historyId, forkCsn, generation, members, usedGeneration);
  }

  void write(Disk disk) {
    ByteWriter output = new ByteWriter(128);
    output.writeLong(historyId);
    output.writeVarint(forkCsn);
    output.writeByte(generation);
    members.forEach(output::writeString);
    output.writeString("");
    output.writeByte(usedGeneration);
    disk.replaceSmallFile(FILE, FORMAT_VERSION, output.toByteArray());
  }

  PendingRestore recordGeneration(Disk disk, int chosenGeneration) {
    PendingRestore chosen =
        new PendingRestore(historyId, forkCsn, chosenGeneration, members, usedGeneration);
    chosen.write(disk);
    return chosen;
  }

  public Command createStart() {
    return Command.createStart(
        new StartRecord(generation, historyId, forkCsn, /* isExact= */ false));
  }

  /** Moves the state to the start of the generation, and founds the group unless that is done. */
  public void startHistory(Disk disk) {
    StoredPosition position = StoredPosition.read(disk);
    long startIndex = position.index() + (position.historyId() == historyId ? 0 : 1);
    if (position.historyId() != historyId) {
      CommandReplayer.startGeneration(disk, createStart(), startIndex);
    }
    if (!RaftGroup.hasGroup(disk)) {
      RaftGroup.create(disk, members, historyId, startIndex);
    }
    disk.delete(FILE);
    disk.syncDirectory("");
  }
}
