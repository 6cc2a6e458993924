package io.oxbow.site.log;

import io.oxbow.engine.record.ByteHashing;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictRun;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;

/**
 * The format of a record of the {@link CommitOrderLog}: the highest version of its verdict runs,
 * and for each run the session's hash, the first sequence and the CSNs.
 */
public final class CommitOrderRecord {
  private static final int FORMAT_VERSION = 1;

  /** Receives the CSN of one write. */
  public interface Visitor {
    void visitWrite(long sessionHash, long sequence, long csn);
  }

  private final ByteWriter runs = new ByteWriter(256);
  private long maxVersion;
  private long lastCsn;

  CommitOrderRecord() {}

  public static long hashSession(SessionKey session) {
    return ByteHashing.computeHash(session.getEncoded(), 0, session.getEncoded().length);
  }

  public static void visitWrites(byte[] record, Visitor visitor) {
    ByteReader input = new ByteReader(record);
    var _ = readHeader(input);
    for (long csn = 0; input.hasRemaining(); ) {
      long sessionHash = input.readLong();
      long sequence = input.readVarint();
      for (long count = input.readVarint(); count > 0; count--) {
        csn += input.readSignedVarint();
        visitor.visitWrite(sessionHash, sequence++, csn);
      }
    }
  }

  static long decodeMaxVersion(byte[] record) {
    return readHeader(new ByteReader(record));
  }

  private static long readHeader(ByteReader input) {
    input.expectVersion(FORMAT_VERSION, "commit order record");
    return input.readVarint();
  }

  void addRun(SessionKey session, VerdictRun run, long version) {
    maxVersion = Math.max(maxVersion, version);
    runs.writeLong(hashSession(session));
    runs.writeVarint(run.firstSequence());
    runs.writeVarint(run.verdicts().size());
    for (Verdict verdict : run.verdicts()) {
      runs.writeSignedVarint(verdict.csn() - lastCsn);
      lastCsn = verdict.csn();
    }
  }

  int getSizeBytes() {
    return runs.getLength();
  }

  byte[] encode() {
    ByteWriter output = new ByteWriter(1 + ByteWriter.MAX_VARINT_BYTES + runs.getLength());
    output.writeByte(FORMAT_VERSION);
    output.writeVarint(maxVersion);
    output.writeRaw(runs.getBuffer(), 0, runs.getLength());
    return output.toByteArray();
  }
}
