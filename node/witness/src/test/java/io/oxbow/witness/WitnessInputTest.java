package io.oxbow.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.Link;
import io.oxbow.runtime.LinkListener;
import io.oxbow.witness.wire.Append;
import io.oxbow.witness.wire.Entry;
import io.oxbow.witness.wire.Join;
import io.oxbow.witness.wire.Promise;
import io.oxbow.witness.wire.Query;
import io.oxbow.witness.wire.Read;
import io.oxbow.witness.wire.Request;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Requests that a witness must not act on. Each test ends with its log and promise unchanged. */
class WitnessInputTest {
  private final TestWitnesses fleet = new TestWitnesses(1, 16 << 10);
  private final TestLeader leader = fleet.foundGroup(100);

  @AfterEach
  void verifyWitness() {
    assertThat(fleet.getStatus(0).promisedGeneration()).isZero();
    assertThat(fleet.getStatus(0).firstIndex()).isEqualTo(1);
    assertThat(fleet.hasCaughtUp(0, 100)).isTrue();
    assertThat(leader.fencingGeneration).isZero();
  }

  @Test
  void siteNodeCannotClaim() {
    Environment site = fleet.simulation.addNode("site-001-a", "site-001").start();
    Request.Builder claim = Request.newBuilder().setClaim(Promise.newBuilder().setGeneration(1));
    assertThat(isClosedAfter(site, claim.build().toByteArray())).isTrue();
  }

  @Test
  void malformedRequestClosesItsLink() {
    for (byte[] message :
        List.of(
            new byte[] {(byte) 0xff},
            Request.newBuilder().setJoin(Join.getDefaultInstance()).build().toByteArray(),
            Request.newBuilder()
                .setRead(Read.newBuilder().setFirstIndex(-1))
                .build()
                .toByteArray())) {
      assertThat(isClosedAfter(fleet.startCommitNode(), message)).isTrue();
    }
  }

  @Test
  void linkThatHasNotJoinedNeitherAppendsNorTruncates() {
    Append.Builder append =
        Append.newBuilder().setFirstIndex(101).addEntries(Entry.getDefaultInstance());
    for (Request.Builder request :
        List.of(
            Request.newBuilder().setAppend(append),
            Request.newBuilder().setQuery(Query.newBuilder().setBackupIndex(100)))) {
      fleet.simulation.getNode("hq-1").pause();
      assertThat(isClosedAfter(fleet.startCommitNode(), request.build().toByteArray())).isFalse();
    }
  }

  private boolean isClosedAfter(Environment sender, byte[] message) {
    boolean[] isClosed = {false};
    LinkListener listener =
        new LinkListener() {
          @Override
          public void onOpen(Link link) {
            link.send(message);
          }

          @Override
          public void onMessage(Link link, byte[] reply) {}

          @Override
          public void onClose(Link link) {
            isClosed[0] = true;
          }
        };
    var _ =
        sender.getNetwork().connect("witness-1", Channel.WITNESS, sender.getMainLoop(), listener);
    fleet.simulation.runFor(2_000);
    return isClosed[0];
  }
}
