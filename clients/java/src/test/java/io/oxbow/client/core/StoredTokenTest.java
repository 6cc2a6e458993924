package io.oxbow.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** What a kill of the application keeps of a principal's reads. */
class StoredTokenTest {
  private final ScriptedSite site = new ScriptedSite();
  private final ScriptedDevice device = new ScriptedDevice(site, 1);

  StoredTokenTest() throws IOException {}

  @Test
  void tokenOfAReadIsStoredBeforeItsResult() throws IOException {
    MemoryOutbox[] stored = new MemoryOutbox[1];
    device.pool.sendRequest(
        new Request.GetSession("other"), result -> stored[0] = device.outbox.copy());
    site.runMillis(10);
    device.restartWith(stored[0]);
    assertThat(device.pool.getSessionTokens()).containsExactly("token");
  }

  @Test
  void forkThatACopyHasMetIsReportedOnceAfterAKill() throws IOException {
    site.isTokenForked = true;
    CopyFollower follower =
        new CopyFollower(
            device.pool,
            "site-001",
            "",
            new CopyState(new MemoryLog<>()),
            Worker.DIRECT,
            new CopyFollower.Observer() {
              @Override
              public void onCurrent(boolean isChanged, long refreshCount) {}

              @Override
              public void onError(Failure failure) {}
            });
    site.runMillis(100);
    follower.stop();

    device.restartWith(device.outbox);
    assertThat(device.pool.takeUnreportedFork())
        .isNotNull()
        .matches(problem -> problem.hasCode(ErrorCode.HISTORY_FORKED));
    device.restartWith(device.outbox);
    assertThat(device.pool.takeUnreportedFork()).isNull();
  }
}
