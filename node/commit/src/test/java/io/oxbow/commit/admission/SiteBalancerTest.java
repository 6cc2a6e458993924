package io.oxbow.commit.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.admission.SiteBalancer.LinkKind;
import io.oxbow.commit.settings.PlacementSettings;
import io.oxbow.testkit.SimulatedMetrics;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class SiteBalancerTest {
  private static final PlacementSettings SETTINGS = PlacementSettings.DEFAULTS;
  private static final int MIN_HEALTHY_TICK_COUNT =
      (int) (SETTINGS.healthyMillis() / AdmissionTerm.TICK_MILLIS);

  private final SiteBalancer balancer = new SiteBalancer(SETTINGS, new SimulatedMetrics());
  private final List<FakeMember> members = new ArrayList<>();
  private final Set<String> strainedNames = new HashSet<>();

  /** Its name is its index, and its sites accept every offer at once. */
  private final class FakeMember implements SiteBalancer.Member {
    private final String name = Integer.toString(members.size());
    private int feedCount;

    @Override
    public String getMemberName() {
      return name;
    }

    @Override
    public int countLinks(LinkKind kind) {
      return kind == LinkKind.FEED ? feedCount : 0;
    }

    @Override
    public void offerMove(LinkKind kind, String memberName) {
      assertThat(kind).isEqualTo(LinkKind.FEED);
      feedCount--;
      members.get(Integer.parseInt(memberName)).feedCount++;
    }
  }

  @Test
  void aMemberGetsSitesBackSoonerInAStorm() {
    addMembers(500, 0);
    runTicks(MIN_HEALTHY_TICK_COUNT / 4);
    assertThat(listFeedCounts()).containsExactly(500, 0);

    balancer.setStorm(true);
    runTicks(10);
    assertThat(listFeedCounts()).containsExactly(490, 10);
  }

  @Test
  void aFiftiethOfTheSitesMoveEachSecondUntilTheCountsAreClose() {
    addMembers(500, 500, 0, 0, 0);
    runTicks(MIN_HEALTHY_TICK_COUNT - 1);
    assertThat(listFeedCounts()).containsExactly(500, 500, 0, 0, 0);

    runTicks(10);
    assertThat(members.get(0).feedCount + members.get(1).feedCount).isEqualTo(980);

    runTicks(400);
    assertThat(listFeedCounts()).allMatch(count -> count >= 175 && count <= 235);
  }

  @Test
  void aMemberThatIsStrainedNowAndThenGetsNoSites() {
    addMembers(60, 60, 60, 0, 0);
    for (int round = 0; round < 5; round++) {
      strainedNames.add("4");
      runTicks(1);
      strainedNames.clear();
      runTicks(MIN_HEALTHY_TICK_COUNT - 1);
    }

    assertThat(members.get(3).feedCount).isGreaterThan(35);
    assertThat(members.get(4).feedCount).isZero();
  }

  @Test
  void aSmallFleetStaysWhereItIs() {
    addMembers(SETTINGS.toleratedLinkCount(), 0, 0);

    runTicks(10 * MIN_HEALTHY_TICK_COUNT);

    assertThat(listFeedCounts()).containsExactly(SETTINGS.toleratedLinkCount(), 0, 0);
  }

  private void addMembers(int... feedCounts) {
    for (int feedCount : feedCounts) {
      members.add(new FakeMember());
      members.getLast().feedCount = feedCount;
    }
  }

  private void runTicks(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      balancer.handleTick(members, strainedNames::contains);
    }
  }

  private List<Integer> listFeedCounts() {
    return members.stream().map(member -> member.feedCount).toList();
  }
}
