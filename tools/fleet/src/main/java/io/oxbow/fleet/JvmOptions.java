package io.oxbow.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The JVM options of every kind of process. See journal/jvm-options.md for the measurements. */
public final class JvmOptions {
  public static final String GROWING_COMMIT_HEAP = "-Xms512m";

  private static final Pattern COLLECTOR = Pattern.compile("-XX:\\+Use\\w+GC");
  private static final Pattern HEAP_SIZE = Pattern.compile("^-Xm[sx]|^-XX:\\w+HeapSize=");
  private static final long MIN_COMMIT_HEAP_MEGABYTES = 3072;
  private static final long MIN_MEMORY_PER_RESIDENT_HEAP = 4;

  /** A storm promotes this much in about ten seconds. */
  private static final long MAX_EXTRA_HEAP_MEGABYTES = 2048;

  private static final long MIN_MEMORY_PER_ENLARGED_HEAP = 3;
  private static final int MAX_COLLECTOR_THREAD_COUNT = 8;

  /** Of the heap without the extra. A pause is longer in proportion to the young generation. */
  private static final int YOUNG_PERCENT = 25;

  /** The occupancy of the old generation at which marking starts. */
  private static final int MARKING_PERCENT = 80;

  private static final List<String> COMMON =
      List.of(
          // Memory exhaustion must stop a node. It is never a verdict.
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+UseCompactObjectHeaders",
          // Keeps the counters for jcmd, without a mapped file whose write-back stalls safepoints.
          "-XX:+PerfDisableSharedMem",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow");

  /** Hundreds share a machine. The heap starts small, and grows only to hold a long tail. */
  private static final List<String> SITE =
      List.of(
          "-XX:+UseSerialGC",
          "-Xms36m",
          "-Xmx4g",
          "-Xmn20m",
          // A survivor space of 4 MB holds the batch of frames that is being applied. Promoting
          // those batches causes a full collection in each drain (journal/drain-latency.md).
          "-XX:SurvivorRatio=3",
          "-XX:TargetSurvivorRatio=90",
          // Loading classes would otherwise cause a full collection under the first load.
          "-XX:MetaspaceSize=64m",
          "-XX:MinHeapFreeRatio=30",
          "-XX:MaxHeapFreeRatio=50",
          "-XX:-ShrinkHeapInSteps",
          // Costs 4 MB, for 3% less CPU time and a 10% lower p99 (journal/site-pacing.md).
          "-XX:+UseTransparentHugePages",
          "-XX:CICompilerCount=2",
          // Smaller compilations take a third of the compiler's time, and run as fast.
          "-XX:FreqInlineSize=60",
          "-XX:InlineSmallCode=500",
          "-XX:LoopUnrollLimit=10",
          "-XX:LoopOptsCount=10",
          // At a site's request rates, the defaults run profiling code for minutes.
          "-XX:Tier4InvocationThreshold=1250",
          "-XX:Tier4MinInvocationThreshold=150",
          "-XX:Tier4CompileThreshold=3750",
          "-XX:Tier4BackEdgeThreshold=10000",
          // Profiling code is most of the code cache, and inlining into it costs 10 MB.
          "-XX:C1InlineStackLimit=0",
          "-XX:C1MaxInlineSize=15",
          "-XX:TrimNativeHeapInterval=10000");

  private static final List<String> COMMIT =
      List.of(
          "-XX:+UseG1GC",
          "-XX:MaxGCPauseMillis=20",
          "-XX:+UnlockExperimentalVMOptions",
          // What survives one pause stays until its flush unit is stored, so it is copied only
          // twice.
          "-XX:MaxTenuringThreshold=1",
          // Pauses are short, and more threads only wait for one another on a busy machine.
          "-XX:ParallelGCThreads=4",
          "-XX:+UseTransparentHugePages",
          // Less inlining halves the recompilation when a backlog arrives, and runs as fast.
          "-XX:InlineSmallCode=800",
          "-XX:FreqInlineSize=120",
          // Code that runs once a command would otherwise still be profiled when a storm ends.
          "-XX:Tier4InvocationThreshold=1250",
          "-XX:Tier4MinInvocationThreshold=150",
          "-XX:Tier4CompileThreshold=3750",
          "-XX:Tier4BackEdgeThreshold=10000");

  /** It holds only the commands in flight, and its pauses delay verdicts. */
  private static final List<String> WITNESS =
      List.of(
          "-XX:+UseSerialGC",
          "-Xms96m",
          "-Xmx1g",
          "-Xmn64m",
          "-XX:MetaspaceSize=64m",
          "-XX:CICompilerCount=2");

  /** Its buffers are off the heap, so young collections stay short. */
  private static final List<String> PROXY =
      List.of(
          "-XX:+UseSerialGC",
          "-Xms64m",
          "-Xmx1g",
          "-Xmn32m",
          "-XX:MaxDirectMemorySize=8g",
          "-Dio.netty.leakDetection.level=disabled");

  private JvmOptions() {}

  public static List<String> forSiteNode(List<String> overrides) {
    return combineOptions(SITE, overrides);
  }

  /**
   * The heap limit follows the write-back cache, which {@code settings} may enlarge. If {@code
   * memoryShareBytes}, this node's share of its machine, is ample, the heap is resident from the
   * start: growing it during a storm puts page faults into the collector's pauses.
   *
   * <p>A node that {@code hasOwnMachine} also gets more collector threads, and a larger old
   * generation, which is marked less often and has room for a burst.
   */
  public static List<String> forCommitNode(
      Map<String, String> settings,
      long memoryShareBytes,
      boolean hasOwnMachine,
      List<String> overrides) {
    String cacheBytes = settings.getOrDefault("pipeline.cache_bytes", "");
    long cacheMegabytes = cacheBytes.matches("\\d{1,15}") ? Long.parseLong(cacheBytes) >> 20 : 0;
    List<String> options = new ArrayList<>(COMMIT);
    long baseMegabytes = Math.max(MIN_COMMIT_HEAP_MEGABYTES, 2 * cacheMegabytes + 1024);
    long memoryMegabytes = memoryShareBytes >> 20;
    boolean isResident =
        memoryMegabytes >= MIN_MEMORY_PER_RESIDENT_HEAP * baseMegabytes
            && overrides.stream().noneMatch(HEAP_SIZE.asPredicate());
    long extraMegabytes =
        isResident && hasOwnMachine
            ? Math.min(
                MAX_EXTRA_HEAP_MEGABYTES,
                memoryMegabytes / MIN_MEMORY_PER_ENLARGED_HEAP - baseMegabytes)
            : 0;
    long heapMegabytes = baseMegabytes + extraMegabytes;
    options.add("-Xmx" + heapMegabytes + "m");
    options.addAll(listGenerationOptions(YOUNG_PERCENT * baseMegabytes / heapMegabytes));
    if (hasOwnMachine) {
      // During a pause, nothing else needs the processors.
      options.add(
          "-XX:ParallelGCThreads="
              + Math.min(MAX_COLLECTOR_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
    }
    options.addAll(
        isResident
            ? List.of("-Xms" + heapMegabytes + "m", "-XX:+AlwaysPreTouch")
            : List.of(GROWING_COMMIT_HEAP));
    return combineOptions(options, overrides);
  }

  /**
   * Fixes the young generation at {@code youngPercent} of the heap. A pause copies the commands in
   * flight, however small that generation is, so on a slow machine G1 would shrink it in vain. If
   * it grew, the cache's next segments would find no free region, and cause a full collection.
   */
  private static List<String> listGenerationOptions(long youngPercent) {
    return List.of(
        "-XX:G1NewSizePercent=" + youngPercent,
        "-XX:G1MaxNewSizePercent=" + youngPercent,
        // The cache exceeds G1's own threshold, so it would always mark.
        "-XX:-G1UseAdaptiveIHOP",
        "-XX:InitiatingHeapOccupancyPercent=" + (100 - youngPercent) * MARKING_PERCENT / 100);
  }

  public static List<String> forWitness(List<String> overrides) {
    return combineOptions(WITNESS, overrides);
  }

  public static List<String> forProxy() {
    return combineOptions(PROXY, List.of());
  }

  /** The last value of an option wins, but the JVM refuses two collectors. */
  private static List<String> combineOptions(List<String> defaults, List<String> overrides) {
    List<String> options = new ArrayList<>(COMMON);
    options.addAll(defaults);
    if (overrides.stream().anyMatch(COLLECTOR.asMatchPredicate())) {
      options.removeIf(COLLECTOR.asMatchPredicate());
    }
    options.addAll(overrides);
    return options;
  }
}
