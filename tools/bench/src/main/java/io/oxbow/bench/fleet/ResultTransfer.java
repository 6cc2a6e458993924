package io.oxbow.bench.fleet;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.measure.MeasurementFiles;
import io.oxbow.bench.measure.WallClock;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;

/**
 * Moves result files to the checking machine with {@code PUT /v1/runs/SEED/FILE}. A process sends
 * its measurement file last, so that file marks its part as complete. The collector only stores
 * files; it has no authentication, and is for a private test network.
 */
public final class ResultTransfer {
  private static final Pattern FILE_NAME =
      Pattern.compile("[A-Za-z0-9][\\w.-]{0,99}\\.(history|measurements)");
  private static final int MAX_UPLOAD_ATTEMPTS = 120;
  private static final double RETRY_DELAY_SECONDS = 5;

  private ResultTransfer() {}

  /** Sends {@code files} in order, and retries while the collector is unreachable. */
  public static void uploadFiles(URI collector, long seed, List<Path> files) throws IOException {
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (Path file : files) {
        HttpRequest request =
            HttpRequest.newBuilder(collector.resolve(getPathPrefix(seed) + file.getFileName()))
                .PUT(HttpRequest.BodyPublishers.ofFile(file))
                .build();
        int status = sendWithRetries(client, request);
        if (status != HttpURLConnection.HTTP_NO_CONTENT) {
          throw new IOException(
              request.uri() + " answered HTTP " + status + "; is its --seed the same?");
        }
      }
    }
  }

  /**
   * Stores files in {@code directory} until {@code partCount} processes have sent all of theirs.
   */
  public static void receiveFiles(
      InetSocketAddress address, long seed, int partCount, Duration timeout, Path directory)
      throws IOException {
    Set<String> completeParts = ConcurrentHashMap.newKeySet();
    long deadlineMicros = WallClock.getMicros() + timeout.toMillis() * 1_000;
    HttpServer server = HttpServer.create(address, 0);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      server.setExecutor(executor);
      server.createContext(
          getPathPrefix(seed), exchange -> receiveFile(exchange, directory, completeParts));
      server.start();
      while (completeParts.size() < partCount && WallClock.getMicros() < deadlineMicros) {
        WallClock.sleepSeconds(0.1);
      }
      server.stop(0);
    }
    if (completeParts.size() < partCount) {
      throw new LoadException(
          "only " + completeParts.size() + " of " + partCount + " parts arrived in time");
    }
  }

  private static void receiveFile(HttpExchange exchange, Path directory, Set<String> completeParts)
      throws IOException {
    String name =
        exchange.getRequestURI().getPath().substring(exchange.getHttpContext().getPath().length());
    try (exchange) {
      if (!exchange.getRequestMethod().equals("PUT") || !FILE_NAME.matcher(name).matches()) {
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_BAD_REQUEST, -1);
        return;
      }
      Path partial = Files.createTempFile(directory, name, ".partial");
      try {
        Files.copy(exchange.getRequestBody(), partial, StandardCopyOption.REPLACE_EXISTING);
        Files.move(partial, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(partial);
      }
      exchange.sendResponseHeaders(HttpURLConnection.HTTP_NO_CONTENT, -1);
    }
    ProgressLog.printMessage("received " + name);
    if (name.endsWith(MeasurementFiles.FILE_SUFFIX)) {
      completeParts.add(name);
    }
  }

  private static int sendWithRetries(HttpClient client, HttpRequest request) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
      } catch (IOException failure) {
        if (attempt == MAX_UPLOAD_ATTEMPTS) {
          throw new IOException("cannot upload to " + request.uri() + ": " + failure, failure);
        }
        WallClock.sleepSeconds(RETRY_DELAY_SECONDS);
      } catch (InterruptedException interruption) {
        Thread.currentThread().interrupt();
        throw new IOException("interrupted while uploading to " + request.uri(), interruption);
      }
    }
  }

  private static String getPathPrefix(long seed) {
    return "/v1/runs/" + seed + "/";
  }
}
