package io.oxbow.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RevocationReportsTest {
  private static final long MINUTE_NANOS = 60_000_000_000L;

  @Test
  void peersRefusalEndsUnlessItIsRepeated() {
    RevocationReports reports = new RevocationReports();
    reports.recordRefusal(/* isCommitNode= */ false, 0);
    assertThat(reports.isRevoked(0)).isTrue();
    assertThat(reports.isRevoked(MINUTE_NANOS)).isFalse();
  }

  @Test
  void onlyAnOpenLinkToACommitNodeOutweighsARefusal() {
    RevocationReports reports = new RevocationReports();
    reports.recordOpen(/* isCommitNode= */ false);
    reports.recordRefusal(/* isCommitNode= */ true, 0);
    assertThat(reports.isRevoked(MINUTE_NANOS)).isTrue();

    reports.recordOpen(/* isCommitNode= */ true);
    reports.recordRefusal(/* isCommitNode= */ true, 0);
    assertThat(reports.isRevoked(MINUTE_NANOS)).isFalse();

    reports.recordClose(/* isCommitNode= */ true);
    reports.recordRefusal(/* isCommitNode= */ true, 0);
    assertThat(reports.isRevoked(MINUTE_NANOS)).isTrue();
  }
}
