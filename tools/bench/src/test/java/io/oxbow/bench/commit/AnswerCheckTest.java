package io.oxbow.bench.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.checker.history.Operation;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.replication.wire.SnapshotRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Gives the check the feed of two receipts, intact and with one fault at a time. */
final class AnswerCheckTest {
  private static final String SITE = "site-001";
  private static final String SHARED = "global";

  enum Fault {
    NONE,
    RESULT,
    OUTCOME,
    REUSED_CSN,
    MISSING_VERDICT,
    EXTRA_VERDICT,
    OWN_RECORD,
    SHARED_RECORD,
    STALE_RECORD
  }

  @ParameterizedTest
  @EnumSource
  void reportsViolationOnlyForFaultyFeed(Fault fault, @TempDir Path directory) throws IOException {
    Map<String, ChunkFile> files;
    try (ChunkFile own = new ChunkFile(directory, Runnable::run);
        ChunkFile shared = new ChunkFile(directory, Runnable::run);
        ChunkFile verdicts = new ChunkFile(directory, Runnable::run)) {
      files = Map.of(SITE, own, SHARED, shared, Catalog.getSetPartition(SITE), verdicts);
      verdicts.appendChunk(encodeVerdicts(fault));
      shared.appendChunk(encodeStock(SHARED, "A", fault == Fault.SHARED_RECORD ? 4 : 5));
      own.appendChunk(encodeStock(SITE, "removed-by-snapshot", 1));
      KeyRange keys = KeyRange.ofPartition(SITE);
      own.appendSnapshotChunk(
          SnapshotChunk.newBuilder()
              .setRange(
                  SnapshotRequest.Range.newBuilder()
                      .setStartKey(ByteString.copyFrom(keys.startKey()))
                      .setEndKey(ByteString.copyFrom(keys.endKey()))
                      .setSinceCsn(fault == Fault.STALE_RECORD ? 1 : 0))
              .setEffects(encodeStock(SITE, "A", fault == Fault.OWN_RECORD ? 4 : 5))
              .build());
    }
    BenchmarkReport report = new BenchmarkReport("test");
    AnswerCheck check =
        new AnswerCheck(report, files, new LoadedStore(WorkloadShape.createStandard(0, 1)));
    List<WorkloadWrite> writes = List.of(createReceipt(1, SITE), createReceipt(2, SHARED));

    check.checkSite(
        SITE,
        new WriteSources.Source(writes.iterator(), Collections.emptyIterator(), 0, 0),
        writes.size());
    check.checkSharedPartitions();

    assertThat(report.getViolationCount()).isEqualTo(fault == Fault.NONE ? 0 : 1);
  }

  private static WorkloadWrite createReceipt(long sequence, String partition) {
    return new WorkloadWrite(
        0,
        "s",
        sequence,
        new Operation("receive_stock", Map.of("partition", partition, "sku", "A", "quantity", 5L)),
        0,
        false);
  }

  private static ByteString encodeVerdicts(Fault fault) {
    byte[] result = Values.fromJava(Map.of("quantity", 5));
    VerdictRun.Builder run = new VerdictRun.Builder(1, 0);
    run.addVerdict(
        new Verdict(1, 1, fault == Fault.OUTCOME ? Outcome.MERGED : Outcome.APPLIED, result, 0));
    if (fault != Fault.MISSING_VERDICT) {
      run.addVerdict(
          new Verdict(
              2,
              fault == Fault.REUSED_CSN ? 1 : 2,
              Outcome.APPLIED,
              fault == Fault.RESULT ? null : result,
              0));
    }
    if (fault == Fault.EXTRA_VERDICT) {
      run.addVerdict(new Verdict(3, 3, Outcome.APPLIED, result, 0));
    }
    SessionKey session = SessionKey.of("scanners", BlockSource.getServerSession("s"));
    return encodeRecord(
        new SetRecords(SITE).createVerdictRunKey(session, run.getNextSequence() - 1), run.build());
  }

  private static ByteString encodeStock(String partition, String sku, long available) {
    return encodeRecord(
        RecordKey.of(partition, "stock/" + sku),
        Values.fromJava(Map.of("available", available, "addition_count", 1L)));
  }

  private static ByteString encodeRecord(RecordKey key, byte[] value) {
    return ByteString.copyFrom(EffectChunks.encode(List.of(new Effect(key, 1, value))));
  }
}
