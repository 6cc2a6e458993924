package io.oxbow.fleet;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The JVMs that run for one directory. Thread-safe.
 *
 * <p>Each carries a tag in its command line, made of the directory's identity and its own name.
 * There are no pid files to go stale: a process is signalled only if it has the tag now, and one
 * whose launcher died before recording it is still found.
 */
public final class ProcessGroup {
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  /** The launcher points these at the installation, so that no process extracts a library. */
  private static final List<String> NATIVE_LIBRARY_PROPERTIES =
      List.of("java.library.path", "ZstdNativePath");

  private final String tagPrefix;
  private final boolean createsSessions;

  /** Each new process gets a session, so that no signal to the launcher's group reaches it. */
  public ProcessGroup(Path directory) throws IOException {
    this(directory, Files.isExecutable(SETSID));
  }

  private ProcessGroup(Path directory, boolean createsSessions) throws IOException {
    this.createsSessions = createsSessions;
    byte[] realPath = directory.toRealPath().toString().getBytes(StandardCharsets.UTF_8);
    tagPrefix = "-Doxbow.process=" + UUID.nameUUIDFromBytes(realPath) + "/";
  }

  /**
   * Returns a group whose processes stay in the launcher's session. Linux's autogroup scheduling
   * gives each session the same share, so a busy node could otherwise not outrank an idle one's
   * compiler.
   */
  public static ProcessGroup createInCurrentSession(Path directory) throws IOException {
    return new ProcessGroup(directory, false);
  }

  /** Returns a command that runs {@code mainClass} with this JVM and class path. */
  public ProcessBuilder createCommand(
      String name,
      @Nullable String cpuList,
      List<String> jvmOptions,
      Class<?> mainClass,
      List<String> arguments) {
    List<String> command = new ArrayList<>();
    if (createsSessions) {
      command.add(SETSID.toString());
    }
    if (cpuList != null) {
      command.addAll(List.of("taskset", "-c", cpuList));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(tagPrefix + name);
    // The launcher keeps an installation for as long as a command line names it.
    command.add("-Doxbow.home=" + System.getProperty("oxbow.home", ""));
    for (String property : NATIVE_LIBRARY_PROPERTIES) {
      if (System.getProperty(property) != null) {
        command.add("-D" + property + "=" + System.getProperty(property));
      }
    }
    command.addAll(jvmOptions);
    command.add(mainClass.getName());
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command).redirectInput(new File("/dev/null"));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));

    return builder;
  }

  /** Returns the running processes by name. */
  public Map<String, ProcessHandle> findProcesses() {
    Map<String, ProcessHandle> processes = new TreeMap<>();
    for (Map.Entry<String, ProcessHandle> entry : listProcesses()) {
      processes.put(entry.getKey(), entry.getValue());
    }
    return processes;
  }

  /** Sends SIGTERM to every process but this one, and SIGKILL after {@code gracePeriod}. */
  public void stopAll(Duration gracePeriod) {
    for (List<ProcessHandle> others = listOthers(); !others.isEmpty(); others = listOthers()) {
      stopProcesses(others, gracePeriod);
    }
  }

  public static void stopProcesses(Collection<ProcessHandle> processes, Duration gracePeriod) {
    processes.forEach(ProcessHandle::destroy);
    sendSignal(processes, "CONT");
    if (!awaitExit(processes, gracePeriod)) {
      killProcesses(processes);
    }
  }

  /** Returns when the processes have released their ports and locks. */
  public static void killProcesses(Collection<ProcessHandle> processes) {
    processes.forEach(ProcessHandle::destroyForcibly);
    if (!awaitExit(processes, KILL_TIMEOUT)) {
      throw new ClusterException("not all of the processes " + processes + " ended on SIGKILL");
    }
  }

  /** Sends {@code signal}, such as {@code STOP}, for which Java has no call. */
  public static void sendSignal(Collection<ProcessHandle> processes, String signal) {
    String pids =
        processes.stream()
            .filter(ProcessHandle::isAlive)
            .map(process -> Long.toString(process.pid()))
            .collect(Collectors.joining(" "));
    if (pids.isEmpty()) {
      return;
    }
    try {
      // It fails only for a process that has just ended.
      new ProcessBuilder("/bin/sh", "-c", "kill -s " + signal + " " + pids)
          .redirectError(ProcessBuilder.Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new ClusterException("cannot send SIG" + signal + ": " + e.getMessage(), e);
    }
  }

  /** Unlike {@link ProcessHandle#isAlive}, is false for a zombie that no parent has collected. */
  public static boolean isRunning(ProcessHandle process) {
    try {
      List<String> status = Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"));
      if (status.contains("State:\tZ (zombie)") && status.contains("Threads:\t1")) {
        return false;
      }
    } catch (IOException _) {
      // The process is gone, or the system has no /proc.
    }
    return process.isAlive();
  }

  private static boolean awaitExit(Collection<ProcessHandle> processes, Duration timeout) {
    return Polling.waitUntil(timeout, () -> processes.stream().noneMatch(ProcessGroup::isRunning));
  }

  private List<ProcessHandle> listOthers() {
    return listProcesses().stream()
        .map(Map.Entry::getValue)
        .filter(process -> !process.equals(ProcessHandle.current()))
        .toList();
  }

  private List<Map.Entry<String, ProcessHandle>> listProcesses() {
    return ProcessHandle.allProcesses()
        .flatMap(process -> findName(process).map(name -> Map.entry(name, process)))
        .toList();
  }

  /** The tag must follow the java executable, so that a command that only mentions it is safe. */
  private Stream<String> findName(ProcessHandle process) {
    String commandLine = process.info().commandLine().orElse("");
    String marker = "/java " + tagPrefix;
    int start = commandLine.indexOf(marker);
    int end = commandLine.indexOf(" -Doxbow.home=", start);
    return start < 0 || end < 0
        ? Stream.empty()
        : Stream.of(commandLine.substring(start + marker.length(), end));
  }
}
