package io.oxbow.site.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.wire.PeerStatus;
import io.oxbow.service.CallerVerifier;
import io.oxbow.service.NodeService;
import io.oxbow.service.QueryServer;
import io.oxbow.service.ReadView;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionToken;
import io.oxbow.site.SiteIdentity;
import io.oxbow.testkit.Simulation;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

final class PeerReadsTest {
  private static final String SITE = "leeds";

  private final Simulation simulation = new Simulation(1);
  private final List<String> events = new ArrayList<>();

  /** Forwarded writes use the same link, and their replies may hold verdicts. */
  @Test
  void nodeTakesUnprotectedMarkOfItsPeerBeforeItUsesTheReply() {
    startNode("leeds-a", "leeds-b", OptionalLong.of(47));
    PeerReads reads = startNode("leeds-b", "leeds-a", OptionalLong.empty());

    reads
        .listServices()
        .getFirst()
        .getRecord(
            new RequestContext(
                new Caller("ana", "", Role.READER, List.of(SITE), ""), SessionToken.EMPTY),
            RecordKey.of("global", "stock/A"),
            ReadView.TENTATIVE,
            Responders.create((_, _) -> {}, refusal -> events.add("the reply")));
    simulation.runFor(1_000);

    assertThat(events).containsExactly("leeds-b marks the CSNs after 47", "the reply");
  }

  @CanIgnoreReturnValue
  private PeerReads startNode(String name, String peerName, OptionalLong unprotectedAfterCsn) {
    PeerState peer = new PeerState(new SiteIdentity.Peer(peerName, SITE), /* sameSite= */ true);
    peer.renewLease(Long.MAX_VALUE);
    peer.applyStatus(PeerStatus.newBuilder().setReady(true).build(), VersionVector.EMPTY);
    PeerReads reads =
        new PeerReads(
            simulation.addNode(name, SITE).start(),
            List.of(peer),
            () -> unprotectedAfterCsn,
            (csn, onMarked) -> {
              events.add(name + " marks the CSNs after " + csn);
              onMarked.run();
            });
    reads.listen(new QueryServer(createRefusingService(), CallerVerifier.TRUSTING));
    return reads;
  }

  /** Its catalog is empty, so the server refuses each read and calls nothing else. */
  private static NodeService createRefusingService() {
    return (NodeService)
        Proxy.newProxyInstance(
            NodeService.class.getClassLoader(),
            new Class<?>[] {NodeService.class},
            (_, _, _) -> Catalog.EMPTY);
  }
}
