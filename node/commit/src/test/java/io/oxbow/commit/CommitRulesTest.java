package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SessionMarks;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.BlockBuilder;
import io.oxbow.replication.Entry;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.wire.Block;
import io.oxbow.runtime.ByteWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The rules by which uploaded blocks and writes enter the commit order. */
final class CommitRulesTest {
  private final TestGroup group = new TestGroup(1, new TestSettings());
  private final ScriptedSite site = group.addSite("site-1");

  @Test
  void blockWhosePredecessorIsMissingIsSkippedAndClosesTheLink() {
    BlockBuilder builder = new BlockBuilder(VersionVector.EMPTY.advance(site.originId, 1));
    builder.addEntry(Entry.fromWrites(site.originId, 2, List.of(createReceipt(site, 2, 5))));
    site.sendBlock(builder.build(/* allowCompression= */ false));
    group.waitUntil(() -> site.closedUploadCount == 1);

    site.addEntry(createReceipt(site, 1, 1));
    site.waitUntilDrained();
    assertThat(getAvailable()).isEqualTo(1);
  }

  @Test
  void coveredEntryIsSkipped() {
    site.addEntry(createReceipt(site, 1, 1));
    BlockBuilder builder = new BlockBuilder(VersionVector.EMPTY);
    builder.addEntry(Entry.fromWrites(site.originId, 1, List.of(createReceipt(site, 2, 50))));
    site.sendBlock(builder.build(/* allowCompression= */ false));
    site.addEntry(createReceipt(site, 2, 2));
    site.waitUntilDrained();
    assertThat(getAvailable()).isEqualTo(3);
  }

  @Test
  void malformedBlockAndMalformedWriteBlockNothing() {
    site.sendBlock(
        Block.newBuilder()
            .setRawBytes(100)
            .setCompressed(true)
            .setPayload(ByteString.copyFromUtf8("not zstd"))
            .build());
    group.waitUntil(() -> site.closedUploadCount == 1);

    ByteWriter writes = new ByteWriter(256);
    writes.writeBytes(new byte[] {9, 9, 9});
    writes.writeBytes(createReceipt(site, 1, 7).getEncoded());
    site.addEntry(new Entry(site.originId, 1, 2, writes.getBuffer(), 0, writes.getLength()));
    site.addEntry(new Entry(site.originId, 2, 1, new byte[] {1, 9}, 0, 2));
    site.waitUntilDrained();
    assertThat(getAvailable()).isEqualTo(7);
  }

  @Test
  void retryAtAnotherSiteGetsTheFirstVerdictAndHasNoEffect() {
    ScriptedSite other = group.addSite("site-2");
    site.addEntry(createReceipt(site, 1, 1), createReceipt(site, 2, 2));
    site.waitUntilDrained();
    other.addEntry(createReceipt(other, 2, 2), createReceipt(other, 3, 4));
    other.waitUntilDrained();
    group.waitUntil(() -> site.position.getCsn() == other.position.getCsn());

    assertThat(getAvailable()).isEqualTo(7);
    assertThat(other.listVerdicts("s")).extracting(Verdict::sequence).containsExactly(2L, 3L);
    assertThat(other.listVerdicts("s").getFirst())
        .usingRecursiveComparison()
        .isEqualTo(site.listVerdicts("s").getLast());
    assertThat(other.listExceptions()).isEmpty();
  }

  @Test
  void sequenceReusedAtAnotherSiteIsRejectedThere() {
    ScriptedSite other = group.addSite("site-2");
    site.addEntry(createReceipt(site, 1, 1));
    site.waitUntilDrained();
    other.addEntry(createReceipt(other, 1, 9));
    other.waitUntilDrained();

    assertThat(getAvailable()).isEqualTo(1);
    assertThat(other.listVerdicts("s"))
        .extracting(verdict -> getReasonCode(verdict))
        .containsExactly("sequence_reused");
  }

  @Test
  void reusedSequenceIsAnExceptionAndKeepsTheFirstVerdict() {
    site.addEntry(createReceipt(site, 1, 1), createReceipt(site, 1, 9));
    site.waitUntilDrained();

    assertThat(getAvailable()).isEqualTo(1);
    assertThat(site.listVerdicts("s"))
        .extracting(Verdict::outcome)
        .containsExactly(Outcome.APPLIED);
    assertThat(site.listExceptions())
        .extracting(exception -> getReasonCode(exception.verdict()))
        .containsExactly("sequence_reused");
  }

  @Test
  void writeThatRequiresARejectedOneIsRejected() {
    site.addEntry(site.createWrite(createReservation(1)), createReceipt(site, 2, 5));
    site.waitUntilDrained();
    site.addEntry(
        site.createWrite(createReservation(3).withRequires(List.of(1L))),
        site.createWrite(createReservation(4).withRequires(List.of(2L))),
        site.createWrite(createReservation(5).withRequires(List.of(3L, 4L))));
    site.waitUntilDrained();

    assertThat(site.listVerdicts("s"))
        .extracting(CommitRulesTest::getReasonCode)
        .containsExactly(
            "insufficient_stock", null, "dependency_rejected", null, "dependency_rejected");
  }

  @Test
  void onlyAVerdictThatDiffersFromItsPredictionIsAnException() {
    Execution applied =
        Execution.createSuccess(
            Outcome.APPLIED, Values.fromJson("{\"quantity\": 1}"), new LinkedHashMap<>());
    site.addEntry(
        site.createWrite(createReservation(1)).withPrediction(applied),
        site.createWrite(createReservation(2)).withPrediction(Execution.DEFERRED),
        createReceipt(site, 3, 5).withPrediction(Execution.DEFERRED),
        site.createWrite(createReservation(4)).withPrediction(applied));
    site.waitUntilDrained();

    assertThat(site.listExceptions())
        .extracting(exception -> exception.write().getSequence())
        .containsExactly(1L, 2L);
  }

  @Test
  void writeIsListedOnceIfAnyCopyWasMispredicted() {
    Execution applied =
        Execution.createSuccess(
            Outcome.APPLIED, Values.fromJson("{\"quantity\": 1}"), new LinkedHashMap<>());
    Execution conflict = Execution.createConflict("insufficient_stock", "none", Map.of());
    ScriptedSite other = group.addSite("site-2");
    site.addEntry(
        site.createWrite(createReservation(1)).withPrediction(conflict),
        site.createWrite(createReservation(2)).withPrediction(applied),
        site.createWrite(createReservation(3)).withPrediction(conflict));
    site.waitUntilDrained();
    for (int copy = 0; copy < 2; copy++) {
      other.addEntry(
          other.createWrite(createReservation(1)).withPrediction(applied),
          other.createWrite(createReservation(2)).withPrediction(applied),
          other.createWrite(createReservation(3)).withPrediction(conflict));
      other.waitUntilDrained();
    }

    assertThat(site.listExceptions())
        .extracting(exception -> exception.write().getSequence())
        .containsExactly(2L);
    assertThat(other.listExceptions())
        .extracting(exception -> exception.verdict().csn())
        .containsExactly(site.listVerdicts("s").getFirst().csn());
  }

  @Test
  void entryOfAnotherReplicaSetIsSkippedAndCommitsThroughItsOwn() {
    ScriptedSite other = group.addSite("site-2");
    BlockBuilder builder = new BlockBuilder(VersionVector.EMPTY);
    builder.addEntry(Entry.fromWrites(other.originId, 1, List.of(createReceipt(other, 1, 5))));
    site.sendBlock(builder.build(/* allowCompression= */ false));
    group.waitUntil(() -> site.closedUploadCount == 1);
    assertThat(site.listRecords(RecordKey.of("global", ""))).isEmpty();

    other.addEntry(createReceipt(other, 1, 5));
    other.waitUntilDrained();
    assertThat(other.listVerdicts("s"))
        .extracting(Verdict::outcome)
        .containsExactly(Outcome.APPLIED);
    assertThat(site.listVerdicts("s")).isEmpty();
  }

  @Test
  void writeOfAnotherSiteInAnOwnEntryIsRejected() {
    ScriptedSite other = group.addSite("site-2");
    site.addEntry(
        site.createWrite(WriteRequest.createCall("own", 1, "noop", Map.of())),
        createReceipt(other, 1, 5));
    site.waitUntilDrained();

    assertThat(site.listVerdicts("s"))
        .extracting(CommitRulesTest::getReasonCode)
        .containsExactly("forbidden");
    assertThat(site.listRecords(RecordKey.of("global", "")))
        .allMatch(record -> SessionMarks.isMark(record.key()));
  }

  static Write createReceipt(ScriptedSite at, long sequence, long quantity) {
    return at.createWrite(createReceiptRequest(sequence, quantity));
  }

  static WriteRequest createReceiptRequest(long sequence, long quantity) {
    return WriteRequest.createCall(
        "s",
        sequence,
        "receive_stock",
        Map.of("partition", "global", "sku", "A", "quantity", quantity));
  }

  private static WriteRequest createReservation(long sequence) {
    return WriteRequest.createCall(
        "s",
        sequence,
        "reserve_stock",
        Map.of(
            "partition", "global", "sku", "A", "reservation_id", "r" + sequence, "quantity", 1L));
  }

  private static Object getReasonCode(Verdict verdict) {
    return verdict.outcome() == Outcome.CONFLICT
        ? Values.toJavaMap(verdict.detail()).get("code")
        : null;
  }

  private long getAvailable() {
    byte[] stock = site.records.get(RecordKey.of("global", "stock/A")).getLiveValue();
    return (Long) Values.toJavaMap(stock).get("available");
  }
}
