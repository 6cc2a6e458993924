package io.oxbow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import okhttp3.Interceptor;
import okhttp3.OkHttpClient;
import okhttp3.ResponseBody;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The local copies and the signing key beside an outbox, without a real node. */
class DeviceFilesTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir private Path directory;

  private OxbowClient client;
  private final AtomicInteger longPollCount = new AtomicInteger();
  private volatile String token =
      "e30." + Base64.getUrlEncoder().encodeToString("{\"sub\":\"ana\"}".getBytes(UTF_8)) + ".x";
  private Interceptor network =
      chain -> {
        throw new IOException("the device is offline");
      };

  @Test
  void signingKeyIsPrivateAndEndsWithTheSignIn() throws Exception {
    Path file = directory.resolve("outbox.signing");
    try (Session session = openSession()) {
      waitUntil(() -> Files.exists(file));
      assertThat(file).content().contains("private_key");
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");

      session.signOut();

      try (Stream<Path> files = Files.list(directory)) {
        assertThat(files)
            .allSatisfy(each -> assertThat(each).content().doesNotContain("private_key"));
      }
    }
  }

  @Test
  void damagedSiblingFilesLoseNoWrite() throws Exception {
    try (Session session = openSession()) {
      session.submitWrite(ProcedureCall.of("noop", Map.of()));
      session.openCopy("p", "stock/", () -> {}).erase();
    }
    try (Stream<Path> files = Files.list(directory)) {
      Path copyFile =
          files
              .filter(file -> file.toString().matches(".*copy-[-0-9a-f]+"))
              .findAny()
              .orElseThrow();
      Files.writeString(copyFile, "damaged");
    }
    Files.writeString(directory.resolve("outbox.signing"), "damaged");

    try (Session session = openSession()) {
      LocalCopy copy = session.openCopy("p", "stock/", () -> {});

      assertThat(session.getPendingCount()).isEqualTo(1);
      assertThatThrownBy(() -> copy.getRecord("stock/a", View.TENTATIVE))
          .isInstanceOf(UnavailableException.class);
      assertThatThrownBy(() -> copy.getRecord("pallet/a", View.TENTATIVE))
          .hasMessageContaining("outside the copy");
      assertThatThrownBy(() -> session.openCopy("p", "stock/", () -> {}))
          .hasMessageContaining("in use");
    }
  }

  @Test
  void malformedTokenHidesTheCopyAndEndsTheSignIn() throws Exception {
    answerRequests(Duration.ZERO);
    try (Session session = openSession()) {
      LocalCopy copy = session.openCopy("p", "", () -> {});
      assertThat(copy.awaitRefresh(TIMEOUT)).isTrue();
      waitUntil(session::hasCertifiedKey);

      token = "signed out";

      assertThatThrownBy(() -> copy.getRecord("a", View.TENTATIVE))
          .isInstanceOf(UnavailableException.class);
      waitUntil(
          () -> !Files.readString(directory.resolve("outbox.signing")).contains("private_key"));
    }
  }

  @Test
  void ageIncludesTheTimeForWhichAPageWasUnderWay() throws Exception {
    Duration delay = Duration.ofMillis(300);
    answerRequests(delay);
    try (Session session = openSession()) {
      LocalCopy copy = session.openCopy("p", "", () -> {});
      assertThat(copy.awaitRefresh(TIMEOUT)).isTrue();

      assertThat(copy.getRecord("a", View.TENTATIVE).getAge()).isGreaterThanOrEqualTo(delay);
    }
  }

  @Test
  void waitingCopiesHoldUpNoOtherRequest() throws Exception {
    answerRequests(Duration.ZERO);
    try (Session session = openSession()) {
      for (int index = 0; index < 40; index++) {
        session.openCopy("p", "prefix-" + index, () -> {});
      }

      waitUntil(() -> longPollCount.get() == 40);
    }
  }

  @Test
  void logKeepsNothingThatWouldTakeTheReservedSpace() throws Exception {
    try (FileLog<String> log = new FileLog<>(directory.resolve("log"), String.class, 1L << 60)) {
      log.replaceRecords(List.of());

      assertThatThrownBy(() -> log.replaceRecords(List.of("a"))).hasMessageContaining("must leave");
      assertThatThrownBy(() -> log.appendRecord("a")).hasMessageContaining("must leave");

      assertThat(log.readRecords()).isEmpty();
      assertThat(directory.resolve("log.tmp")).doesNotExist();
    }
  }

  @Test
  void copyLeavesTheNoticeOfAGapToTheNextRead() throws Exception {
    answerRequests(Duration.ZERO);
    Interceptor healthy = network;
    AtomicBoolean isForked = new AtomicBoolean(true);
    String problem =
        "{\"status\": 409, \"code\": \"history_forked\", \"field\": \"Oxbow-Session-Token\"}";
    network =
        chain -> {
          okhttp3.Response response = healthy.intercept(chain);
          return chain.request().url().encodedPath().startsWith("/v1/copy")
                  && isForked.getAndSet(false)
              ? response
                  .newBuilder()
                  .code(409)
                  .header("Content-Type", "application/problem+json")
                  .body(ResponseBody.create(problem, null))
                  .build()
              : response;
        };
    try (Session session = openSession()) {
      assertThat(session.openCopy("p", "", () -> {}).awaitRefresh(TIMEOUT)).isTrue();

      assertThatThrownBy(() -> client.getRecord("p", "a", View.TENTATIVE))
          .hasMessageContaining("history_forked");
      assertThat(client.getRecord("p", "a", View.TENTATIVE)).isPresent();
    }
  }

  /** A long poll gets no answer. */
  private void answerRequests(Duration delay) {
    network =
        chain -> {
          boolean isLongPoll = "4000".equals(chain.request().url().queryParameter("wait_ms"));
          longPollCount.addAndGet(isLongPoll ? 1 : 0);
          try {
            do {
              Thread.sleep(isLongPoll ? 10 : delay.toMillis());
            } while (isLongPoll && !chain.call().isCanceled());
          } catch (InterruptedException e) {
            throw new IOException(e);
          } finally {
            longPollCount.addAndGet(isLongPoll ? -1 : 0);
          }
          String body =
              """
              {"reset": "all", "entries": [], "current": true, "next": "1", "csn": 1,
               "certificate": "certificate", "site": "site-001"}
              """;
          return new okhttp3.Response.Builder()
              .request(chain.request())
              .protocol(okhttp3.Protocol.HTTP_1_1)
              .code(200)
              .message("OK")
              .body(ResponseBody.create(body, null))
              .build();
        };
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadlineNanos).isNegative();
      Thread.sleep(5);
    }
  }

  private Session openSession() throws IOException {
    ClientOptions options =
        new ClientOptions(List.of(URI.create("http://localhost")), () -> token)
            .setHttpClient(new OkHttpClient.Builder().addInterceptor(network).build());
    client = new OxbowClient(options);
    return client.openSession("scanner", directory.resolve("outbox"), (write, verdict) -> {});
  }
}
