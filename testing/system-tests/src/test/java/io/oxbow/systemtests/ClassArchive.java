package io.oxbow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.cluster.ClusterOptions;
import io.oxbow.cluster.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Creates the class-data archive that pom.xml names in the options of every JVM that a test starts.
 * It halves the cost of starting a cluster. A JVM ignores an archive that is missing or stale.
 */
final class ClassArchive {
  private static final Path ARCHIVE_FILE = Path.of("target/processes.jsa");
  private static final List<String> TRAINING_NODES = List.of("hq-1", "site-001-a");
  private static final String CLASS_PATH_PROPERTY = "java.class.path";

  /** Several test JVMs may each create the archive. */
  private static final long PROCESS_ID = ProcessHandle.current().pid();

  private static boolean created;

  private ClassArchive() {}

  /** Starts a cluster. The first call archives the classes that one node of each role loads. */
  static synchronized LocalCluster startCluster(ClusterOptions options) {
    if (created) {
      return LocalCluster.start(options);
    }
    created = true;
    for (String node : TRAINING_NODES) {
      options.addJvmOption(node, "-XX:DumpLoadedClassList=" + getClassListFile(node));
    }
    LocalCluster cluster = LocalCluster.start(options);
    try {
      dumpArchive();
    } catch (IOException | InterruptedException | AssertionError e) {
      cluster.close();
      throw new AssertionError("cannot create " + ARCHIVE_FILE, e);
    }
    return cluster;
  }

  private static void dumpArchive() throws IOException, InterruptedException {
    Path partialFile = Path.of(ARCHIVE_FILE + "." + PROCESS_ID);
    ProcessBuilder dump =
        Commands.createJavaProcess(
            List.of(
                "-cp",
                moveJarsToFront(),
                "-Xshare:dump",
                "-XX:+AOTClassLinking",
                "-XX:SharedClassListFile=" + mergeClassLists(),
                "-XX:SharedArchiveFile=" + partialFile));
    Commands.Result result = Commands.runProcess(dump);
    assertThat(result.exitCode()).as(result::output).isZero();
    Files.move(partialFile, ARCHIVE_FILE, StandardCopyOption.ATOMIC_MOVE);
  }

  /**
   * An archive covers only jars, which must be a prefix of the class path that child JVMs inherit.
   * Returns that prefix.
   */
  private static String moveJarsToFront() {
    List<String> entries =
        Arrays.stream(System.getProperty(CLASS_PATH_PROPERTY).split(File.pathSeparator))
            .sorted(Comparator.comparing(entry -> !entry.endsWith(".jar")))
            .toList();
    System.setProperty(CLASS_PATH_PROPERTY, String.join(File.pathSeparator, entries));
    return entries.stream()
        .filter(entry -> entry.endsWith(".jar"))
        .collect(Collectors.joining(File.pathSeparator));
  }

  /** Ids are local to a list, and only the classes of custom loaders, with a source, need them. */
  private static Path mergeClassLists() throws IOException {
    Set<String> lines = new LinkedHashSet<>();
    for (String node : TRAINING_NODES) {
      String text = Files.readString(getClassListFile(node));
      // The node may be writing its last line.
      text.substring(0, text.lastIndexOf('\n'))
          .lines()
          .filter(line -> !line.contains(" source: "))
          .forEach(line -> lines.add(line.replaceFirst(" id: \\d+$", "")));
    }
    return Files.write(getClassListFile("all"), lines);
  }

  private static Path getClassListFile(String name) {
    return ARCHIVE_FILE.resolveSibling(name + "." + PROCESS_ID + ".classlist").toAbsolutePath();
  }
}
