package io.oxbow.cli.admin;

import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.cli.admin.MockNode.Reply;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class BackupCommandsTest {
  private static final Reply NOT_READY =
      new Reply(
          503,
          "{\"status\": 503, \"code\": \"not_ready\", \"detail\": \"removed\", \"retry_safe\": true}");
  private static final Reply NO_RECORDS = Reply.createSuccess("{\"records\": []}");

  private final StringWriter errors = new StringWriter();
  @TempDir private Path directory;

  @Test
  void backupFailsAtAMemberThatIsNotReady() throws IOException {
    assertThat(runBackup(NOT_READY, () -> NOT_READY)).isOne();
    assertThat(errors.toString()).contains("not_ready");
  }

  @Test
  void backupFailsAtAMemberThatRefusesOnlyTheCommand() throws IOException {
    assertThat(runBackup(NO_RECORDS, () -> NOT_READY)).isOne();
    assertThat(errors.toString()).contains("not_ready");
  }

  @Test
  void copyAfterARefusalMayOutlastTheTimeout() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    Supplier<Reply> adminReplies =
        () -> {
          if (requestCount.incrementAndGet() == 1) {
            return NOT_READY;
          }
          CompletableFuture.runAsync(() -> {}, delayedExecutor(8, TimeUnit.SECONDS)).join();
          return Reply.createSuccess("{\"csn\": 40}");
        };

    assertThat(runBackup(NO_RECORDS, adminReplies)).isZero();
    assertThat(requestCount).hasValue(2);
  }

  private int runBackup(Reply readReply, Supplier<Reply> adminReplies) throws IOException {
    MockNode.Handler handler =
        (path, _) -> {
          if (path.startsWith("/v1/status")) {
            return Reply.createSuccess("{}");
          }
          return path.startsWith("/v1/admin") ? adminReplies.get() : readReply;
        };
    return MockNode.runCommand(
        handler,
        directory,
        new StringWriter(),
        errors,
        "admin",
        "backup",
        directory.resolve("backup").toString(),
        "--timeout=5s");
  }
}
