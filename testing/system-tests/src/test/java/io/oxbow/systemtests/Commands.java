package io.oxbow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.cli.main.OxbowCommand;
import io.oxbow.fleet.Polling;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Runs the {@code oxbow} command. In a format, each {@code %s} is part of one argument. */
public final class Commands {
  /** Generous, since 14 JVMs may share two cores. No test waits for it when it passes. */
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  record Result(int exitCode, String output, String errors) {}

  private Commands() {}

  /** Runs a command in this JVM. The nodes that it starts are real processes. */
  static Result runCommand(String template, Object... values) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    String[] arguments = expandArguments(template, values).toArray(String[]::new);
    int exitCode =
        OxbowCommand.createCommandLine(arguments)
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(errors, true))
            .execute(arguments);
    return new Result(exitCode, output.toString(), errors.toString());
  }

  /** Runs an import that must fail, with {@code change} between its check and its first write. */
  static String runInterceptedImport(String command, Path file, Path directory, Runnable change)
      throws IOException {
    URI nodeUrl =
        URI.create(runForJson("cluster status --dir %s", directory).at("/nodes/0/url").asText());
    try (InterceptingProxy proxy = new InterceptingProxy(nodeUrl, change)) {
      return runForError(
          command.replace("--dir %s", "--url %s --token-file %s"),
          file,
          proxy.getUrl(),
          directory.resolve("admin.token"));
    }
  }

  /** Runs a command that must succeed, with {@code --json}, and returns its last line. */
  public static JsonNode runForJson(String template, Object... values) {
    Result result = runCommand(template + " --json", values);
    assertThat(result.exitCode()).as("%s: %s", template, result).isZero();
    try {
      return ApiJson.MAPPER.readTree(result.output().lines().toList().getLast());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs a command that must fail with a one-line explanation, and returns that line. */
  public static String runForError(String template, Object... values) {
    Result result = runCommand(template, values);
    assertThat(result.exitCode()).as("%s: %s", template, result).isNotZero();
    // An import that takes over a second prints its progress first.
    String errors =
        result
            .errors()
            .replaceAll("(?m)^(Checked|Committed) [\\d,]+ (lines|of [\\d,]+ rows)\\R", "")
            .replaceAll("(?m)^Loaded .* s remain\\R", "");
    assertThat(errors).startsWith("oxbow: ").hasLineCount(1);
    return errors;
  }

  /** Returns a command that runs in a JVM of its own, with both streams in its output. */
  static ProcessBuilder createProcess(Path temporaryDirectory, String template, Object... values) {
    List<String> arguments = new ArrayList<>();
    arguments.add("-Djava.io.tmpdir=" + temporaryDirectory);
    arguments.add(OxbowCommand.class.getName());
    arguments.addAll(expandArguments(template, values));
    return createJavaProcess(arguments);
  }

  static ProcessBuilder createJavaProcess(List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-XX:TieredStopAtLevel=1",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-cp",
            System.getProperty("java.class.path")));
    command.addAll(arguments);
    return new ProcessBuilder(command).redirectErrorStream(true);
  }

  static Result runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
    Process process = builder.start();
    try {
      String output = process.inputReader().readAllAsString();
      // The JVM announces the options that pom.xml puts in its environment.
      return new Result(
          process.waitFor(), output.replaceAll("Picked up \\w+_OPTIONS:.*\n", ""), "");
    } finally {
      process.destroy();
    }
  }

  public static void waitUntil(String description, BooleanSupplier condition) {
    assertThat(Polling.waitUntil(TIMEOUT, condition)).as(description).isTrue();
  }

  private static List<String> expandArguments(String template, Object... values) {
    var remaining = Arrays.asList(values).iterator();
    return Arrays.stream(template.split(" "))
        .map(word -> word.contains("%s") ? word.replace("%s", remaining.next().toString()) : word)
        .toList();
  }
}
