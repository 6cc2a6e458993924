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
import java.util.stream.Stream;
import okhttp3.OkHttpClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files beside an outbox, on a device that reaches no node. */
class DeviceFilesTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir private Path directory;

  @Test
  void signingKeyIsPrivateAndEndsWithTheSignIn() throws Exception {
    Path file = directory.resolve("outbox.signing");
    try (Session session = openSession()) {
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      while (!Files.exists(file) && System.nanoTime() - deadlineNanos < 0) {
        Thread.sleep(5);
      }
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

  private Session openSession() throws IOException {
    String claims = Base64.getUrlEncoder().encodeToString("{\"sub\":\"ana\"}".getBytes(UTF_8));
    OkHttpClient offline =
        new OkHttpClient.Builder()
            .addInterceptor(
                chain -> {
                  throw new IOException("the device is offline");
                })
            .build();
    return new OxbowClient(
            new ClientOptions(List.of(URI.create("http://localhost")), "e30." + claims + ".x")
                .setHttpClient(offline))
        .openSession("scanner", directory.resolve("outbox"), (write, verdict) -> {});
  }
}
