package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.commit.CommitNode;
import io.oxbow.storage.UnusableDirectoryException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restored group needs every founder, and its links refuse one that the backup revokes. */
final class RevokedMemberRestoreTest extends RecoveryTestBase {
  @Test
  void restoreRefusesAFounderThatIsRevokedAtTheForkPoint(@TempDir Path laterBackup) {
    startFleet(SETTINGS);
    commitCall("hq-2", "revoke", Map.of("principal", "node:hq-3"));
    RestoreRunbook laterRunbook = RestoreRunbook.takeBackup(fleet, laterBackup);

    assertThatThrownBy(() -> laterRunbook.startRestore(1))
        .isInstanceOf(UnusableDirectoryException.class)
        .hasMessageContaining("[hq-3]");

    fleet.wipeNode("hq-1");
    List<String> members = List.of("hq-1", "hq-2", "hq-4", "hq-5", "hq-6");
    assertThat(CommitNode.restoreGroup(fleet.getDisk("hq-1"), laterBackup, members, 1, 1).forkCsn())
        .isGreaterThanOrEqualTo(lastCsn);
  }
}
