package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.settings.AdmissionSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The status field {@code drain_estimate_ms}, with the default threshold of the backlog lane. */
final class DrainEstimateTest {
  @Test
  void estimateLastsWhileTheEndOfABacklogTakesTheLiveLane() {
    TestSettings settings = new TestSettings();
    settings.admission = AdmissionSettings.DEFAULTS;
    TestGroup group = new TestGroup(3, settings);
    ScriptedSite site = group.addSite("site-1");
    site.addBacklog(1);
    site.waitUntilDrained();
    group.simulation.runFor(1_000);
    TestGroup.MEMBERS.forEach(
        member -> group.simulation.getNetwork().setBandwidth(site.nodeName, member, 4_000));
    site.addBacklog(4_000);
    group.waitUntil(() -> getSiteStatus(group).get("lane").equals("backlog"));

    group.waitUntil(() -> (Long) getSiteStatus(group).get("tentative_count") < 1_500);
    assertThat(getSiteStatus(group).get("lane")).isEqualTo("live");
    Long estimateMillis = (Long) getSiteStatus(group).get("drain_estimate_ms");
    long startMillis = group.simulation.getNowMillis();
    site.waitUntilDrained();

    long elapsedMillis = group.simulation.getNowMillis() - startMillis;
    assertThat(estimateMillis).isBetween(elapsedMillis / 2, 2 * elapsedMillis);
    assertThat(getSiteStatus(group).get("drain_estimate_ms")).isNull();
  }

  private static Map<?, ?> getSiteStatus(TestGroup group) {
    List<?> sites = (List<?>) group.getMember(group.getLeader()).getStatus().details().get("sites");
    return (Map<?, ?>) sites.getFirst();
  }
}
