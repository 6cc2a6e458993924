package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.oxbow.api.ApiJson;
import io.oxbow.api.Reason;
import io.oxbow.client.ClientOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChunkUploaderTest implements ChunkUploader.Listener {
  private final List<List<String>> sentObservations = new CopyOnWriteArrayList<>();
  @TempDir private Path directory;
  private boolean refusesSecondAttempt;

  @Test
  void resendsEachChunkWithTheObservationsOfItsFirstAcknowledgement() throws IOException {
    uploadChunks();

    assertThat(sentObservations)
        .containsExactly(List.of(), List.of("a1", "b1"), List.of("a1", "b1"));
  }

  @Test
  void rerunSendsTheObservationsOfTheInterruptedRun() throws IOException {
    refusesSecondAttempt = true;
    assertThatThrownBy(this::uploadChunks).hasMessageContaining("interrupted");

    uploadChunks();

    assertThat(sentObservations.getLast()).containsExactly("a1", "b1");
    assertThat(directory).isEmptyDirectory();
  }

  private void uploadChunks() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/writes", this::answerBatch);
    server.start();
    URI url = URI.create("http://localhost:" + server.getAddress().getPort());
    try {
      ChunkUploader uploader =
          new ChunkUploader(
              new ClientOptions(List.of(url), "token"),
              new RecordImportPlan(null, "cluster", true, false),
              new ChunkUploader.Checkpoint("import", 0, 0),
              new ObservationFile(directory.resolve("import"), _ -> {}),
              this);
      uploader.addChunk(new Chunk(1, 1, "{}".getBytes(UTF_8), false));
      uploader.addChunk(new Chunk(2, 1, "{}".getBytes(UTF_8), false));
      uploader.awaitVerdicts();
    } finally {
      server.stop(0);
    }
  }

  /** Acknowledges twice, with different observations, and then commits. */
  private void answerBatch(HttpExchange exchange) throws IOException {
    sentObservations.add(
        ApiJson.MAPPER.readTree(exchange.getRequestBody()).findValuesAsText("observations"));
    int attemptCount = sentObservations.size();
    byte[] body =
        """
        {"results": [
          {"session": "import", "sequence": 1, "status": "%1$s", "outcome": "applied", "observations": "a%2$d"},
          {"session": "import", "sequence": 2, "status": "%1$s", "outcome": "applied", "observations": "b%2$d"}]}
        """
            .formatted(attemptCount < 3 ? "tentative" : "committed", attemptCount)
            .getBytes(UTF_8);
    if (refusesSecondAttempt && attemptCount == 2) {
      body =
          """
          {"results": [{"session": "import", "sequence": 1, "error": {"status": 403, "code": "forbidden", "detail": "interrupted"}}]}
          """
              .getBytes(UTF_8);
    }
    exchange.sendResponseHeaders(200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  @Override
  public void onCommitted(Chunk chunk, boolean isFromEarlierRun) {}

  @Override
  public void onRejected(Chunk chunk, Reason reason) {
    throw new AssertionError(reason);
  }
}
