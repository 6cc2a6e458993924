package io.oxbow.engine.builtin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.TestStore;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** How this release meets the feature version of the next. */
final class FeatureVersionTest {
  private static final int NEXT_VERSION = FeatureVersion.CURRENT + 1;
  private static final WriteRequest FINALIZATION =
      WriteRequest.createCall(
          "session", 1, FeatureVersion.FINALIZE_PROCEDURE, Map.of("feature_version", NEXT_VERSION));

  private final TestStore store = new TestStore();

  @Test
  void memberRefusesAVersionThatItDoesNotSupport() {
    assertThatThrownBy(() -> store.accept(FINALIZATION, TestStore.ADMIN, Catalog.HEADQUARTERS))
        .isInstanceOf(WriteRefusedException.class)
        .hasMessageContaining("feature_version");
  }

  @Test
  void memberStopsAtAVersionThatANewerMemberAccepted() {
    Write write = Write.create(FINALIZATION, TestStore.ADMIN, Catalog.HEADQUARTERS, 0);

    assertThatThrownBy(
            () -> store.commit(FinalizeUpgrade.addSecret(write, new SplittableRandom(1))))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("install the newer release");
  }

  @Test
  void versionThatNoMemberAcceptedIsRejected() {
    Write write = Write.create(FINALIZATION, TestStore.ADMIN, Catalog.HEADQUARTERS, 0);

    TestStore.assertRejected(store.commit(write), "invalid");
    assertThat(store.catalog.getFeatureVersion()).isEqualTo(FeatureVersion.CURRENT);
  }

  @Test
  void siteRefusesWhatItsPeersOfAnEarlierReleaseCannotRun() throws WriteRefusedException {
    store.catalog = Catalog.EMPTY;
    store.commitCall(
        "put_site", "{`site`: `a`, `subscriptions`: [`p`], `writable_partitions`: [`p`]}");

    for (WriteRequest request :
        List.of(
            TestStore.createInline("{`update`: [{`result`: `is_name('x')`}]}"),
            TestStore.createCall(
                "put_records", "{`partition`: `p`, `records`: {`k`: {}}, `create_only`: false}"))) {
      assertThatThrownBy(() -> store.accept(request, TestStore.ADMIN, "a"))
          .isInstanceOf(WriteRefusedException.class)
          .hasMessageContaining("needs feature version 2");
    }
  }

  @Test
  void catalogOfANewerReleaseDoesNotOpen() {
    byte[] record = Values.fromJava(Map.of("version", NEXT_VERSION));
    Catalog.Builder builder = Catalog.EMPTY.toBuilder();

    assertThatThrownBy(() -> builder.applyRecord(Catalog.createKey(FeatureVersion.KEY), 1, record))
        .hasMessageContaining("the fleet has feature version " + NEXT_VERSION);
  }
}
