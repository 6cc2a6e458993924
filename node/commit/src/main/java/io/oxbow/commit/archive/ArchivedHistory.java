package io.oxbow.commit.archive;

import io.oxbow.commit.log.Command;
import io.oxbow.commit.log.LoggedSection;
import io.oxbow.commit.state.LegacyRecoveryRecords;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.engine.catalog.StartRecord;
import io.oxbow.engine.record.Outcome;
import io.oxbow.replication.ResubmissionCodec;
import io.oxbow.replication.wire.RecoveryStep;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.io.UncheckedIOException;
import java.nio.file.NotDirectoryException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One history's directory in an archive. Each member that has appended has a subdirectory, which
 * only it writes, with {@link ArchiveFile}s and the CSN through which they are durable. The files
 * of all members together hold each CSN at least once. Every call blocks on the disk.
 */
record ArchivedHistory(int generation, long historyId) {
  private static final Pattern NAME = Pattern.compile("generation-(\\d{3})-(\\p{XDigit}{16})");
  private static final String END_FILE = "end";
  private static final int FORMAT_VERSION = 1;

  /**
   * How far the history is archived.
   *
   * @param forkCsn the CSN that the history's restore continued from, or 0 in generation 0; null
   *     without an intact end file
   */
  record End(long csn, @Nullable Long forkCsn) {
    static final End EMPTY = new End(0, null);

    void write(Disk memberDirectory) {
      ByteWriter output = new ByteWriter(20);
      output.writeVarint(csn);
      output.writeVarint(Objects.requireNonNull(forkCsn));
      memberDirectory.replaceSmallFile(END_FILE, FORMAT_VERSION, output.toByteArray());
    }
  }

  /**
   * Returns the histories in {@code archive} that are of the same fleet as {@code historyId}, by
   * ascending generation.
   */
  static List<ArchivedHistory> listHistories(Disk archive, long historyId) {
    return archive.listFiles("").stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(
            name ->
                new ArchivedHistory(
                    Integer.parseInt(name.group(1)), HexFormat.fromHexDigitsToLong(name.group(2))))
        .filter(history -> Histories.haveCommonAncestor(history.historyId(), historyId))
        .toList();
  }

  String getDirectory() {
    return String.format(Locale.ROOT, "generation-%03d-%016x", generation, historyId);
  }

  End readEnd(Disk archive) {
    End latest = End.EMPTY;
    for (String member : listMemberDirectories(archive)) {
      byte[] stored = readEndFile(archive, member);
      if (stored != null) {
        ByteReader input = new ByteReader(stored);
        End end = new End(input.readVarint(), input.readVarint());
        latest = end.csn() > latest.csn() ? end : latest;
      }
    }
    return latest;
  }

  /** A damaged file counts as missing, since nobody rewrites that of a former leader. */
  private static byte @Nullable [] readEndFile(Disk archive, String member) {
    try {
      return archive.readSmallFile(member + "/" + END_FILE, FORMAT_VERSION);
    } catch (DamagedDataException _) {
      return null;
    }
  }

  /** Searches the directories of {@code generation} and its successors. Returns null without it. */
  static @Nullable StartRecord findStartRecord(Disk archive, int generation, long fleetHistoryId) {
    long startCsn = Histories.getStartCsn(generation);
    List<StartRecord> found = new ArrayList<>();
    List<ArchiveFile> files =
        listHistories(archive, fleetHistoryId).stream()
            .filter(holder -> holder.generation >= generation)
            .flatMap(holder -> holder.listFiles(archive).stream())
            .filter(file -> file.fromCsn() < startCsn)
            .toList();
    for (int index = 0; index < files.size() && found.isEmpty(); index++) {
      files
          .get(index)
          .readRecords(
              archive,
              record -> {
                if (record.toCsn() >= startCsn) {
                  record.decodeSections().stream()
                      .map(section -> section.getCommand().findStartRecord())
                      .filter(start -> start != null && start.generation() == generation)
                      .forEach(found::add);
                }
                return record.toCsn() < startCsn;
              });
    }
    return found.isEmpty() ? null : found.getFirst();
  }

  /**
   * Returns the CSN after which this history's directory starts. It takes the start record, and
   * what the lost groups had not archived of the commits that {@code restores} kept.
   */
  long findFirstCsn(Disk archive, Restores restores) {
    long csn = 0;
    for (RestoreRecord restore : restores.listRecords()) {
      if (restore.kind() == RestoreRecord.Kind.LEGACY) {
        csn = restore.getStartCsn();
      }
    }
    for (ArchivedHistory earlier : listHistories(archive, historyId)) {
      long startCsn = Histories.getStartCsn(earlier.generation);
      RestoreRecord next = restores.findFirstAfter(startCsn);
      if (next != null && restores.containsPosition(earlier.historyId, startCsn)) {
        csn = Math.max(csn, Math.min(earlier.readEnd(archive).csn(), next.forkCsn()));
      }
    }
    return csn;
  }

  /** Returns false if release 0.6.0 or earlier started the history, which logged no such record. */
  boolean hasStartRecord(Disk archive) {
    return listFiles(archive).stream()
        .anyMatch(file -> file.fromCsn() < Histories.getStartCsn(generation));
  }

  /** Like {@link #readEnd}, but also counts the intact records that no {@code end} file covers. */
  End findEnd(Disk archive) {
    End recorded = readEnd(archive);
    long csn = recorded.csn();
    for (String member : listMemberDirectories(archive)) {
      // A member's last file may be empty after a crash, so earlier ones are read until one is not.
      List<ArchiveFile> files = new ArrayList<>(ArchiveFile.listFiles(archive, member));
      files.sort(Comparator.comparingLong(ArchiveFile::fromCsn));
      AtomicLong memberCsn = new AtomicLong();
      while (!files.isEmpty() && memberCsn.get() == 0) {
        files
            .removeLast()
            .readRecords(
                archive,
                record -> {
                  memberCsn.set(record.toCsn());
                  return true;
                });
      }
      csn = Math.max(csn, memberCsn.get());
    }
    return new End(csn, recorded.forkCsn());
  }

  /** Returns whether an intact record lets the sites follow this history. */
  boolean hasAuthorization(Disk archive) {
    AtomicBoolean isFound = new AtomicBoolean();
    for (ArchiveFile file : listFiles(archive)) {
      file.readRecords(
          archive,
          record -> {
            isFound.set(
                Histories.getGeneration(record.toCsn()) == generation
                    && record.decodeSections().stream().anyMatch(ArchivedHistory::isAuthorization));
            return !isFound.get();
          });
      if (isFound.get()) {
        return true;
      }
    }
    return false;
  }

  private static boolean isAuthorization(LoggedSection logged) {
    Command.Section section = logged.getCommand().sections().getFirst();
    if (section.kind() == Command.Kind.START) {
      return Objects.requireNonNull(logged.getCommand().findStartRecord()).isExact();
    }
    if (section.kind() == Command.Kind.RESUBMISSION) {
      return ResubmissionCodec.decodeStep(section.payload()).getAuthorizedGeneration() != 0;
    }
    if (section.kind() == Command.Kind.RECOVERY) {
      return LegacyRecoveryRecords.decodeValue(RecoveryStep.parser(), section.payload())
          .hasFinish();
    }
    return section.kind() == Command.Kind.DIRECT
        && logged.listWrites().stream()
            .anyMatch(
                write ->
                    write.verdict().outcome() != Outcome.CONFLICT
                        && !write.write().isInline()
                        && write.write().getProcedure().equals("authorize_history"));
  }

  List<ArchiveFile> listFiles(Disk archive) {
    return listMemberDirectories(archive).stream()
        .flatMap(member -> ArchiveFile.listFiles(archive, member).stream())
        .toList();
  }

  private List<String> listMemberDirectories(Disk archive) {
    return archive.listFiles(getDirectory()).stream()
        .map(member -> getDirectory() + "/" + member)
        .filter(path -> isDirectory(archive, path))
        .toList();
  }

  /** An operator's own files, such as a list of checksums, are left alone. */
  private static boolean isDirectory(Disk archive, String path) {
    try {
      var _ = archive.listFiles(path);
      return true;
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof NotDirectoryException) {
        return false;
      }
      throw e;
    }
  }
}
