package io.oxbow.replication;

import com.github.luben.zstd.ZstdException;
import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.schedule.ScheduledCalls;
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

/** Decodes the reports that release 0.6.0 logged. Thread-safe. */
public final class LegacyReportCodec {
  /** A chunk ends soon after 256 KiB, but never inside a write or its verdict. */
  private static final int MAX_RAW_BYTES = 16 << 20;

  private LegacyReportCodec() {}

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
      writes.getWritesList().forEach(LegacyReportCodec::checkWrite);
      writes.getCatalogChangesList().forEach(LegacyReportCodec::checkIndexRecord);
      writes
          .getCatalogChangesList()
          .forEach(
              change ->
                  change
                      .getKnownRestores()
                      .getRestoresList()
                      .forEach(LegacyReportCodec::checkRestore));
      writes.getScheduledRunsList().forEach(LegacyReportCodec::checkScheduledRun);
      writes
          .getSessionEndsList()
          .forEach(end -> SessionKey.wrap(end.getSessionKey().toByteArray()));
      writes.getPositionsList().forEach(LegacyReportCodec::checkPosition);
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
      Verdict rejection =
          VerdictCodec.decodeVerdict(position.getSequence(), position.getRejection());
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
    if (!ScheduledCalls.isScheduledRun(write)) {
      throw new MalformedDataException("reported write " + write + " runs no scheduled call");
    }
  }

  private static void checkWrite(ReportedWrite reported) {
    Write write = Write.wrap(reported.getWrite().toByteArray());
    if (!reported.getChangeCause().isEmpty()) {
      VerdictCodec.checkCause(write, reported.getChangeCause().toByteArray());
    }
    reported
        .getCutoffCausesList()
        .forEach(cause -> VerdictCodec.checkCause(write, cause.toByteArray()));
    VerdictCodec.checkVerdict(write, reported.getVerdict());
    VerdictCodec.checkVerdict(write, reported.getListedVerdict());
  }
}
