package io.oxbow.engine.catalog;

import static io.oxbow.engine.TestStore.assertRejected;
import static io.oxbow.engine.TestStore.encodeJson;
import static io.oxbow.engine.TestStore.formatJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.TestStore;
import io.oxbow.engine.record.Execution;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TopologyPlanTest {
  private static final String SITE_A = formatSite("a", "a", "north");
  private static final String MOVED_SITE_A = formatSite("a", "a", "south");
  private static final String SITE_B = formatSite("b", "b", "north");

  private final TestStore store = new TestStore();
  private String hosts = "`hq-1`:`one`";

  @BeforeEach
  void registerTwoSites() throws Exception {
    assertRevision(applyTopology(0, SITE_A, SITE_B), 1);
  }

  @Test
  void planListsEachRightAndNode() {
    String arguments = formatTopology(1, MOVED_SITE_A.replace("a-1", "a-2"), SITE_B);
    assertThat(TopologyPlan.planTopology(store.catalog, encodeJson(arguments)).getChanges())
        .map(TopologyChange::toString)
        .containsExactly(
            "a: unsubscribe from north",
            "a: subscribe to south",
            "a: remove the right to write north",
            "a: grant the right to write south",
            "a: remove node a-1",
            "a: add node a-2");
  }

  @Test
  void oneInvalidSiteRejectsAllChanges() throws Exception {
    assertRejected(
        applyTopology(1, MOVED_SITE_A, formatSite("b", "a", "south")), "replica_set_immutable");
    assertRejected(
        applyTopology(1, MOVED_SITE_A, formatSite("c", "a", "north")), "subscription_mismatch");
    assertRejected(applyTopology(1, MOVED_SITE_A.replace("a-1", "b-1")), "node_name_taken");
    assertRejected(applyTopology(1, MOVED_SITE_A, SITE_A), "invalid");
  }

  @Test
  void staleTopologyIsRejectedUnlessItChangesNothing() throws Exception {
    assertRevision(applyTopology(1, MOVED_SITE_A, SITE_B), 2);
    assertRejected(applyTopology(1, SITE_A, SITE_B), "stale_topology");
    assertRejected(applyTopology(1, formatSite("c", "c", "north")), "stale_topology");
    assertRevision(applyTopology(1, MOVED_SITE_A, SITE_B), 2);
    store.commitCall("put_site", SITE_A);
    assertRejected(applyTopology(2, MOVED_SITE_A, SITE_B), "stale_topology");
  }

  @Test
  void topologyWithoutARevisionOnlyAddsWhatWasNeverRemoved() throws Exception {
    assertRevision(applyTopology(0, formatSite("c", "c", "north")), 2);
    assertRejected(applyTopology(0, MOVED_SITE_A), "stale_topology");
    assertRevision(applyTopology(2, MOVED_SITE_A), 3);
    assertRejected(applyTopology(0, formatSite("a", "a", "north`,`south")), "stale_topology");
    hosts = "`hq-0`:`one`";
    assertRejected(applyTopology(0, MOVED_SITE_A), "stale_topology");
    assertRevision(applyTopology(3, MOVED_SITE_A), 4);
  }

  @Test
  void revisionPassesThatOfAFileFromBeforeARestore() throws Exception {
    assertRevision(applyTopology(7, SITE_A, SITE_B), 8);
  }

  @Test
  void retiredNamesAreNeverRegisteredAgain() throws Exception {
    store.commitCall("remove_site", "{`site`:`b`}");
    assertRejected(applyTopology(1, SITE_A, SITE_B), "site_retired");
    assertRejected(store.commitCall("put_site", SITE_B), "site_retired");
    assertRejected(applyTopology(1, formatSite("c", "b", "north")), "site_retired");
    assertRejected(
        applyTopology(1, formatSite("c", "c", "north").replace("c-1", "b-1")), "node_name_taken");
  }

  @Test
  void subscriptionVersionChangesOnlyWithTheSubscriptions() throws Exception {
    assertRevision(applyTopology(1, formatSite("c", "a", "north")), 2);
    store.commitCall("remove_site", "{`site`:`a`}");
    assertThat(store.catalog.getSubscriptionVersion("a")).isOne();
    assertRevision(
        applyTopology(2, formatSite("aa", "a", "south"), formatSite("c", "a", "south")), 3);
    assertThat(store.catalog.getSubscriptionVersion("a")).isEqualTo(store.csn);
  }

  private Execution applyTopology(long revision, String... sites) throws Exception {
    return store.commitCall("apply_topology", formatTopology(revision, sites));
  }

  private String formatTopology(long revision, String... sites) {
    return "{`revision`:%d,`hosts`:{%s},`sites`:[%s]}"
        .formatted(revision, hosts, String.join(",", sites));
  }

  private static String formatSite(String name, String replicaSet, String partition) {
    return """
        {`site`:`%1$s`,`replica_set`:`%2$s`,`nodes`:[`%1$s-1`],
         `subscriptions`:[`%3$s`],`writable_partitions`:[`%3$s`]}
        """
        .formatted(name, replicaSet, partition);
  }

  private static void assertRevision(Execution execution, long expectedRevision) {
    assertThat(formatJson(execution.getDetail()))
        .isEqualTo("{`revision`:" + expectedRevision + "}");
  }
}
