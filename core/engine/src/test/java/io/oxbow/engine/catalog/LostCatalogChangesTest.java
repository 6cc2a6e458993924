package io.oxbow.engine.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.catalog.LostCatalogChanges.Status;
import io.oxbow.engine.value.Values;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LostCatalogChangesTest {
  private static final String REVOCATION = Catalog.REVOKED_PRINCIPAL_PREFIX + "ana";

  @Test
  void revocationIsRepeatedOnlyByOneThatRejectsTheSamePendingWrites() {
    byte[] ofNone = new Revocation(9, Revocation.NO_TIME).encode(1);
    byte[] ofRecent = new Revocation(9, 5000).encode(2);
    byte[] ofAll = new Revocation(0, Revocation.NO_TIME).encode(3);

    assertThat(getStatus(REVOCATION, ofRecent, ofNone)).isEqualTo(Status.MISSING);
    assertThat(getStatus(REVOCATION, ofAll, ofRecent)).isEqualTo(Status.MISSING);
    assertThat(getStatus(REVOCATION, ofRecent, ofRecent)).isEqualTo(Status.REPEATED);
    assertThat(getStatus(REVOCATION, ofRecent, ofAll)).isEqualTo(Status.REPEATED);
  }

  @Test
  void lostFinalizationPrecedesTheResubmission() {
    byte[] finalized = Values.fromJava(Map.of("version", FeatureVersion.CURRENT));

    assertThat(getStatus(FeatureVersion.KEY, finalized, null)).isEqualTo(Status.MISSING);
    assertThat(getStatus(FeatureVersion.KEY, finalized, finalized)).isEqualTo(Status.REPEATED);
  }

  private static Status getStatus(String name, byte[] lost, byte[] current) {
    long digest = LostCatalogChanges.computeDigest(name, lost).orElseThrow();
    return LostCatalogChanges.getStatus(
        Catalog.EMPTY,
        new LostCatalogChanges.Change(name, 1, digest),
        current,
        /* isRewritten= */ current != null);
  }
}
