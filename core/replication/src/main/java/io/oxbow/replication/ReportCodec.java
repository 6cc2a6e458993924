package io.oxbow.replication;

import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.executor.RecoveredExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.wire.CatalogChange;
import io.oxbow.replication.wire.KnownRestore;
import io.oxbow.replication.wire.RecoveryNote;
import io.oxbow.replication.wire.ReportChunk;
import io.oxbow.replication.wire.ReportedWrite;
import io.oxbow.replication.wire.ReportedWriteOrBuilder;
import io.oxbow.replication.wire.ReportedWrites;
import io.oxbow.runtime.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Encodes single verdicts, and decodes the reports that release 0.6.0 logged. Thread-safe. */
public final class ReportCodec {
  /** A chunk ends soon after 256 KiB, but never inside a write or its verdict. */
  private static final int MAX_RAW_BYTES = 16 << 20;

  private ReportCodec() {}

  /** Throws {@link MalformedDataException} unless every write and verdict is well-formed. */
  public static ReportedWrites decompressWrites(ReportChunk chunk) {
    if (chunk.getRawBytes() < 0 || chunk.getRawBytes() > MAX_RAW_BYTES) {
      throw new MalformedDataException("report chunk declares raw_bytes " + chunk.getRawBytes());
    }
    byte[] payload = chunk.getPayload().toByteArray();
    byte[] raw = new byte[chunk.getRawBytes()];
    try {
      int length = Blocks.CODEC.decompressBytes(payload, 0, payload.length, raw);
      ReportedWrites writes = ReportedWrites.parser().parseFrom(raw, 0, length);
      writes.getWritesList().forEach(ReportCodec::checkWrite);
      writes.getCatalogChangesList().forEach(ReportCodec::checkIndexRecord);
      writes
          .getCatalogChangesList()
          .forEach(
              change ->
                  change.getKnownRestores().getRestoresList().forEach(ReportCodec::checkRestore));
      writes.getScheduledRunsList().forEach(ReportCodec::checkScheduledRun);
      writes
          .getSessionEndsList()
          .forEach(end -> SessionKey.wrap(end.getSessionKey().toByteArray()));
      writes.getPositionsList().forEach(ReportCodec::checkPosition);
      if (!writes.getFormerCsnsList().stream()
          .allMatch(former -> SessionKey.isValidName(former.getExceptionId()))) {
        throw new MalformedDataException("report chunk has an invalid exception_id");
      }
      return writes;
    } catch (ZstdException | InvalidProtocolBufferException e) {
      throw new MalformedDataException("report chunk holds no writes", e);
    }
  }

  /** Returns whether the report is of a duplicate, whose first write any site may report. */
  public static boolean followsAnotherCopy(ReportedWrite report) {
    return report.getListedCsn() != 0 || report.getReusesSequence();
  }

  /** Returns whether the write's node could only estimate {@code order_csn}. */
  public static boolean hasExpiredVerdict(ReportedWriteOrBuilder report) {
    return report.getRunVersion() == Long.MAX_VALUE;
  }

  /** Returns no bytes for null. */
  public static ByteString encodeVerdict(@Nullable Verdict verdict) {
    if (verdict == null) {
      return ByteString.EMPTY;
    }
    VerdictRun.Builder run = new VerdictRun.Builder(verdict.sequence(), 0);
    run.addVerdict(verdict);
    return UnsafeByteOperations.unsafeWrap(run.build());
  }

  public static @Nullable Verdict decodeVerdict(long sequence, ByteString encoded) {
    return encoded.isEmpty()
        ? null
        : VerdictRun.decode(sequence, encoded.toByteArray()).findVerdict(sequence);
  }

  private static void checkRestore(KnownRestore restore) {
    byte[] record = restore.getRecord().toByteArray();
    Values.validate(record);
    try {
      var _ = RestoreRecord.decode(record);
    } catch (RuntimeException e) {
      throw new MalformedDataException("a known restore has an invalid record", e);
    }
  }

  private static void checkPosition(RecoveryNote position) {
    var _ = SessionKey.wrap(position.getSessionKey().toByteArray());
    if (!position.getRejection().isEmpty()) {
      Verdict rejection = decodeVerdict(position.getSequence(), position.getRejection());
      byte[] reason = rejection == null ? null : rejection.detail();
      if (rejection == null || rejection.outcome() != Outcome.CONFLICT || reason == null) {
        throw new MalformedDataException("a reported position has an invalid rejection");
      }
      Values.validate(reason);
    }
  }

  private static void checkIndexRecord(CatalogChange change) {
    if (change.hasIndexRecord()) {
      byte[] record = change.getIndexRecord().toByteArray();
      Values.validate(record);
      try {
        var _ = IndexRecord.decode(record, change.getCsn()).createUpdate();
      } catch (InvalidFieldException | IllegalArgumentException e) {
        throw new MalformedDataException("report chunk has an invalid index_record", e);
      }
    }
  }

  private static void checkScheduledRun(ReportedWrite reported) {
    checkWrite(reported);
    Write write = Write.wrap(reported.getWrite().toByteArray());
    if (!RecoveredExecutor.isScheduledRun(write)) {
      throw new MalformedDataException("reported write " + write + " runs no scheduled call");
    }
  }

  private static void checkWrite(ReportedWrite reported) {
    Write write = Write.wrap(reported.getWrite().toByteArray());
    if (!reported.getChangeCause().isEmpty()) {
      checkCause(write, reported.getChangeCause().toByteArray());
    }
    reported.getCutoffCausesList().forEach(cause -> checkCause(write, cause.toByteArray()));
    checkVerdict(write, reported.getVerdict());
    checkVerdict(write, reported.getListedVerdict());
  }

  static void checkCause(Write write, byte[] cause) {
    Values.validate(cause);
    if (!Execution.isReason(cause)) {
      throw new MalformedDataException("reported write " + write + " has an invalid cause");
    }
  }

  static void checkVerdict(Write write, ByteString encoded) {
    Verdict verdict = decodeVerdict(write.getSequence(), encoded);
    if (verdict == null) {
      return;
    }
    byte[] detail = verdict.detail();
    if (detail != null) {
      Values.validate(detail);
    }
    boolean lacksReason =
        verdict.outcome() == Outcome.CONFLICT && (detail == null || !Execution.isReason(detail));
    if (lacksReason || verdict.outcome() == Outcome.DEFERRED || verdict.csn() < 1) {
      throw new MalformedDataException("reported write " + write + " has an invalid verdict");
    }
  }
}
