package io.oxbow.server;

import static io.oxbow.server.TestFleet.SITE_NODE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.ErrorCode;
import io.oxbow.runtime.Setting;
import io.oxbow.server.config.ServerSettings;
import io.oxbow.server.config.SettingsBinder;
import io.oxbow.storage.DirectoryLabel;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class NodeMainTest extends FleetTestBase {
  private static final Pattern SETTING_ROW =
      Pattern.compile("(?m)^\\| `([a-z_.]+)` \\| (\\S*) \\|");

  private final List<Process> processes = new ArrayList<>();
  private final List<String> jvmOptions = new ArrayList<>();

  @AfterEach
  void killProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void runsASiteNodeUntilSigtermAndKeepsASecondOneOutOfItsDirectory() throws Exception {
    Path log = fleet.directory.resolve("first.log");
    Process first = startProcess(log);
    TestFleet.waitUntil(() -> Files.readString(log).contains("listening at") || !first.isAlive());
    scanner.post("/v1/writes", NOOP).assertProblem(ErrorCode.NOT_READY);

    assertRefusesToStart("is in use by another node");
    first.destroy();

    assertThat(waitForExit(first)).isZero();
    JsonNode lastRecord = ApiJson.MAPPER.readTree(Files.readAllLines(log).getLast());
    assertThat(lastRecord.get("message").asText()).isEqualTo("stopped");
    assertThat(lastRecord.get("node").asText()).isEqualTo(SITE_NODE);
    assertThat(Files.readString(log)).doesNotContain(scanner.bearerToken());
  }

  @Test
  void refusesTheDirectoryOfAnotherCluster() throws Exception {
    try (Disk disk = LocalDisk.open(fleet.createConfiguration(SITE_NODE, null).dataDirectory())) {
      DirectoryLabel.CLUSTER.writeOwner(disk, "staging");
    }

    assertRefusesToStart("belongs to cluster staging");
  }

  @Test
  void refusesToStartWithoutTheCompressionLibrary() throws Exception {
    jvmOptions.add("-DZstdNativePath=" + fleet.directory.resolve("missing.so"));

    assertRefusesToStart("cannot load the native zstd library");
  }

  @Test
  void explainsAnUnknownSetting() throws Exception {
    fleet.settings.put("log.retention_byte", "1");

    assertRefusesToStart("unknown setting log.retention_byte");
  }

  @Test
  void documentsOnlyRealSettingsWithTheirRealDefaults() throws IOException {
    Map<String, String> siteKeys = new HashMap<>();
    Map<String, String> commitKeys = new HashMap<>();
    readDocumentedSettings(siteKeys, commitKeys);
    Roles defaults = Roles.bindSettings(new SettingsBinder(Map.of()));

    NodeMain.checkSettings(siteKeys);
    NodeMain.checkSettings(commitKeys);

    assertThat(siteKeys).containsKeys("http.max_body_bytes", "log.retention_bytes");
    assertThat(new SettingsBinder(siteKeys).bind(ServerSettings.class, ServerSettings.DEFAULTS))
        .isEqualTo(ServerSettings.DEFAULTS);
    assertThat(Roles.bindSettings(new SettingsBinder(siteKeys)).siteSettings())
        .usingRecursiveComparison()
        .isEqualTo(defaults.siteSettings());
    assertThat(Roles.bindSettings(new SettingsBinder(commitKeys)).commitSettings())
        .usingRecursiveComparison()
        .isEqualTo(defaults.commitSettings());
  }

  @Test
  void declaresAndDocumentsEverySetting() throws IOException {
    Map<String, String> documented = new HashMap<>();
    readDocumentedSettings(documented, documented);

    assertThat(Stream.of(ServerSettings.class, Roles.class).flatMap(NodeMainTest::listDeclaredKeys))
        .hasSameElementsAs(documented.keySet());
  }

  private static Stream<String> listDeclaredKeys(Class<?> settingsType) {
    return Stream.of(settingsType.getRecordComponents())
        .flatMap(
            component -> {
              if (component.getType().isRecord()) {
                return listDeclaredKeys(component.getType());
              }
              Setting setting = component.getAnnotation(Setting.class);
              assertThat(setting)
                  .as("@Setting of %s.%s", settingsType.getSimpleName(), component.getName())
                  .isNotNull();
              return Stream.of(setting.value());
            });
  }

  private void assertRefusesToStart(String explanation) throws Exception {
    Path log = fleet.directory.resolve("refused.log");
    assertThat(waitForExit(startProcess(log))).isEqualTo(2);
    assertThat(Files.readString(log)).startsWith("oxbow: ").contains(explanation).hasLineCount(1);
  }

  private Process startProcess(Path log) throws IOException {
    Path nodeFile = fleet.directory.resolve("node.json");
    fleet.createConfiguration(SITE_NODE, null).write(nodeFile);
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Djava.io.tmpdir=" + fleet.directory,
                "-cp",
                System.getProperty("java.class.path"),
                NodeMain.class.getName(),
                nodeFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.command().addAll(1, jvmOptions);
    Process process = builder.start();
    processes.add(process);
    return process;
  }

  private static int waitForExit(Process process) throws InterruptedException {
    assertThat(process.waitFor(TestFleet.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    return process.exitValue();
  }

  /** Adds each documented key and its default. {@code siteKeys} also gets those of all nodes. */
  private static void readDocumentedSettings(
      Map<String, String> siteKeys, Map<String, String> commitKeys) throws IOException {
    for (String page :
        List.of("docs/operators/configuration.md", "docs/reference/internal-settings.md")) {
      String text = Files.readString(Path.of("../..", page));
      int commitStart = text.indexOf("# Commit nodes");
      siteKeys.putAll(parseSettings(text.substring(text.indexOf("# All nodes"), commitStart)));
      commitKeys.putAll(parseSettings(text.substring(commitStart).split("\n## ", 2)[0]));
    }
  }

  private static Map<String, String> parseSettings(String tables) {
    return SETTING_ROW
        .matcher(tables)
        .results()
        .collect(Collectors.toMap((MatchResult row) -> row.group(1), row -> row.group(2)));
  }
}
