package io.oxbow.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteFeature;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.CopyPredictions;
import io.oxbow.replication.ResultChange;
import io.oxbow.replication.Verdict;
import io.oxbow.service.WriteStatus;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A write commits unchanged, but a node of release 0.6.0 has told its retry that it conflicts. */
final class PreviousReleaseCopyTest {
  private static final int PREVIOUS_FORMAT_VERSION = 4;

  private final TestGroup group = new TestGroup(1, new TestSettings());
  private final ScriptedSite site = group.addSite("site-1");
  private final WriteRequest request = WriteRequest.createCall("s", 1, "noop", Map.of());
  private final Write copy =
      Write.create(request, TestGroup.SCANNER, site.name, 0, PREVIOUS_FORMAT_VERSION)
          .withPrediction(Execution.createConflict("insufficient_stock", "none", Map.of()));
  private Verdict verdict;

  @BeforeEach
  void commitFirstCopy() {
    assertThat(copy.hasFeature(WriteFeature.RESULT_CHANGES)).isFalse();
    site.addEntry(site.createWrite(request));
    site.waitUntilDrained();
    verdict = site.listVerdicts("s").getFirst();
    assertThat(verdict.change()).isEqualTo(ResultChange.NONE);
  }

  @Test
  void siteComparesTheVerdictWithTheCopyInItsTail() {
    WriteStatus status = WriteStatus.fromVerdict("s", verdict).compareWithCopy(copy);

    assertThat(status.change().predictedOutcome()).isEqualTo(Outcome.CONFLICT);
  }

  @Test
  void commitGroupStoresThePredictionOfTheCopy() {
    site.addEntry(copy);
    site.waitUntilDrained();

    assertThat(site.listRecords(new CopyPredictions(site.name).createKey(verdict.csn())))
        .extracting(
            record -> CopyPredictions.decodeChange(record.getLiveValue()).predictedOutcome())
        .containsExactly(Outcome.CONFLICT);
  }
}
