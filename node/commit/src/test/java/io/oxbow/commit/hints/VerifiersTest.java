package io.oxbow.commit.hints;

import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.oxbow.runtime.Environment;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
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
    List<String> names = new ArrayList<>();
    verifiers.startWait(DIGEST, "site", MEMBERS, names::add, end);
    String silent = names.getFirst();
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
  void anOverdueVerifierIsReplacedBeforeTheTimeout() {
    CompletableFuture<Void> end = new CompletableFuture<>();
    List<String> names = new ArrayList<>();
    verifiers.startWait(DIGEST, "site", MEMBERS, names::add, end);
    simulation.runFor(Verifiers.TIMEOUT_MILLIS / 2);
    verifiers.endWait(DIGEST, names.getLast());

    assertThat(names).hasSize(2).doesNotHaveDuplicates();
    assertThat(end).isCompleted();
    assertThat(confirmHint("site", 10)).isEqualTo(names.getLast());
  }

  @Test
  void theTimeoutGrowsOnlyWhileMostConfirmationsAreLate() {
    range(0, 4).forEach(_ -> assertThat(isConfirmedInTime(1_000)).isFalse());
    range(0, 20).forEach(_ -> confirmHint("site", 10));
    assertThat(isConfirmedInTime(Verifiers.TIMEOUT_MILLIS)).isFalse();

    range(0, 7).forEach(_ -> assertThat(isConfirmedInTime(1_000)).isFalse());
    assertThat(isConfirmedInTime(1_000)).isTrue();
    assertThat(isConfirmedInTime(Verifiers.MAX_TIMEOUT_MILLIS + 50)).isFalse();
  }

  @Test
  void promptRepliesOfSecondVerifiersDoNotRaiseTheTimeout() {
    for (int count = 0; count < 60; count++) {
      List<String> names = new ArrayList<>();
      verifiers.startWait(DIGEST, "site", MEMBERS, names::add, new CompletableFuture<>());
      simulation.runUntil(() -> names.size() == 2, Verifiers.MAX_TIMEOUT_MILLIS);
      verifiers.endWait(DIGEST, names.getLast());
    }

    assertThat(isConfirmedInTime(Verifiers.TIMEOUT_MILLIS)).isFalse();
  }

  @Test
  void noBlockWaitsWhileMostHintsGetNoReply() {
    range(0, 8).forEach(_ -> isConfirmedInTime(Verifiers.MAX_TIMEOUT_MILLIS + 50));
    assertThat(isConfirmedInTime(0)).isFalse();

    range(0, 15).forEach(_ -> isConfirmedInTime(10));
    assertThat(isConfirmedInTime(10)).isTrue();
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
    List<String> names = new ArrayList<>();
    verifiers.startWait(DIGEST, "site", List.of(), names::add, end);

    assertThat(names).isEmpty();
    assertThat(end).isCompleted();
  }

  private boolean isConfirmedInTime(long delayMillis) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    List<String> names = new ArrayList<>();
    verifiers.startWait(DIGEST, "site", MEMBERS, names::add, end);
    simulation.runFor(delayMillis);
    boolean isInTime = !end.isDone();
    verifiers.endWait(DIGEST, names.getFirst());
    return isInTime;
  }

  private List<String> listValueVerifiers() {
    return range(0, 200).mapToObj(_ -> verifiers.selectValueVerifier(MEMBERS)).toList();
  }

  private String confirmHint(String replicaSet, long delayMillis) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    List<String> names = new ArrayList<>();
    verifiers.startWait(DIGEST, replicaSet, MEMBERS, names::add, end);
    simulation.runFor(delayMillis);
    verifiers.endWait(DIGEST, names.getFirst());
    assertThat(end).isCompleted();
    assertThat(names).hasSize(1);
    return names.getFirst();
  }
}
