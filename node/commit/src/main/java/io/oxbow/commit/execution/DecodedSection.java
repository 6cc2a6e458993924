package io.oxbow.commit.execution;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.commit.log.Command;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.catalog.StartRecord;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.transaction.IndexStep;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.Blocks;
import io.oxbow.replication.Entry;
import io.oxbow.replication.ResubmissionCodec;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.Block;
import io.oxbow.replication.wire.RecoveryStep;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A section of a {@link Command}, ready to run. Decoding gives the same result on every member. */
sealed interface DecodedSection
    permits DecodedSection.Upload,
        DecodedSection.Direct,
        DecodedSection.Indexing,
        DecodedSection.Expiry,
        DecodedSection.Start,
        DecodedSection.Inert,
        DecodedSection.Malformed,
        HintedUpload,
        SequentialSection {

  /** A block whose entries build on {@code base}. Its last entry may lack its later writes. */
  record Upload(
      Source source, VersionVector base, List<StampedWrites> entries, boolean hasPartialEntry)
      implements DecodedSection {}

  /** The well-formed writes of an entry. */
  record StampedWrites(long originId, long timestamp, List<PendingWrite> writes) {
    /** Returns the site that accepted the entry, if it is not in the set of {@code source}. */
    @Nullable SiteRecord findForeignSite(Source source, Catalog catalog) {
      // The commands of release 0.1.0, which had no revisions, must reject such writes again.
      if (writes.isEmpty() || catalog.getTopologyRevision() == 0) {
        return null;
      }
      PendingWrite first = writes.getFirst();
      SiteRecord site =
          catalog.equals(first.siteCatalog) ? null : catalog.getAcceptingSite(first.write);
      if (site != null && !site.replicaSet().equals(source.replicaSet())) {
        return site;
      }
      first.siteCatalog = catalog;
      return null;
    }
  }

  record Direct(Source source, List<PendingWrite> writes) implements DecodedSection {}

  record Indexing(IndexStep step) implements DecodedSection {}

  record Start(StartRecord record) implements DecodedSection {}

  /** A section that execution passes over. */
  record Inert() implements DecodedSection {}

  record Expiry(List<Effect> replacements) implements DecodedSection {}

  /** A section that does not follow its format, and is skipped. */
  record Malformed(Source source, String problem) implements DecodedSection {}

  /** Who submitted a section. */
  record Source(String replicaSet, SetRecords setRecords, long submitterId) {
    static Source fromSection(Command.Section section) {
      return new Source(
          section.replicaSet(), new SetRecords(section.replicaSet()), section.submitterId());
    }
  }

  /** Returns the writes in order, without copying those of an entry. */
  default List<List<PendingWrite>> listWriteGroups() {
    return switch (this) {
      case Upload upload -> {
        List<List<PendingWrite>> groups = new ArrayList<>(upload.entries().size());
        for (StampedWrites entry : upload.entries()) {
          groups.add(entry.writes());
        }
        yield groups;
      }
      case Direct direct -> List.of(direct.writes());
      case SequentialSection sequential -> List.of(sequential.listWrites());
      case HintedUpload _ ->
          throw new IllegalArgumentException("section is hinted, and has not parsed its writes");
      case Expiry _, Indexing _, Start _, Inert _, Malformed _ -> List.of();
    };
  }

  static DecodedSection decode(Command.Section section, Function<Write, PendingWrite> prepare) {
    Source source = Source.fromSection(section);
    try {
      ByteReader input = new ByteReader(section.payload());
      return switch (section.kind()) {
        case UPLOAD -> decodeUpload(source, Block.parseFrom(section.payload()), prepare);
        case DIRECT -> new Direct(source, prepareWrites(section.decodeWrites(), prepare));
        case EXPIRY -> decodeExpiry(input);
        case INDEX -> new Indexing(IndexStep.decode(input));
        case START -> new Start(StartRecord.decode(input));
        case DIGEST -> new Inert();
        case RECOVERY ->
            LegacyRecovery.decode(source, RecoveryStep.parseFrom(section.payload()), prepare);
        case RESUBMISSION ->
            Resubmission.decode(source, ResubmissionCodec.decodeStep(section.payload()), prepare);
      };
    } catch (InvalidProtocolBufferException | MalformedDataException e) {
      return new Malformed(source, String.valueOf(e.getMessage()));
    }
  }

  private static Upload decodeUpload(
      Source source, Block block, Function<Write, PendingWrite> prepare) {
    VersionVector base = Vectors.fromWire(block.getBase());
    List<Entry> encodedEntries = Blocks.decodeEntries(block);
    List<StampedWrites> entries = new ArrayList<>(encodedEntries.size());
    for (Entry entry : encodedEntries) {
      entries.add(
          new StampedWrites(
              entry.originId(),
              entry.timestamp(),
              prepareWrites(entry.decodeWellFormedWrites(), prepare)));
    }
    return new Upload(source, base, entries, block.getHasPartialEntry());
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
