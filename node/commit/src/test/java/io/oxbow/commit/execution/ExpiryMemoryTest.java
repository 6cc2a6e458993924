package io.oxbow.commit.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.execution.records.MemoryBudget;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.log.Command;
import io.oxbow.engine.exception.ExceptionLocation;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.testkit.SimulatedDisk;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A leader of release 0.7.0 put 2,000 exceptions of any size into one expiry. */
final class ExpiryMemoryTest {
  @Test
  void commandDoesNotHoldTheExceptionsThatItExpires() {
    TestMember member =
        new TestMember(new SimulatedDisk(1), TestBlocks.CATALOG, Runnable::run, Runnable::run);
    Command.Section block =
        new TestBlocks("a")
            .buildMispredictionBetweenCalls("resolve_exceptions", Map.of("csns", List.of(2L)));
    member.applyWithoutSpeculation(2, new Command(0, 64 << 20, List.of(block)));
    WorkingSet records = new WorkingSet(member.state, List.of(), new MemoryBudget(1, 1), 16);
    records.startPass();
    ExceptionLocation location = new ExceptionLocation("a", 2);
    RecordKey resolutionKey = location.createResolutionKey();
    Effect resolution =
        new Effect(resolutionKey, 0, records.readNow(records.getSlot(resolutionKey)));
    assertThat(member.listRecords())
        .extracting(Effect::key)
        .contains(location.createExceptionKey());

    MaintenanceSteps.runExpiry(
        records,
        new CommandSessions(member.state, records, /* commandVersion= */ 4, 1),
        TestBlocks.CATALOG,
        new DecodedSection.Expiry(List.of(resolution)),
        10);

    assertThat(records.copyEffects().get(location.createExceptionKey()).value()).isNull();
    assertThat(records.getSlot(location.createExceptionKey()).baseValue).isNull();
  }
}
