package io.oxbow.checker.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdOutputStream;
import io.oxbow.checker.Check;
import io.oxbow.checker.CheckResult;
import io.oxbow.checker.HistoryChecker;
import io.oxbow.checker.history.HistoryEvent.FailedRequest;
import io.oxbow.checker.history.HistoryEvent.MissingVerdict;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HistoryReaderTest {
  /** Sequence 7 of session "s" at node "n", as version 1 encoded a missing verdict. */
  private static final byte[] VERSION_1_BLOCK = {12, 1, 'n', 1, 's', 7};

  @Test
  void reportsCauseOfMissingVerdictAndCountsFailedRequests(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("load.history");
    try (HistoryWriter writer = new HistoryWriter(Files.newOutputStream(file))) {
      HistoryWriter.Recorder recorder = writer.createRecorder();
      recorder.accept(new FailedRequest("n", "/v1/writes/s", "Connection reset"));
      recorder.accept(new MissingVerdict("n", "s", 7, "HTTP 503 not_ready"));
      recorder.flushEvents();
    }
    CheckResult result = HistoryChecker.checkFiles(List.of(file), directory);
    assertThat(result.getCount(CheckResult.Counter.FAILED_AUDIT_REQUESTS)).isEqualTo(1);
    assertThat(result.getViolationCounts()).containsOnlyKeys(Check.EXACTLY_ONE_VERDICT);
    assertThat(result.getMessages()).singleElement().asString().contains("HTTP 503 not_ready");
  }

  @Test
  void readsVersion1(@TempDir Path directory) throws IOException {
    CheckResult result =
        HistoryChecker.checkFiles(List.of(writeVersion1File(directory)), directory);
    assertThat(result.getMessages())
        .singleElement()
        .asString()
        .endsWith(new MissingVerdict("n", "s", 7, "not recorded").toString());
  }

  private static Path writeVersion1File(Path directory) throws IOException {
    Path file = directory.resolve("old.history");
    OutputStream destination = Files.newOutputStream(file);
    destination.write(new byte[] {'O', 'X', 'B', 'H', 1});
    try (DataOutputStream output = new DataOutputStream(new ZstdOutputStream(destination))) {
      output.writeInt(VERSION_1_BLOCK.length);
      output.write(VERSION_1_BLOCK);
      output.writeInt(0);
    }
    return file;
  }
}
