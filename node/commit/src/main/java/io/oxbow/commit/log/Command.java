package io.oxbow.commit.log;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.StartRecord;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.Blocks;
import io.oxbow.replication.Entry;
import io.oxbow.replication.ResubmissionCodec;
import io.oxbow.replication.wire.Block;
import io.oxbow.replication.wire.RecoveryStep;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the replicated log.
 *
 * @param timeMillis the leader's wall clock, which dates the verdicts for retention
 * @param memoryBytes the limit of its {@code MemoryBudget}, which all members must agree on
 * @param formatVersion selects the {@link CommandFeature}s, so that an old command keeps its
 *     effects
 */
public record Command(
    long timeMillis, long memoryBytes, List<Section> sections, int formatVersion) {
  private static final int FORMAT_VERSION = 5;

  /** The last version that every member can read, until an upgrade is finalized. */
  private static final int PREVIOUS_FORMAT_VERSION = 4;

  private static final long START_MEMORY_BYTES = 1 << 20;

  public Command(long timeMillis, long memoryBytes, List<Section> sections) {
    this(timeMillis, memoryBytes, sections, FORMAT_VERSION);
  }

  /** Returns the newest format version that every member with {@code catalog} can execute. */
  public static int selectFormatVersion(Catalog catalog) {
    return catalog.isUpgradeFinalized() ? FORMAT_VERSION : PREVIOUS_FORMAT_VERSION;
  }

  /** Returns the command with which the generation of {@code record} starts. */
  public static Command createStart(StartRecord record) {
    return new Command(
        /* timeMillis= */ 0,
        START_MEMORY_BYTES,
        List.of(new Section(Kind.START, Catalog.HEADQUARTERS, 0, record.encode())),
        PREVIOUS_FORMAT_VERSION);
  }

  /** Returns the record of a command that starts a generation, or null for any other. */
  public @Nullable StartRecord findStartRecord() {
    return sections.size() == 1 && sections.getFirst().kind() == Kind.START
        ? StartRecord.decode(new ByteReader(sections.getFirst().payload()))
        : null;
  }

  /** What a section's payload is. The index of each constant is its stored code. */
  public enum Kind {
    /** A {@code Block} as a site sent it. The submitter id names the leader's upload link. */
    UPLOAD,
    /** Unstamped writes, each after its length. The submitter id names the batch. */
    DIRECT,
    /** Keys of verdict runs, each with its empty stub, or with no bytes to delete it. */
    EXPIRY,
    /** A {@code RecoveryStep} of release 0.6.0 or earlier. Its writes name their replica sets. */
    RECOVERY,
    /** An {@link io.oxbow.engine.transaction.IndexStep}. */
    INDEX,
    /** A {@link StartRecord}, which is its command's only section. */
    START,
    /** A digest of earlier verdicts, which only a replay compares. It takes no CSN. */
    DIGEST,
    /** A {@code ResubmissionStep}, whose writes name their own replica sets. */
    RESUBMISSION;

    private static final List<Kind> BY_CODE = List.of(values());
  }

  /** One submission. The leader derives {@code replicaSet} from the authenticated site. */
  public record Section(Kind kind, String replicaSet, long submitterId, byte[] payload) {
    /** Returns the well-formed writes of a section that is not malformed as a whole, in order. */
    public List<Write> decodeWrites() {
      try {
        return switch (kind) {
          case UPLOAD ->
              decodeEntries().stream()
                  .<Write>mapMulti((entry, sink) -> entry.decodeWellFormedWrites().forEach(sink))
                  .toList();
          case DIRECT -> decodeDirectWrites(new ByteReader(payload));
          case EXPIRY, INDEX, START, DIGEST -> List.of();
          case RESUBMISSION ->
              ResubmissionCodec.decodeStep(payload).getWritesList().stream()
                  .map(write -> Write.wrap(write.getWrite().toByteArray()))
                  .toList();
          case RECOVERY ->
              RecoveryStep.parseFrom(payload).getReplay().getWritesList().stream()
                  .map(report -> Write.wrap(report.getWrite().toByteArray()))
                  .toList();
        };
      } catch (InvalidProtocolBufferException e) {
        throw new MalformedDataException("a section of kind " + kind + " holds no message", e);
      }
    }

    /** Returns the entries of an upload, whose writes are not examined. */
    public List<Entry> decodeEntries() {
      try {
        return Blocks.decodeEntries(Block.parseFrom(payload));
      } catch (InvalidProtocolBufferException e) {
        throw new MalformedDataException("a section of kind " + kind + " holds no block", e);
      }
    }

    /** Returns whether this is an upload of at least {@code minBytes}, before compression. */
    public boolean isLargeBlock(int minBytes) {
      return kind == Kind.UPLOAD
          && (payload.length >= minBytes || Blocks.peekRawBytes(payload) >= minBytes);
    }

    /** Returns the CSNs that the section takes if its writes are new and as many as it declares. */
    public long estimateCsnCount() {
      return switch (kind) {
        case UPLOAD -> Blocks.peekWriteCount(payload);
        case DIRECT -> countDirectWrites(new ByteReader(payload));
        case EXPIRY, INDEX, RECOVERY, RESUBMISSION -> 1;
        case START, DIGEST -> 0;
      };
    }

    private static int countDirectWrites(ByteReader input) {
      int count = 0;
      try {
        for (; input.hasRemaining(); count++) {
          input.skip(input.readLength());
        }
        return count;
      } catch (MalformedDataException _) {
        return 0;
      }
    }

    private static List<Write> decodeDirectWrites(ByteReader input) {
      List<Write> writes = new ArrayList<>();
      while (input.hasRemaining()) {
        int length = input.readLength();
        writes.add(Write.wrap(input.getBuffer(), input.skip(length), length));
      }
      return writes;
    }
  }

  /** Returns the CSNs that the command takes if all of its writes are new, without decoding any. */
  public long estimateCsnCount() {
    long count = 0;
    for (Section section : sections) {
      count += section.estimateCsnCount();
    }
    return count;
  }

  /** Returns this command with only the section at {@code index}. */
  public Command selectSection(int index) {
    return new Command(timeMillis, memoryBytes, List.of(sections.get(index)), formatVersion);
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(computeEncodedLength());
    writeTo(output);
    return output.getBuffer();
  }

  /** Returns the number of bytes that {@link #writeTo} writes. */
  int computeEncodedLength() {
    int length =
        1
            + ByteWriter.computeVarintLength(timeMillis)
            + ByteWriter.computeVarintLength(memoryBytes);
    for (Section section : sections) {
      length +=
          1
              + ByteWriter.computeBytesLength(
                  section.replicaSet().getBytes(StandardCharsets.UTF_8).length)
              + ByteWriter.computeVarintLength(section.submitterId())
              + ByteWriter.computeBytesLength(section.payload().length);
    }
    return length;
  }

  void writeTo(ByteWriter output) {
    output.writeByte(formatVersion);
    output.writeVarint(timeMillis);
    output.writeVarint(memoryBytes);
    for (Section section : sections) {
      output.writeByte(Kind.BY_CODE.indexOf(section.kind()));
      output.writeString(section.replicaSet());
      output.writeVarint(section.submitterId());
      output.writeBytes(section.payload());
    }
  }

  /** Decodes a log entry. An empty one, which is Raft's own, has no sections. */
  public static Command decode(byte[] bytes) {
    List<Section> sections = new ArrayList<>();
    if (bytes.length == 0) {
      return new Command(0, 0, sections, PREVIOUS_FORMAT_VERSION);
    }
    ByteReader input = new ByteReader(bytes);
    int formatVersion = input.readVersion(FORMAT_VERSION, "command");
    long timeMillis = input.readVarint();
    long memoryBytes = input.readVarint();
    while (input.hasRemaining()) {
      int code = input.readByte();
      if (code >= Kind.BY_CODE.size()) {
        throw new MalformedDataException("command has the unknown section kind " + code);
      }
      sections.add(
          new Section(
              Kind.BY_CODE.get(code), input.readString(), input.readVarint(), input.readBytes()));
    }
    return new Command(timeMillis, memoryBytes, sections, formatVersion);
  }
}
