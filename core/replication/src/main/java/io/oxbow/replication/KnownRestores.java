package io.oxbow.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.Restores;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.CatalogChange;
import io.oxbow.replication.wire.GivenUpRange;
import io.oxbow.replication.wire.KnownRestore;
import io.oxbow.replication.wire.KnownRestore.Precision;
import io.oxbow.replication.wire.NoteLocation;
import io.oxbow.replication.wire.RestoreList;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The restores of every history that a site node has followed or been told of. A restore from an
 * older backup discards the catalog entries of those in between, so each node keeps them outside
 * its committed state, and the commit group collects them during a recovery. Immutable.
 *
 * @param restores in the order of their generations
 */
public record KnownRestores(
    List<Restore> restores, List<NoteLocation> noteLocations, List<GivenUpRange> givenUpRanges) {
  public static final KnownRestores NONE = new KnownRestores(List.of(), List.of(), List.of());

  private static final Comparator<RestoreRecord> BY_GENERATION =
      Comparator.comparingInt(RestoreRecord::generation)
          .thenComparingLong(RestoreRecord::historyId);

  /** A decoded {@link KnownRestore}. */
  public record Restore(RestoreRecord record, Precision precision, Set<Long> keptWriteHashes) {
    public boolean isFollowed() {
      return precision != Precision.NOT_FOLLOWED;
    }

    /** Keeps the first precision, which is that of the state to which the node moved. */
    private Restore mergeRestore(Restore other) {
      Restore followed = isFollowed() ? this : other;
      return new Restore(
          record.authorized() ? record : other.record,
          followed.precision,
          followed.keptWriteHashes);
    }
  }

  /** Returns what the state of {@code reader} shows. It blocks on the disk. */
  public static KnownRestores readState(SetReader reader, Restores restores) {
    List<Restore> followed = new ArrayList<>();
    Set<Long> keptHashes = new TreeSet<>();
    for (RestoreRecord record : restores.listRecords()) {
      List<Long> hashes = reader.readKeptWriteHashes(record.generation());
      Precision precision = Precision.WRITE;
      if (hashes != null) {
        keptHashes.addAll(hashes);
      } else {
        precision =
            reader.readForkVector(record.generation()).isEmpty() ? Precision.CSN : Precision.ENTRY;
      }
      followed.add(new Restore(record, precision, new TreeSet<>(keptHashes)));
    }
    List<NoteLocation> locations = new ArrayList<>();
    RecoveryNotes notes = new RecoveryNotes(reader.records().getReplicaSet());
    for (Effect record : reader.state().scan(notes.getLocationPrefix(), null, Integer.MAX_VALUE)) {
      try {
        locations.add(NoteLocation.parseFrom(record.getLiveValue()));
      } catch (InvalidProtocolBufferException e) {
        throw new MalformedDataException("the record of a note location holds no message", e);
      }
    }
    return new KnownRestores(followed, locations, List.of());
  }

  /** Throws {@link MalformedDataException} if a record is not a catalog entry of a restore. */
  public static KnownRestores fromWire(RestoreList list) {
    return new KnownRestores(
        list.getRestoresList().stream()
            .map(
                restore ->
                    new Restore(
                        decodeRecord(restore.getRecord().toByteArray()),
                        restore.getPrecision(),
                        new TreeSet<>(restore.getKeptWriteHashesList())))
            .toList(),
        list.getNoteLocationsList(),
        list.getGivenUpRangesList());
  }

  public RestoreList toWire() {
    RestoreList.Builder list = RestoreList.newBuilder();
    for (Restore restore : restores) {
      list.addRestores(
          KnownRestore.newBuilder()
              .setRecord(ByteString.copyFrom(restore.record().encode()))
              .setPrecision(restore.precision())
              .addAllKeptWriteHashes(restore.keptWriteHashes()));
    }
    return list.addAllNoteLocations(noteLocations).addAllGivenUpRanges(givenUpRanges).build();
  }

  /** Returns the part that does not depend on the node's replica set. */
  public KnownRestores selectShared() {
    return new KnownRestores(
        restores.stream()
            .map(restore -> new Restore(restore.record(), Precision.NOT_FOLLOWED, Set.of()))
            .toList(),
        noteLocations,
        List.of());
  }

  /** Returns the item of a report that stages the shared part. Equal items have one key. */
  public CatalogChange createCatalogChange() {
    RestoreList shared = selectShared().toWire();
    return CatalogChange.newBuilder()
        .setKey("known_restores/" + UUID.nameUUIDFromBytes(shared.toByteArray()))
        .setKnownRestores(shared)
        .build();
  }

  public KnownRestores mergeRestores(KnownRestores other) {
    Map<RestoreRecord, Restore> merged = new TreeMap<>(BY_GENERATION);
    Stream.concat(restores.stream(), other.restores.stream())
        .forEach(restore -> merged.merge(restore.record(), restore, Restore::mergeRestore));
    return new KnownRestores(
        List.copyOf(merged.values()),
        Stream.concat(noteLocations.stream(), other.noteLocations.stream()).distinct().toList(),
        Stream.concat(givenUpRanges.stream(), other.givenUpRanges.stream()).distinct().toList());
  }

  private static RestoreRecord decodeRecord(byte[] value) {
    Values.validate(value);
    try {
      return RestoreRecord.decode(value);
    } catch (RuntimeException e) {
      throw new MalformedDataException("a known restore has an invalid record", e);
    }
  }
}
