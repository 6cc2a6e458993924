package io.oxbow.commit.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.testkit.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An incremental checkpoint brings the start record of an override that forked at CSN 10. */
final class CommitStateTest {
  private static final RestoreRecord OVERRIDE =
      new RestoreRecord(1, 7, 10, true, -1, RestoreRecord.Kind.EXACT, /* isOverride= */ true);

  private final CommitState state =
      new CommitState(
          new SimulatedDisk(1),
          PipelineSettings.DEFAULTS,
          WriteLogSettings.DEFAULTS,
          Metrics.DISCARDING);

  @AfterEach
  void closeState() {
    state.close();
  }

  @Test
  void importContinuesAStateAtTheForkPoint() {
    importOverride(/* appliedCsn= */ 10);

    assertThat(state.getApplied().csn()).isEqualTo(OVERRIDE.getStartCsn());
    assertThat(state.getApplied().catalog().getRestores().findLatest()).isEqualTo(OVERRIDE);
  }

  @Test
  void importIsRefusedOntoAnAppliedCommitThatTheOverrideLost() {
    assertThatThrownBy(() -> importOverride(/* appliedCsn= */ 11))
        .isInstanceOf(DamagedDataException.class)
        .hasMessageContaining("CSN 11");
    assertThat(state.getApplied().csn()).isEqualTo(11);
  }

  private void importOverride(long appliedCsn) {
    state.publishApplied(createState(appliedCsn));
    long startCsn = OVERRIDE.getStartCsn();
    state
        .getStore()
        .apply(
            List.of(new Effect(OVERRIDE.createKey(), startCsn, OVERRIDE.encode())),
            Position.newBuilder().setCsn(startCsn).build());
    state.publishImported(createState(startCsn), /* hasSystemChanges= */ true);
  }

  private AppliedState createState(long csn) {
    AppliedState applied = state.getApplied();
    return new AppliedState(
        applied.index() + 1,
        csn,
        Catalog.EMPTY,
        applied.cache(),
        applied.unflushedAddress(),
        applied.endAddress(),
        applied.flushUnits());
  }
}
