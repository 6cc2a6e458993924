package io.oxbow.commit.hints;

import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.oxbow.runtime.Environment;
import io.oxbow.testkit.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class VerifiersTest {
  private static final List<String> MEMBERS = List.of("hq-2", "hq-3", "hq-4", "hq-5");
  private static final ByteString DIGEST = ByteString.copyFromUtf8("block");

  private final Simulation simulation = new Simulation(1);
  private final Environment environment = simulation.addNode("hq-1", "hq").start();
  private final Verifiers verifiers =
      new Verifiers(environment.getClock(), environment.getMainLoop());

  @Test
  void eachReplicaSetKeepsItsVerifier() {
    for (int count = 0; count < 3; count++) {
      assertThat(range(0, 4).mapToObj(index -> confirmHint("site-" + index, 10 + 20 * index)))
          .containsExactlyElementsOf(MEMBERS);
    }
  }

  @Test
  void aSlowerVerifierGetsFewerReplicaSets() {
    String slow = confirmHint("site", 0);
    range(0, 20).forEach(_ -> confirmHint("site", 60));

    assertThat(range(0, 40).mapToObj(index -> confirmHint("site-" + index, 0)).filter(slow::equals))
        .hasSizeBetween(1, 5);
  }

  @Test
  void aSilentVerifierDelaysOneBlockAndIsTriedAgainLater() {
    CompletableFuture<Void> end = new CompletableFuture<>();
    String silent = verifiers.startWait(DIGEST, "site", MEMBERS, end);
    simulation.runFor(Verifiers.TIMEOUT_MILLIS - 50);
    assertThat(end).isNotDone();
    simulation.runFor(100);
    assertThat(end).isCompleted();
    assertThat(confirmHint("site", 10)).isNotEqualTo(silent);
    assertThat(listValueVerifiers()).doesNotContain(silent);

    simulation.runFor(5_000);
    assertThat(listValueVerifiers()).contains(silent);
  }

  @Test
  void aLaggingMemberVerifiesOnlyIfAllLag() {
    verifiers.recordLag("hq-3");
    assertThat(listValueVerifiers()).containsOnly("hq-2", "hq-4", "hq-5");

    MEMBERS.forEach(verifiers::recordLag);
    assertThat(listValueVerifiers()).hasSameElementsAs(MEMBERS);
  }

  @Test
  void aSoleMemberDoesNotWait() {
    CompletableFuture<Void> end = new CompletableFuture<>();

    assertThat(verifiers.startWait(DIGEST, "site", List.of(), end)).isEmpty();
    assertThat(end).isCompleted();
  }

  private List<String> listValueVerifiers() {
    return range(0, 200).mapToObj(_ -> verifiers.selectValueVerifier(MEMBERS)).toList();
  }

  private String confirmHint(String replicaSet, long delayMillis) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    String name = verifiers.startWait(DIGEST, replicaSet, MEMBERS, end);
    simulation.runFor(delayMillis);
    verifiers.endWait(DIGEST);
    assertThat(end).isCompleted();
    return name;
  }
}
