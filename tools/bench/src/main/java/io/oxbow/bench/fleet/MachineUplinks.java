package io.oxbow.bench.fleet;

import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.measure.MeasurementFiles;
import io.oxbow.bench.measure.Measurements;
import io.oxbow.bench.measure.ResourceSampler;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.scenario.LoadPlan;
import io.oxbow.bench.scenario.StormPlan;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.cluster.proxy.ConditionChange;
import io.oxbow.cluster.proxy.LinkProxy;
import io.oxbow.cluster.proxy.ProxyRoute;
import io.oxbow.cluster.proxy.UplinkTraffic;
import io.oxbow.server.config.NodeConfiguration;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * One machine's part of a fleet's storm: the fault proxy that its nodes' files name as {@code
 * link_proxy}, cut and healed by the schedule, and the resource use of those nodes. Sites open
 * their links to the commit group, so the proxies of site machines carry all uplinks.
 */
public final class MachineUplinks implements AutoCloseable {
  private final LoadPlan load;
  private final StormPlan storm;
  private final List<Integer> cutSiteIndexes;
  private final List<String> cutSites;
  private final Map<String, Topology.Node> nodesByFile = new HashMap<>();
  private final String name;
  private final LinkProxy proxy;

  /** Starts the proxy for the nodes that {@code nodeFiles} configure. */
  public MachineUplinks(Topology topology, List<Path> nodeFiles, LoadPlan load, StormPlan storm) {
    this.load = load;
    this.storm = storm;
    this.cutSiteIndexes =
        IntStream.range(0, storm.siteCount()).filter(storm::isCut).boxed().toList();
    this.cutSites = cutSiteIndexes.stream().map(WorkloadShape::getSiteName).toList();
    this.name = "uplinks-" + NodeConfiguration.read(nodeFiles.getFirst()).node();
    Map<String, Integer> proxyPorts = new HashMap<>();
    for (Path file : nodeFiles) {
      NodeConfiguration configuration = NodeConfiguration.read(file);
      nodesByFile.put(file.toString(), topology.getNode(configuration.node()));
      nodesByFile.put(file.toAbsolutePath().toString(), topology.getNode(configuration.node()));
      String address = configuration.linkProxy();
      if (address != null) {
        proxyPorts.put(
            configuration.node(), Integer.valueOf(address.substring(address.lastIndexOf(':') + 1)));
      }
    }
    this.proxy =
        new LinkProxy(
            topology.nodes().stream()
                .map(
                    node ->
                        new ProxyRoute(
                            node.name(),
                            node.site(),
                            node.host(),
                            node.nodePort(),
                            proxyPorts.getOrDefault(node.name(), 0)))
                .toList());
  }

  /**
   * Follows {@code schedule}, and returns the measurement file that it wrote.
   *
   * @param flapSeconds if positive, the cut links alternate between down and up at this interval
   */
  public Path followSchedule(FleetSchedule schedule, double flapSeconds, Path directory)
      throws IOException {
    List<String> sites =
        IntStream.range(0, storm.siteCount()).mapToObj(WorkloadShape::getSiteName).toList();
    proxy.applyChange(
        new ConditionChange(sites, false, load.getRoundTripMicros(), load.uplinkBitsPerSecond()));
    Measurements measurements = Measurements.createEmpty();
    try (ResourceSampler resources = new ResourceSampler(this::listRoles)) {
      FleetSchedule.awaitStep("the cut", schedule.getCutMicros(), measurements);
      ProgressLog.printMessage("cutting " + cutSites.size() + " sites");
      setCut(cutSites, true);
      UplinkTraffic initialTraffic = sumTraffic();
      if (flapSeconds > 0) {
        flapLinks(WallClock.toMicros(flapSeconds), schedule);
      }
      WallClock.sleepUntil(schedule.getHealMicros() - WallClock.MICROS_PER_SECOND);
      resources.resetCpuTime();
      for (int siteIndex : cutSiteIndexes) {
        long delayMicros = WallClock.toMicros(storm.getReconnectDelaySeconds(siteIndex));
        FleetSchedule.awaitStep(
            "a reconnection", schedule.getHealMicros() + delayMicros, measurements);
        if (storm.spreadSeconds() == 0) {
          setCut(cutSites, false);
          break;
        }
        setCut(List.of(WorkloadShape.getSiteName(siteIndex)), false);
      }
      WallClock.sleepUntil(schedule.getEndMicros());
      measurements.addTraffic(sumTraffic().subtractTraffic(initialTraffic));
      measurements.resources().putAll(resources.measureUse());
    }
    Path file = Files.createDirectories(directory).resolve(name + MeasurementFiles.FILE_SUFFIX);
    MeasurementFiles.writeMeasurements(file, measurements);
    return file;
  }

  @Override
  public void close() {
    proxy.close();
  }

  private void flapLinks(long intervalMicros, FleetSchedule schedule) {
    for (long upMicros = schedule.getCutMicros() + intervalMicros;
        upMicros + intervalMicros < schedule.getHealMicros();
        upMicros += 2 * intervalMicros) {
      WallClock.sleepUntil(upMicros);
      setCut(cutSites, false);
      WallClock.sleepUntil(upMicros + intervalMicros);
      setCut(cutSites, true);
    }
  }

  private void setCut(List<String> sites, boolean isCut) {
    proxy.applyChange(new ConditionChange(sites, isCut, null, null));
  }

  private UplinkTraffic sumTraffic() {
    return UplinkTraffic.sumTraffic(
        proxy.getUplinkTraffic().entrySet().stream()
            .filter(entry -> cutSites.contains(entry.getKey()))
            .map(Map.Entry::getValue));
  }

  /** A node's process is the one whose last argument is its node file. */
  private Map<Long, String> listRoles() {
    Map<Long, String> rolesByProcessId = new HashMap<>();
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      String[] arguments = process.info().arguments().orElse(new String[0]);
      Topology.Node node =
          arguments.length == 0 ? null : nodesByFile.get(arguments[arguments.length - 1]);
      if (node != null) {
        rolesByProcessId.put(
            process.pid(), cutSites.contains(node.site()) ? "cut_site" : node.getRole());
      }
    }
    rolesByProcessId.put(ProcessHandle.current().pid(), "proxy");
    return rolesByProcessId;
  }
}
