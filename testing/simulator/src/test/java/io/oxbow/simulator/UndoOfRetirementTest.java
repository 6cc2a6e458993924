package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class UndoOfRetirementTest extends RecoveryTestBase {
  @Test
  void restoreRefusesToUndoARetirement(@TempDir Path archive) {
    startFleetWithArchive(archive);
    commitCall("hq-1", "remove_site", Map.of("site", OTHER_SITE));

    assertThatThrownBy(() -> restoreWithUndo(archive, lastCsn))
        .hasMessageContaining("CSN %d retired a site", lastCsn);
  }
}
