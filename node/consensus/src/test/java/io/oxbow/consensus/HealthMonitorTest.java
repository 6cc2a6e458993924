package io.oxbow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.consensus.HealthMonitor.Observation;
import io.oxbow.consensus.HealthMonitor.Progress;
import org.junit.jupiter.api.Test;

final class HealthMonitorTest {
  private final HealthMonitor monitor = new HealthMonitor();

  @Test
  void aMemberThatWasRecentlyDeposedStandsForElectionAfterTheOthers() {
    monitor.recordSlowness();
    runTicks(HealthMonitor.DEFERRED_CANDIDACY_TICKS / 2, /* hasLeader= */ true);
    assertThat(monitor.getHealth()).isEqualTo(MemberHealth.HEALTHY);

    runTicks(HealthMonitor.CANDIDACY_DELAY_TICKS, /* hasLeader= */ false);
    assertThat(monitor.permitsCandidacy()).isFalse();
    runTicks(1, /* hasLeader= */ false);
    assertThat(monitor.permitsCandidacy()).isTrue();

    runTicks(HealthMonitor.DEFERRED_CANDIDACY_TICKS / 2, /* hasLeader= */ true);
    assertThat(monitor.permitsCandidacy()).isTrue();
  }

  private void runTicks(int tickCount, boolean hasLeader) {
    Progress current = new Progress(1, 1);
    for (int count = 0; count < tickCount; count++) {
      monitor.recordObservation(new Observation(hasLeader, 1, 1, current, current));
    }
  }
}
