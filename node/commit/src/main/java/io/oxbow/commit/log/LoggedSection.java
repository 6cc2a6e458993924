package io.oxbow.commit.log;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.replication.LoggedWrite;
import io.oxbow.replication.ResubmissionCodec;
import io.oxbow.replication.VerdictDeltas;
import io.oxbow.replication.wire.RecoveryStep;
import io.oxbow.replication.wire.ReportedWrite;
import io.oxbow.replication.wire.ResubmittedWrite;
import io.oxbow.runtime.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One section of an executed command, which accounts for the CSNs ({@code fromCsn}, {@code toCsn}].
 * Its writes are decoded at their first use. One thread at a time uses it.
 */
public final class LoggedSection {
  private final long fromCsn;
  private final long toCsn;
  private final int sectionIndex;
  private final Command command;
  private final byte[] verdictDeltas;
  private @Nullable List<LoggedWrite> writes;

  /**
   * Describes the section at {@code sectionIndex} of its command.
   *
   * @param command that command with this section alone. Its version selects the rules of execution
   * @param verdictDeltas the {@link VerdictDeltas} of the section's well-formed writes
   */
  public LoggedSection(
      long fromCsn, long toCsn, int sectionIndex, Command command, byte[] verdictDeltas) {
    this.fromCsn = fromCsn;
    this.toCsn = toCsn;
    this.sectionIndex = sectionIndex;
    this.command = command;
    this.verdictDeltas = verdictDeltas;
  }

  byte[] getVerdictDeltas() {
    return verdictDeltas;
  }

  public long getFromCsn() {
    return fromCsn;
  }

  public long getToCsn() {
    return toCsn;
  }

  public int getSectionIndex() {
    return sectionIndex;
  }

  /** Returns the command with this section alone. */
  public Command getCommand() {
    return command;
  }

  /** Returns whether the same writes got the same verdicts at the same CSNs in {@code other}. */
  public boolean hasSameVerdicts(LoggedSection other) {
    return toCsn == other.toCsn && Arrays.equals(verdictDeltas, other.verdictDeltas);
  }

  /** Returns the write that was executed at {@code csn}. */
  LoggedWrite getWrite(long csn) {
    List<LoggedWrite> executed = listWrites();
    // CSNs ascend by 1 or more, so the write is at this index or before it.
    int index = (int) Math.min(executed.size() - 1, csn - executed.getFirst().verdict().csn());
    while (executed.get(index).verdict().csn() != csn) {
      index--;
    }
    return executed.get(index);
  }

  public String getReplicaSet() {
    return command.sections().getFirst().replicaSet();
  }

  /**
   * Returns the executed writes, which leaves out duplicates and whatever was skipped or refused.
   */
  public List<LoggedWrite> listWrites() {
    if (writes == null) {
      writes =
          verdictDeltas.length == 0
              ? List.of()
              : VerdictDeltas.decode(
                  verdictDeltas,
                  fromCsn,
                  command.sections().getFirst().decodeWrites(),
                  decodeReplicaSets());
    }
    return writes;
  }

  /** Returns the function from a write's index to its replica set, which a report names itself. */
  private IntFunction<String> decodeReplicaSets() {
    Command.Section section = command.sections().getFirst();
    if (section.kind() == Command.Kind.RESUBMISSION) {
      List<ResubmittedWrite> resubmitted =
          ResubmissionCodec.decodeStep(section.payload()).getWritesList();
      return index -> resubmitted.get(index).getReplicaSet();
    }
    if (section.kind() != Command.Kind.RECOVERY) {
      return _ -> section.replicaSet();
    }
    List<ReportedWrite> reports = decodeReports();
    return index -> reports.get(index).getReplicaSet();
  }

  /** Returns the reports that the section replays, which is none unless it is a recovery's. */
  public List<ReportedWrite> decodeReports() {
    Command.Section section = command.sections().getFirst();
    try {
      return section.kind() == Command.Kind.RECOVERY
          ? RecoveryStep.parseFrom(section.payload()).getReplay().getWritesList()
          : List.of();
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("a logged recovery section holds no message", e);
    }
  }
}
