package io.oxbow.commit.execution;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.VersionVector;
import io.oxbow.engine.Write;
import io.oxbow.replication.Blocks;
import io.oxbow.replication.Entry;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.Block;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A section of a {@link Command}, ready to run. Decoding gives the same result on every member. */
sealed interface DecodedSection {

  /** A block whose entries build on {@code base}. */
  record Upload(Source source, VersionVector base, List<StampedWrites> entries)
      implements DecodedSection {}

  /** The well-formed writes of an entry. */
  record StampedWrites(long originId, long timestamp, List<PendingWrite> writes) {}

  record Direct(Source source, List<PendingWrite> writes) implements DecodedSection {}

  record Expiry(List<Effect> replacements) implements DecodedSection {}

  /** A section that does not follow its format, and is skipped. */
  record Malformed(Source source, String problem) implements DecodedSection {}

  /** Who submitted a section. */
  record Source(String replicaSet, SetRecords setRecords, long submitterId) {}

  static DecodedSection decode(Command.Section section, Function<Write, PendingWrite> prepare) {
    Source source =
        new Source(
            section.replicaSet(), new SetRecords(section.replicaSet()), section.submitterId());
    try {
      ByteReader input = new ByteReader(section.payload());
      return switch (section.kind()) {
        case UPLOAD -> decodeUpload(source, Block.parseFrom(section.payload()), prepare);
        case DIRECT -> new Direct(source, prepareWrites(decodeDirectWrites(input), prepare));
        case EXPIRY -> decodeExpiry(input);
      };
    } catch (InvalidProtocolBufferException | MalformedDataException e) {
      return new Malformed(source, String.valueOf(e.getMessage()));
    }
  }

  /**
   * Returns the writes that {@link #decode} finds, or throws where that gives {@link Malformed}.
   */
  static List<Write> decodeWrites(Command.Section section) {
    try {
      return switch (section.kind()) {
        case UPLOAD ->
            Blocks.decodeEntries(Block.parseFrom(section.payload())).stream()
                .<Write>mapMulti((entry, sink) -> entry.decodeWellFormedWrites().forEach(sink))
                .toList();
        case DIRECT -> decodeDirectWrites(new ByteReader(section.payload()));
        case EXPIRY -> List.of();
      };
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("an upload section holds no block", e);
    }
  }

  private static Upload decodeUpload(
      Source source, Block block, Function<Write, PendingWrite> prepare) {
    List<StampedWrites> entries = new ArrayList<>();
    for (Entry entry : Blocks.decodeEntries(block)) {
      List<PendingWrite> writes = prepareWrites(entry.decodeWellFormedWrites(), prepare);
      entries.add(new StampedWrites(entry.originId(), entry.timestamp(), writes));
    }
    return new Upload(source, Vectors.fromWire(block.getBase()), entries);
  }

  private static List<Write> decodeDirectWrites(ByteReader input) {
    List<Write> writes = new ArrayList<>();
    while (input.hasRemaining()) {
      int length = input.readLength();
      writes.add(Write.wrap(input.getBuffer(), input.skip(length), length));
    }
    return writes;
  }

  private static List<PendingWrite> prepareWrites(
      List<Write> writes, Function<Write, PendingWrite> prepare) {
    List<PendingWrite> prepared = new ArrayList<>(writes.size());
    for (Write write : writes) {
      prepared.add(prepare.apply(write));
    }
    return prepared;
  }

  private static Expiry decodeExpiry(ByteReader input) {
    List<Effect> replacements = new ArrayList<>();
    while (input.hasRemaining()) {
      RecordKey key = RecordKey.wrap(input.readBytes());
      byte[] stub = input.readBytes();
      replacements.add(new Effect(key, 0, stub.length == 0 ? null : stub));
    }
    return new Expiry(replacements);
  }
}
