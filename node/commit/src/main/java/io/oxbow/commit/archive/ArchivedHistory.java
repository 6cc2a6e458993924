package io.oxbow.commit.archive;

import io.oxbow.engine.Histories;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.Disk;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One history's directory in an archive. Each member that has led the group has a subdirectory,
 * which only it writes, with {@link ArchiveFile}s and the CSN through which they are durable. The
 * files of all members together hold each CSN at least once. Every call blocks on the disk.
 */
record ArchivedHistory(int generation, long historyId) {
  private static final Pattern NAME = Pattern.compile("generation-(\\d{3})-(\\p{XDigit}{16})");
  private static final String END_FILE = "end";
  private static final int FORMAT_VERSION = 1;

  /**
   * How far the history is archived.
   *
   * @param forkCsn the CSN that the history's restore continued from, or 0 in generation 0
   */
  record End(long csn, long forkCsn) {
    static final End EMPTY = new End(0, 0);

    void write(Disk memberDirectory) {
      ByteWriter output = new ByteWriter(20);
      output.writeVarint(csn);
      output.writeVarint(forkCsn);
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
      byte[] stored = archive.readSmallFile(member + "/" + END_FILE, FORMAT_VERSION);
      if (stored != null) {
        ByteReader input = new ByteReader(stored);
        End end = new End(input.readVarint(), input.readVarint());
        latest = end.csn() > latest.csn() ? end : latest;
      }
    }
    return latest;
  }

  List<ArchiveFile> listFiles(Disk archive) {
    return listMemberDirectories(archive).stream()
        .flatMap(member -> ArchiveFile.listFiles(archive, member).stream())
        .toList();
  }

  private List<String> listMemberDirectories(Disk archive) {
    return archive.listFiles(getDirectory()).stream()
        .map(member -> getDirectory() + "/" + member)
        .toList();
  }
}
