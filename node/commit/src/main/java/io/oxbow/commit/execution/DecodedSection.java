package io.oxbow.commit.execution;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.commit.log.Command;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.ExceptionCause;
import io.oxbow.engine.Execution;
import io.oxbow.engine.Histories;
import io.oxbow.engine.IndexStep;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.StartRecord;
import io.oxbow.engine.VersionVector;
import io.oxbow.engine.Write;
import io.oxbow.replication.Blocks;
import io.oxbow.replication.Entry;
import io.oxbow.replication.ReportCodec;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.Block;
import io.oxbow.replication.wire.RecoveryStep;
import io.oxbow.replication.wire.ReportedWrite;
import io.oxbow.replication.wire.ReportedWrites;
import io.oxbow.replication.wire.StagedChunk;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A section of a {@link Command}, ready to run. Decoding gives the same result on every member. */
sealed interface DecodedSection {

  /** A block whose entries build on {@code base}. */
  record Upload(
      Source source, VersionVector base, List<StampedWrites> entries, @Nullable HintedBlock hint)
      implements DecodedSection {}

  /** The well-formed writes of an entry. */
  record StampedWrites(long originId, long timestamp, List<? extends CommandWrite> writes) {}

  record Direct(Source source, List<PendingWrite> writes) implements DecodedSection {}

  record Indexing(IndexStep step) implements DecodedSection {}

  record Start(StartRecord record) implements DecodedSection {}

  /** A section that execution passes over. */
  record Inert() implements DecodedSection {}

  record Expiry(List<Effect> replacements) implements DecodedSection {}

  /**
   * A step of the recovery from the sites, with the report that it stages or the writes that it
   * runs.
   */
  record Recovery(
      Source source,
      RecoveryStep step,
      ReportedWrites staged,
      List<RecoveredWrite> writes,
      @Nullable RecoveryRules rules)
      implements DecodedSection {}

  /** A write that a site reported, with the verdict that it had, if known. */
  record RecoveredWrite(
      Source source,
      PendingWrite pending,
      ReportedWrite report,
      @Nullable Verdict previousVerdict) {
    /**
     * Returns the rejection that replaces the write's execution, or null. A former rejection is
     * repeated as its latest execution, since its client may have redone the work as another write.
     */
    @Nullable Execution findRejection() {
      if (report.getUndone()) {
        return Execution.createConflict(
            "undone",
            "an admin undid the write in a restore",
            Map.of("previous_csn", report.getOrderCsn()));
      }
      if (previousVerdict == null && report.getWasRejected()) {
        return Execution.createConflict(
            "rejected_before_restore",
            "the write had been rejected before a restore, and its reason has expired",
            Map.of());
      }
      if (previousVerdict == null || previousVerdict.outcome() != Outcome.CONFLICT) {
        return null;
      }
      pending.execution =
          addChangeCause(
              Execution.createConflict(Objects.requireNonNull(previousVerdict.detail())));
      pending.partitions = previousVerdict.partitions();
      return pending.execution;
    }

    /** Returns the result of the commit that this undo or an earlier one took back, or null. */
    byte @Nullable [] findUndoneResult() {
      if (report.getUndone()) {
        return Objects.requireNonNull(previousVerdict).detail();
      }
      return report.getUndoneResult().isEmpty() ? null : report.getUndoneResult().toByteArray();
    }

    String getReportingSet() {
      return report.getKeeperSet().isEmpty() ? source.replicaSet() : report.getKeeperSet();
    }

    /** Keeps the write listed if an earlier recovery changed its verdict. */
    Execution addChangeCause(Execution execution) {
      return report.getChangeCause().isEmpty()
          ? execution
          : execution.withCause(new ExceptionCause(null, report.getChangeCause().toByteArray()));
    }
  }

  /** A section that does not follow its format, and is skipped. */
  record Malformed(Source source, String problem) implements DecodedSection {}

  /** Who submitted a section. */
  record Source(String replicaSet, SetRecords setRecords, long submitterId) {}

  /** {@code openHint} returns the decoder of a block's hint, or null if the block has none. */
  static DecodedSection decode(
      Command.Section section,
      Function<Write, PendingWrite> prepare,
      Function<List<Entry>, @Nullable HintDecoder> openHint) {
    Source source =
        new Source(
            section.replicaSet(), new SetRecords(section.replicaSet()), section.submitterId());
    try {
      ByteReader input = new ByteReader(section.payload());
      return switch (section.kind()) {
        case UPLOAD -> decodeUpload(source, Block.parseFrom(section.payload()), prepare, openHint);
        case DIRECT -> new Direct(source, prepareWrites(section.decodeWrites(), prepare));
        case EXPIRY -> decodeExpiry(input);
        case INDEX -> new Indexing(IndexStep.decode(input));
        case START -> new Start(StartRecord.decode(input));
        case DIGEST -> new Inert();
        case RECOVERY -> decodeRecovery(source, RecoveryStep.parseFrom(section.payload()), prepare);
      };
    } catch (InvalidProtocolBufferException | MalformedDataException e) {
      return new Malformed(source, String.valueOf(e.getMessage()));
    }
  }

  private static Upload decodeUpload(
      Source source,
      Block block,
      Function<Write, PendingWrite> prepare,
      Function<List<Entry>, @Nullable HintDecoder> openHint) {
    VersionVector base = Vectors.fromWire(block.getBase());
    List<Entry> encodedEntries = Blocks.decodeEntries(block);
    HintDecoder hint = openHint.apply(encodedEntries);
    List<StampedWrites> entries = new ArrayList<>(encodedEntries.size());
    for (Entry entry : encodedEntries) {
      entries.add(
          hint != null
              ? hint.readEntry(entry, prepare)
              : new StampedWrites(
                  entry.originId(),
                  entry.timestamp(),
                  prepareWrites(entry.decodeWellFormedWrites(), prepare)));
    }
    return new Upload(source, base, entries, hint == null ? null : hint.getBlock());
  }

  private static Recovery decodeRecovery(
      Source source, RecoveryStep step, Function<Write, PendingWrite> prepare) {
    ReportedWrites staged =
        step.hasStage() ? decodeChunk(step.getStage()) : ReportedWrites.getDefaultInstance();
    Map<String, Source> sourcesBySet = new HashMap<>();
    List<RecoveredWrite> writes = new ArrayList<>();
    for (ReportedWrite report : step.getReplay().getWritesList()) {
      PendingWrite pending = prepare.apply(Write.wrap(report.getWrite().toByteArray()));
      pending.isRecovered = true;
      pending.isLaterCopy = report.getLaterCopy();
      pending.wasUnlisted = report.getUnlisted();
      pending.previousVerdict = ReportCodec.decodeVerdict(pending.sequence, report.getVerdict());
      writes.add(
          new RecoveredWrite(
              sourcesBySet.computeIfAbsent(
                  report.getReplicaSet(), set -> new Source(set, new SetRecords(set), 0)),
              pending,
              report,
              pending.previousVerdict));
    }
    RecoveryRules rules = step.hasRules() ? new RecoveryRules(step.getRules()) : null;
    if (rules != null) {
      writes.forEach(rules::prepareWrite);
    }
    return new Recovery(source, step, staged, writes, rules);
  }

  /** Returns the chunk's report, in which the scheduled runs are writes of headquarters. */
  private static ReportedWrites decodeChunk(StagedChunk chunk) {
    ReportedWrites reported = ReportCodec.decompressWrites(chunk.getChunk());
    ReportedWrites.Builder staged = reported.toBuilder().clearWrites().clearScheduledRuns();
    for (ReportedWrite report : reported.getWritesList()) {
      staged.addWrites(moveBehindArchive(assignReplicaSet(report, chunk.getReplicaSet()), chunk));
    }
    for (ReportedWrite report : reported.getScheduledRunsList()) {
      staged.addWrites(
          moveBehindArchive(assignReplicaSet(report, Catalog.HEADQUARTERS), chunk)
              .setKeeperSet(chunk.getReplicaSet()));
    }
    return staged.build();
  }

  /** Keeps a site's copy from running before the archived one, which alone may be undone. */
  private static ReportedWrite.Builder moveBehindArchive(
      ReportedWrite.Builder write, StagedChunk chunk) {
    if (!chunk.hasArchivedGeneration() || !write.hasOrderCsn()) {
      return write;
    }
    int generation = chunk.getArchivedGeneration();
    boolean hasExpired = ReportCodec.hasExpiredVerdict(write);
    if (!hasExpired && Histories.getGeneration(write.getOrderCsn()) >= generation) {
      return write;
    }
    // An expired write is older than those that the archive lacks and whose verdicts remain.
    long orderCsn =
        hasExpired && chunk.hasLastArchivedCsn()
            ? Math.max(write.getOrderCsn(), chunk.getLastArchivedCsn())
            : Histories.getStartCsn(generation + 1) - 1;
    return write
        .setReportedOrderCsn(Math.max(1, write.getOrderCsn()))
        .setOrderCsn(orderCsn)
        .setPostponed(true);
  }

  /** Also clears the fields that only the commit group may set. */
  private static ReportedWrite.Builder assignReplicaSet(ReportedWrite report, String replicaSet) {
    return report.toBuilder()
        .setReplicaSet(replicaSet)
        .clearUndone()
        .clearPostponed()
        .clearArchived()
        .clearPredecessorSortKey()
        .clearKeeperSet()
        .clearUndoneResult();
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
