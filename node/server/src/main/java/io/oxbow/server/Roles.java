package io.oxbow.server;

import io.oxbow.commit.CommitNode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.restore.GapStart;
import io.oxbow.consensus.WitnessTopology;
import io.oxbow.runtime.Environment;
import io.oxbow.server.config.SettingsBinder;
import io.oxbow.server.config.Topology;
import io.oxbow.server.process.HeapLimiter;
import io.oxbow.server.process.MemberScheduling;
import io.oxbow.server.process.ThreadPriority;
import io.oxbow.server.process.TimeSlices;
import io.oxbow.server.witness.RevocationSender;
import io.oxbow.server.witness.WitnessService;
import io.oxbow.service.CallerVerifier;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.node.SiteNode;
import io.oxbow.storage.Disk;
import io.oxbow.witness.WitnessSettings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Creates the role that the topology gives a node. */
record Roles(
    SiteSettings siteSettings, CommitSettings commitSettings, WitnessSettings witnessSettings)
    implements NodeServer.RoleFactory {

  /** Binds all roles' settings, so that one list of settings is valid for every node. */
  static Roles bindSettings(SettingsBinder binder) {
    return new Roles(
        binder.bind(SiteSettings.class, SiteSettings.DEFAULTS),
        binder.bind(CommitSettings.class, CommitSettings.DEFAULTS),
        binder.bind(WitnessSettings.class, WitnessSettings.DEFAULTS));
  }

  @Override
  public CompletableFuture<Void> prepareRole(
      Environment environment, Disk disk, Topology.Node self, Topology topology) {
    return self.isCommitNode()
        ? GapStart.completeRestore(environment, disk, RestoreTasks.describeFleet(topology))
        : CompletableFuture.completedFuture(null);
  }

  @Override
  public NodeServer.RunningRole createRole(
      Environment environment,
      Disk disk,
      Topology.Node self,
      Supplier<Topology> topology,
      CallerVerifier callerVerifier,
      Supplier<SiteIdentity.Credential> credential) {
    Supplier<List<String>> commitNodeNames =
        () -> topology.get().listCommitNodes().stream().map(Topology.Node::name).toList();
    if (self.isWitness()) {
      return new NodeServer.RunningRole(
          new WitnessService(environment, disk, self.name(), witnessSettings), null);
    }
    if (self.isCommitNode()) {
      Supplier<List<String>> witnessNames =
          () -> topology.get().listNodeNames(Topology.WITNESS_SITE);
      CommitNode node =
          new CommitNode(
              environment,
              disk,
              self.name(),
              commitNodeNames,
              () -> describeWitnesses(topology.get()),
              commitSettings,
              callerVerifier);
      new RevocationSender(environment, node, witnessNames).scheduleRefresh();
      MemberScheduling.startScans(environment.createLoop("scheduling"));
      node.startBackupSchedule(() -> topology.get().backupDirectory());
      return new NodeServer.RunningRole(node, node::runAdminCommand);
    }
    HeapLimiter heapLimiter = HeapLimiter.start();
    environment
        .getMainLoop()
        .execute(() -> TimeSlices.setForCurrentThread(TimeSlices.MAIN_LOOP_NANOS));
    ThreadPriority.lowerOptimizingCompiler();
    Topology current = topology.get();
    List<SiteIdentity.Peer> peers =
        current.listReplicaSetNodes(current.getSite(self.site()).replicaSet()).stream()
            .filter(node -> !node.name().equals(self.name()))
            .map(node -> new SiteIdentity.Peer(node.name(), node.site()))
            .toList();
    SiteIdentity identity =
        new SiteIdentity(self.name(), self.site(), peers, commitNodeNames, credential);
    SiteNode node = new SiteNode(environment, disk, identity, siteSettings);
    heapLimiter.watchDrains(environment.getMainLoop(), node::isDraining);
    ThreadPriority.lowerStoreThreads();
    return new NodeServer.RunningRole(
        node, (command, _, responder) -> node.runAdminCommand(command, responder));
  }

  private static WitnessTopology describeWitnesses(Topology topology) {
    return new WitnessTopology(topology.listNodeNames(Topology.WITNESS_SITE), topology.revision());
  }
}
