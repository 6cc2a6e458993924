package io.oxbow.fleet;

import com.sun.management.OperatingSystemMXBean;
import io.oxbow.server.NodeMain;
import io.oxbow.server.config.NodeConfiguration;
import io.oxbow.server.config.Topology;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the command that runs a node with the JVM options of its role. */
public final class NodeLauncher {

  private NodeLauncher() {}

  public static ProcessBuilder createCommand(
      ProcessGroup processes,
      Topology.Node node,
      List<Topology.Node> machineNodes,
      Path configurationFile,
      @Nullable String cpuList,
      List<String> extraJvmOptions) {
    List<String> jvmOptions =
        node.isCommitNode()
            ? JvmOptions.forCommitNode(
                NodeConfiguration.read(configurationFile).settings(),
                computeMemoryShareBytes(machineNodes),
                /* hasOwnMachine= */ machineNodes.size() == 1,
                extraJvmOptions)
            : node.isWitness()
                ? JvmOptions.forWitness(extraJvmOptions)
                : JvmOptions.forSiteNode(addCacheOptions(extraJvmOptions));
    ProcessBuilder builder =
        processes.createCommand(
            node.name(),
            cpuList,
            jvmOptions,
            NodeMain.class,
            List.of(configurationFile.toString()));
    // glibc's default of 8 arenas per core multiplies the resident size of native allocations. With
    // only two, a commit node's parallel reads wait for one another.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", node.isCommitNode() ? "16" : "2");
    return builder.redirectErrorStream(true);
  }

  private static List<String> addCacheOptions(List<String> overrides) {
    List<String> givenOptions = new ArrayList<>(overrides);
    Stream.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS")
        .forEach(variable -> givenOptions.add(System.getenv().getOrDefault(variable, "")));
    List<String> options = new ArrayList<>();
    AotCache.forInstallation().ifPresent(cache -> options.addAll(cache.listOptions(givenOptions)));
    options.addAll(overrides);
    return options;
  }

  /** Divides this machine's memory, or its container's, among the commit nodes on it. */
  static long computeMemoryShareBytes(List<Topology.Node> machineNodes) {
    long nodeCount = machineNodes.stream().filter(Topology.Node::isCommitNode).count();
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        / Math.max(1, nodeCount);
  }
}
