package io.oxbow.systemtests.conformance;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** A client library together with what it runs on. */
enum ClientRuntime {
  JAVA,
  NODE,
  CHROMIUM;

  private static final String CHROMIUM_VARIABLE = "OXBOW_CHROMIUM";
  private static final Path SCRIPT_DIRECTORY =
      Path.of("../../clients/typescript/dist/test/conformance");

  /** Returns the runtimes of this machine. Only the browser is optional. */
  static List<ClientRuntime> findInstalledRuntimes() {
    return findChromium().isPresent() ? List.of(values()) : List.of(JAVA, NODE);
  }

  static Optional<String> findChromium() {
    return Optional.ofNullable(System.getenv(CHROMIUM_VARIABLE))
        .or(
            () ->
                Stream.of(System.getenv("PATH").split(File.pathSeparator))
                    .flatMap(
                        directory ->
                            Stream.of("chromium", "chromium-browser", "google-chrome")
                                .map(name -> Path.of(directory, name)))
                    .filter(Files::isExecutable)
                    .map(Path::toString)
                    .findFirst());
  }

  static ProcessBuilder createScriptProcess(String script, String... arguments) {
    List<String> command =
        new ArrayList<>(List.of("node", SCRIPT_DIRECTORY.resolve(script).toString()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command);
    findChromium().ifPresent(path -> builder.environment().put(CHROMIUM_VARIABLE, path));
    return builder;
  }

  /** Returns a driver process that keeps its outboxes in {@code directory}. */
  ProcessBuilder createDriverProcess(Path directory) {
    return this == JAVA
        ? new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseSerialGC",
            "-cp",
            System.getProperty("java.class.path"),
            JavaDriver.class.getName(),
            directory.toString())
        : createScriptProcess("driver.js", name().toLowerCase(Locale.ROOT), directory.toString());
  }
}
