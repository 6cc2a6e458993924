package io.oxbow.commit.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.oxbow.commit.cache.FlushUnit;
import io.oxbow.commit.cache.RecordCache;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.BlockBuilder;
import io.oxbow.replication.Entry;
import io.oxbow.replication.SetReader;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictCodec;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.ResubmissionStep;
import io.oxbow.replication.wire.ResubmittedWrite;
import io.oxbow.testkit.SimulatedDisk;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member that prefetches verdicts must store the same bytes as one that seeks them in turn. */
final class PrefetchedVerdictsTest {
  private static final String SITE = "a";
  private static final Caller SCANNER = new Caller("ana", "key", Role.SCANNER, Caller.ANY_SITE);
  private static final byte[] REASON =
      Execution.createConflict("empty", "no stock", Map.of("sku", "bolt")).getDetail();

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final TestMember prefetching = createMember();
  private final TestMember reference = createMember();
  private final List<Write> writes =
      LongStream.rangeClosed(1, 3).mapToObj(PrefetchedVerdictsTest::createReceipt).toList();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void amendedVerdictKeepsTheRestOfItsRun(int amendedIndex) {
    applyCommand(
        createResubmission(
            writes.stream()
                .map(write -> createItem(write, createRejection(write).withholdDetail()))
                .toList()));
    assertThat(listVerdicts(prefetching)).hasSize(3).allMatch(Verdict::hasLostDetails);
    Write amended = writes.get(amendedIndex);

    // The upload's duplicate makes the worker prefetch one verdict of the run.
    applyCommand(
        createUpload(amended),
        createResubmission(List.of(createItem(amended, createRejection(amended)))));

    assertThat(listVerdicts(prefetching)).hasSize(3);
    assertThat(listVerdicts(prefetching).get(amendedIndex).detail()).isEqualTo(REASON);
    assertThat(prefetching.listRecords()).isEqualTo(reference.listRecords());
  }

  @Test
  void amendedVerdictKeepsTheLaterVerdictsOfItsCommand() {
    Write amended = writes.getFirst();

    applyCommand(
        createResubmission(
            List.of(
                createItem(amended, createRejection(amended).withholdDetail()),
                createItem(writes.get(1), createRejection(writes.get(1))),
                createItem(writes.get(2), createRejection(writes.get(2))),
                createItem(amended, createRejection(amended)))));

    assertThat(listVerdicts(prefetching))
        .extracting(Verdict::detail)
        .containsExactly(REASON, REASON, REASON);
  }

  @Test
  void aLookUpBelowAnEarlierOneFindsARunThatWasWrittenAfterThePrefetch() {
    SessionKey session = writes.getFirst().getSessionKey();
    StoredRuns runs = new StoredRuns(prefetching.state);
    runs.expectLookup(SITE, session, 1);
    runs.expectLookup(SITE, session, 3);
    runs.prefetchRuns(1 << 20);

    VerdictRun.Builder run = new VerdictRun.Builder(1, 0);
    run.addVerdict(createRejection(writes.getFirst()));
    applyWithoutFlush(new SetRecords(SITE).createVerdictRunKey(session, 1), run.build());

    assertThat(runs.findRun(SITE, session, 3)).isNull();
    assertThat(runs.findRun(SITE, session, 1)).isNotNull();
  }

  private void applyWithoutFlush(RecordKey key, byte[] value) {
    AppliedState before = prefetching.state.getApplied();
    RecordCache cache = before.cache();
    FlushUnit flushUnit = new FlushUnit(SessionRecord.PARTITION);
    long address = cache.put(key, before.csn() + 1, value, /* mayBeCached= */ false);
    flushUnit.addChange(key, address, RecordCache.getEntryBytes(key, value));
    prefetching.state.publishApplied(
        new AppliedState(
            before.index() + 1,
            before.csn() + 1,
            before.catalog(),
            cache,
            before.endAddress(),
            cache.getEndAddress(),
            List.of(flushUnit)));
  }

  private static Write createReceipt(long sequence) {
    Map<String, ?> args = Map.of("partition", "global", "sku", "bolt", "quantity", 1L);
    WriteRequest request = WriteRequest.createCall("s", sequence, "receive_stock", args);
    return Write.create(request.withVersion(1), SCANNER, SITE, 0);
  }

  private static Verdict createRejection(Write write) {
    return new Verdict(
        write.getSequence(),
        100 + write.getSequence(),
        Outcome.CONFLICT,
        REASON,
        write.getContentHash(),
        List.of("global"));
  }

  private static ResubmittedWrite createItem(Write write, Verdict previous) {
    return ResubmittedWrite.newBuilder()
        .setWrite(ByteString.copyFrom(write.getEncoded()))
        .setVerdict(VerdictCodec.encodeVerdict(previous))
        .setReplicaSet(SITE)
        .build();
  }

  private static Command.Section createResubmission(List<ResubmittedWrite> items) {
    byte[] payload = ResubmissionStep.newBuilder().addAllWrites(items).build().toByteArray();
    return new Command.Section(Command.Kind.RESUBMISSION, Catalog.HEADQUARTERS, 0, payload);
  }

  private static Command.Section createUpload(Write write) {
    BlockBuilder builder = new BlockBuilder(VersionVector.EMPTY);
    builder.addEntry(Entry.fromWrites(SITE.hashCode(), 1, List.of(write)));
    return new Command.Section(Command.Kind.UPLOAD, SITE, 0, builder.build(false).toByteArray());
  }

  private void applyCommand(Command.Section... sections) {
    Command command = new Command(0, 64 << 20, List.of(sections));
    long index = reference.state.getApplied().index() + 1;
    reference.applyWithoutSpeculation(index, command);
    prefetching.addEntry(index, command);
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private List<Verdict> listVerdicts(TestMember member) {
    try (StateView view = member.state.getStore().openView()) {
      return new SetReader(view, new SetRecords(SITE))
          .listConsecutiveVerdicts(writes.getFirst().getSessionKey(), 0, 10);
    }
  }

  private TestMember createMember() {
    return new TestMember(new SimulatedDisk(1), TestBlocks.CATALOG, tasks::add, tasks::add);
  }
}
