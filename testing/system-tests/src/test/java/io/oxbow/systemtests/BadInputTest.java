package io.oxbow.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.oxbow.api.ApiJson;
import io.oxbow.api.Problem;
import io.oxbow.api.WriteReply;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.View;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.LocalCluster;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(600)
class BadInputTest {
  private static final String PARTITION = "site-001";
  private static final Duration VERDICT_WAIT = Duration.ofSeconds(60);

  @TempDir private static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestClusters.startCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** Each body takes the place of its session's second write. */
  static List<Arguments> listBadWrites() {
    String booking =
        "'booking_id':'b','dock':'D1','start':'2030-01-01T10:00:00Z','end':'2030-01-01T09:00:00Z'";
    return List.of(
        arguments("malformed JSON", "{'session':", 400, "invalid"),
        arguments("empty body", "", 400, "invalid"),
        arguments(
            "unknown procedure",
            createBody(2, "lose_stock", "'sku':'A'"),
            400,
            "unknown_procedure"),
        arguments(
            "unknown field", "{'colour':1," + createReceipt(2, "1").substring(1), 400, "invalid"),
        arguments("unknown argument", createReceipt(2, "1,'colour':1"), 400, "invalid"),
        arguments("wrong type", createReceipt(2, "'1'"), 400, "invalid"),
        arguments("zero", createReceipt(2, "0"), 400, "invalid"),
        arguments("negative", createReceipt(2, "-1"), 400, "invalid"),
        arguments("fraction", createReceipt(2, "1.5"), 400, "invalid"),
        arguments("overflow", createReceipt(2, "9223372036854775808"), 400, "invalid"),
        arguments("end before start", createBody(2, "book_dock", booking), 400, "invalid"),
        arguments(
            "deep nesting", createReceipt(2, "[".repeat(5000) + "]".repeat(5000)), 400, "invalid"),
        arguments("oversized", createReceipt(2, "'" + "x".repeat(5 << 20) + "'"), 413, "too_large"),
        arguments("gap", createReceipt(3, "1"), 409, "sequence_gap"),
        arguments("reuse", createReceipt(1, "9"), 409, "sequence_reused"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listBadWrites")
  void badWriteChangesNothingAndBlocksNothing(String name, String body, int status, String code)
      throws Exception {
    for (String nodeName : List.of("site-001-a", "hq-1")) {
      OxbowClient client =
          new OxbowClient(cluster.createClientOptions(nodeName, cluster.getAdminToken()));
      String session = UUID.randomUUID().toString();
      commitReceipt(client, session, 1);
      List<String> before = readRecords(client);

      HttpResponse<String> response =
          postWrite(nodeName, body.replace("SESSION", session).replace('\'', '"'));

      assertThat(response.statusCode()).as("%s: %s", nodeName, response.body()).isEqualTo(status);
      assertThat(response.headers().firstValue("Content-Type"))
          .contains("application/problem+json");
      assertThat(ApiJson.MAPPER.readValue(response.body(), Problem.class).code()).isEqualTo(code);
      assertThat(readRecords(client)).isEqualTo(before);
      commitReceipt(client, session, 2);
    }
  }

  @Test
  void portInUseGetsOneLine() {
    int basePort = cluster.getNodes().getFirst().url().getPort();
    assertThat(
            Commands.runForError(
                "cluster start --dir %s --sites 1 --base-port %s",
                directory.resolve("second"), basePort))
        .contains("port " + basePort + " is in use");
  }

  @Test
  void lockedDataDirectoryGetsOneLine() throws Exception {
    ClusterNode node = cluster.getNodes("site-001-a").getFirst();
    Commands.Result result =
        Commands.runProcess(
            Commands.createProcess(directory, "node --config %s", node.configurationFile()));
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.output()).startsWith("oxbow: ").contains("in use").hasLineCount(1);
  }

  @Test
  void wrongJdkGetsOneLine() throws Exception {
    ProcessBuilder launcher =
        new ProcessBuilder("../../oxbow", "--version").redirectErrorStream(true);
    launcher.environment().put("OXBOW_JAVA_HOME", directory.toString());
    Commands.Result result = Commands.runProcess(launcher);
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.output()).contains("is not a JDK 25").hasLineCount(1);
  }

  /**
   * The launcher runs on the test's class path, with a locale as under cron or as ssh passes it.
   */
  @ParameterizedTest
  @ValueSource(strings = {"", "LANG=xx_XX.UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8"})
  void argumentsArriveIntactOrAreRefused(String locale, @TempDir Path home) throws Exception {
    Files.createDirectories(home.resolve("bin"));
    for (String name : List.of("oxbow", "find-jdk.sh")) {
      Files.copy(Path.of("../../deploy/bin", name), home.resolve("bin").resolve(name));
    }
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Arrays.stream(System.getProperty("java.class.path").split(":"))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    Path library = Files.createDirectories(home.resolve("lib")).resolve("class-path.jar");
    new JarOutputStream(Files.newOutputStream(library), manifest).close();
    String script =
        "env -i PATH=\"$PATH\" OXBOW_JAVA_HOME=\"$1\" %s sh \"$0\"/bin/oxbow check \"$(printf '%s')\"";

    assertThat(runShell(script.formatted(locale, "Gr\\303\\266\\303\\237e"), home))
        .contains("Größe");
    assertThat(runShell(script.formatted(locale, "Gr\\366\\337e"), home))
        .contains("argument 2 is not valid UTF-8 text");
  }

  private static String runShell(String script, Path home) throws Exception {
    Process process =
        new ProcessBuilder("sh", "-c", script, home.toString(), System.getProperty("java.home"))
            .redirectErrorStream(true)
            .start();
    return process.inputReader(UTF_8).readAllAsString();
  }

  @Test
  void commandMistakesGetOneLine() {
    assertThat(Commands.runForError("fault cut site-009 --dir %s", directory)).contains("site-009");
    assertThat(Commands.runForError("fault delay hq fast --dir %s", directory)).contains("'fast'");
    assertThat(Commands.runForError("cluster start --dir %s", directory)).contains("is running");
    assertThat(Commands.runForError("cluster status --dir %s", directory.resolve("none")))
        .contains("holds no cluster");
    assertThat(
            Commands.runForError(
                "cluster start --dir %s --sites 1 --set log.colour=1", directory.resolve("third")))
        .contains("unknown setting log.colour");
    assertThat(
            Commands.runForError(
                "write receive_stock partition=p sku=A quantity=0 --dir %s", directory))
        .contains("args.quantity");
  }

  private static void commitReceipt(OxbowClient client, String session, long sequence) {
    WriteReply reply =
        client.sendWrite(
            new Freight(PARTITION).receiveStock("A", 1).toBody(session, sequence, 0), VERDICT_WAIT);
    assertThat(reply.status()).isEqualTo(WriteReply.Status.COMMITTED);
  }

  private static List<String> readRecords(OxbowClient client) {
    return client
        .scanRecords(PARTITION, "", View.TENTATIVE)
        .map(record -> record.key() + record.value())
        .toList();
  }

  private static HttpResponse<String> postWrite(String nodeName, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(cluster.getNodes(nodeName).getFirst().url().resolve("/v1/writes"))
            .version(HttpClient.Version.HTTP_1_1)
            .header("Authorization", "Bearer " + cluster.getAdminToken())
            .header("Content-Type", "application/json")
            .POST(BodyPublishers.ofString(body))
            .build();
    return cluster.getHttpClient().send(request, BodyHandlers.ofString());
  }

  private static String createReceipt(int sequence, String quantity) {
    return createBody(sequence, "receive_stock", "'sku':'A','quantity':" + quantity);
  }

  private static String createBody(int sequence, String procedure, String arguments) {
    return "{'session':'SESSION','sequence':%d,'procedure':'%s','args':{'partition':'%s',%s}}"
        .formatted(sequence, procedure, PARTITION, arguments);
  }
}
