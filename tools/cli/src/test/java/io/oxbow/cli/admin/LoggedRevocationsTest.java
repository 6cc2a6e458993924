package io.oxbow.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.RestoreRecord.Kind;
import io.oxbow.fleet.RevocationLog;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoggedRevocationsTest {
  private static final long FORK_CSN = 50;
  private static final RevocationLog.Entry LOST =
      new RevocationLog.Entry("revocation/principal/ana", FORK_CSN + 1, 0L);

  private Catalog catalog = Catalog.EMPTY;
  private int generation;
  private long lastCsn = FORK_CSN;

  @Test
  void revocationBlocksAcrossRestoresUntilAGapIsConfirmed() {
    addRestore(Kind.GAP, /* isAuthorized= */ false);
    assertThat(isBlocking()).isTrue();

    addRestore(Kind.GAP, /* isAuthorized= */ false);
    assertThat(isBlocking()).isTrue();

    addRestore(Kind.GAP, /* isAuthorized= */ true);
    addRestore(Kind.GAP, /* isAuthorized= */ false);
    assertThat(isBlocking()).isFalse();
  }

  @Test
  void revocationThatAnExactRestoreLostBlocksTheNextConfirmation() {
    addRestore(Kind.EXACT, /* isAuthorized= */ true);
    addRestore(Kind.GAP, /* isAuthorized= */ false);

    assertThat(isBlocking()).isTrue();
  }

  private void addRestore(Kind kind, boolean isAuthorized) {
    generation++;
    RestoreRecord restore =
        new RestoreRecord(
            generation, generation, lastCsn, isAuthorized, 0, kind, /* isOverride= */ false);
    lastCsn = restore.getStartCsn();
    catalog = catalog.withEffects(restore.createUpdate(), lastCsn);
  }

  private boolean isBlocking() {
    ArrayNode changes = JsonNodeFactory.instance.arrayNode();
    LoggedRevocations.addLostChanges(changes, List.of(LOST), catalog);
    assertThat(changes.findValuesAsText("status")).containsExactly("missing");
    return changes.path(0).path("blocking").asBoolean();
  }
}
