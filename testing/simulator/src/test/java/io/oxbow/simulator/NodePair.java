package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitNode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.GenerationClaimant;
import io.oxbow.engine.builtin.GapConfirmation;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.freight.FreightPack;
import io.oxbow.service.CallerVerifier;
import io.oxbow.service.NodeService;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.node.SiteNode;
import io.oxbow.storage.Disk;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A commit group of one and a site of one, in a simulation but on disks that the test supplies. */
final class NodePair implements AutoCloseable {
  static final String SITE = "site-001";
  static final String SITE_NODE = "site-001-a";
  static final String COMMIT_NODE = "hq-1";
  static final RequestContext CONTEXT =
      new RequestContext(Administrator.CALLER, SessionToken.EMPTY);
  static final long TIMEOUT_MILLIS = 60_000;

  private static final List<String> MEMBERS = List.of(COMMIT_NODE);

  final Simulation simulation;
  CommitNode commitNode;
  SiteNode siteNode;
  SiteSettings siteSettings = SiteSettings.DEFAULTS;

  private final Disk commitDisk;
  private final Disk siteDisk;

  NodePair(long seed, Disk commitDisk, Disk siteDisk) {
    this.simulation = new Simulation(seed);
    this.commitDisk = commitDisk;
    this.siteDisk = siteDisk;
    simulation.addNode(COMMIT_NODE, Catalog.HEADQUARTERS);
    simulation.addNode(SITE_NODE, SITE);
  }

  /** Starts both nodes on empty disks, with the freight procedures. */
  void createFleet(CommitSettings settings) {
    CommitNode.createGroup(commitDisk, MEMBERS, 1);
    startCommitNode(settings);
    FreightPack.getRegistrationRequests().forEach(request -> submitWrite(commitNode, request));
    Map<String, Object> site =
        Map.of("site", SITE, "subscriptions", List.of(SITE), "writable_partitions", List.of(SITE));
    submitWrite(commitNode, WriteRequest.createCall("setup", 1, "put_site", site));
    startSiteNode();
  }

  /** Starts the commit node from {@code backup}, and the site node on its empty disk. */
  void restoreFleet(Path backup) {
    var _ = CommitNode.restoreGroup(commitDisk, backup, MEMBERS, 2, 1);
    SimulatedNode node = simulation.getNode(COMMIT_NODE);
    assertThat(GenerationClaimant.completeRestore(node.start(), commitDisk, Map.of())).isDone();
    node.kill();
    startCommitNode(CommitSettings.DEFAULTS);
    submitWrite(
        commitNode,
        WriteRequest.createCall(
            "restore", 1, GapConfirmation.PROCEDURE, Map.of("wait_seconds", 0)));
    startSiteNode();
  }

  void startCommitNode(CommitSettings settings) {
    SimulatedNode node = simulation.getNode(COMMIT_NODE);
    commitNode =
        new CommitNode(
            node.start(),
            commitDisk,
            COMMIT_NODE,
            () -> MEMBERS,
            SimulatedCluster.limitCache(settings),
            CallerVerifier.TRUSTING);
    simulation.runUntil(
        () -> commitNode.getStatus().ready() && commitNode.getStatus().leader(), TIMEOUT_MILLIS);
  }

  void startSiteNode() {
    SiteIdentity identity = new SiteIdentity(SITE_NODE, SITE, List.of(), () -> MEMBERS);
    siteNode =
        new SiteNode(simulation.getNode(SITE_NODE).start(), siteDisk, identity, siteSettings);
    simulation.runUntil(() -> siteNode.getStatus().ready(), TIMEOUT_MILLIS);
  }

  WriteStatus submitWrite(NodeService node, WriteRequest request) {
    List<WriteResult> results =
        sendRequest(
            responder ->
                node.submitWrites(CONTEXT, List.of(new WriteSubmission(request)), 0, responder));
    assertThat(results).singleElement().isInstanceOf(WriteStatus.class);
    return (WriteStatus) results.getFirst();
  }

  void waitUntilDrained() {
    simulation.runUntil(() -> siteNode.getStatus().tentativeCount() == 0, TIMEOUT_MILLIS);
  }

  /** Runs the simulation until {@code request} has a response. A refusal fails the test. */
  <T> T sendRequest(Consumer<Responder<T>> request) {
    return sendRequest(simulation, request);
  }

  static <T> T sendRequest(Simulation simulation, Consumer<Responder<T>> request) {
    List<T> responses = new ArrayList<>();
    request.accept(
        new Responder<>() {
          @Override
          public void respond(T value, SessionToken token) {
            responses.add(value);
          }

          @Override
          public void refuse(Refusal refusal) {
            throw new AssertionError(refusal);
          }
        });
    simulation.runUntil(() -> !responses.isEmpty(), TIMEOUT_MILLIS);
    return responses.getFirst();
  }

  @Override
  public void close() {
    if (siteNode != null) {
      siteNode.close();
    }
    if (commitNode != null) {
      commitNode.close();
    }
    siteDisk.close();
    commitDisk.close();
  }
}
