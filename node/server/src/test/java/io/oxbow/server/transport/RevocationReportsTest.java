package io.oxbow.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RevocationReportsTest {
  @Test
  void onlyAnOpenLinkToACommitNodeOutweighsARefusal() {
    RevocationReports reports = new RevocationReports();
    reports.recordOpen(/* isCommitNode= */ false);
    reports.recordRefusal();
    assertThat(reports.isRevoked()).isTrue();

    reports.recordOpen(/* isCommitNode= */ true);
    reports.recordRefusal();
    assertThat(reports.isRevoked()).isFalse();

    reports.recordClose(/* isCommitNode= */ true);
    reports.recordRefusal();
    assertThat(reports.isRevoked()).isTrue();
  }
}
