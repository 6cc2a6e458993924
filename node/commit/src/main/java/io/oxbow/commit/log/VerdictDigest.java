package io.oxbow.commit.log;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The payload of a {@link Command.Kind#DIGEST} section: a checksum of the verdicts that the leader
 * gave the CSNs ({@code fromCsn}, {@code toCsn}].
 *
 * @param toIndex the log entry that ended at {@code toCsn}
 */
public record VerdictDigest(long fromCsn, long toCsn, long toIndex, long checksum) {
  /** Returns the digests in {@code command}. */
  public static List<VerdictDigest> listDigests(Command command) {
    List<VerdictDigest> digests = List.of();
    for (Command.Section section : command.sections()) {
      if (section.kind() == Command.Kind.DIGEST) {
        ByteReader input = new ByteReader(section.payload());
        digests = new ArrayList<>(digests);
        digests.add(
            new VerdictDigest(
                input.readVarint(), input.readVarint(), input.readVarint(), input.readLong()));
      }
    }
    return digests;
  }

  /** Returns the term that one command's {@code sections} add to a checksum. */
  public static long hashCommand(List<LoggedSection> sections) {
    CRC32C checksum = new CRC32C();
    sections.forEach(section -> checksum.update(section.getVerdictDeltas()));
    // The odd factor makes the term depend on the command's position.
    return (checksum.getValue() + 1) * (2 * sections.getLast().getToCsn() + 1);
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(40);
    output.writeVarint(fromCsn);
    output.writeVarint(toCsn);
    output.writeVarint(toIndex);
    output.writeLong(checksum);
    return output.toByteArray();
  }
}
