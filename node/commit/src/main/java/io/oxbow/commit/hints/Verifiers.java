package io.oxbow.commit.hints;

import com.google.protobuf.ByteString;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.EventLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Selects the members that verify this member's hints and supplied values, and awaits the hints'
 * confirmations. A replica set keeps its verifier while that is not much slower than the others, so
 * that the set's records are in the block caches of two members, and not of all. See
 * journal/storm-0.8.md. Owned by one loop.
 */
final class Verifiers {
  /** A block is ordered without its confirmation after this long. */
  static final long TIMEOUT_MILLIS = 400;

  /** Faster verifiers are alike. */
  private static final double MIN_DELAY_MILLIS = 15;

  /** A verifier gets no work while its delay exceeds the least by this much. */
  private static final double MAX_EXCESS_DELAY_MILLIS = 100;

  /** A verifier's delay is an average over about this many confirmations. */
  private static final double DELAY_SAMPLE_COUNT = 8;

  /** The time constant with which a delay is forgotten, so that a slow verifier is tried again. */
  private static final double DELAY_DECAY_MILLIS = 3_000;

  private final class Verifier {
    private double delayMillis;
    private long sampleMillis;

    double getDelayMillis() {
      double ageMillis = Math.max(0, clock.getMonotonicMillis() - sampleMillis);
      return Math.max(
          MIN_DELAY_MILLIS, delayMillis * StrictMath.exp(-ageMillis / DELAY_DECAY_MILLIS));
    }

    double getWeight() {
      return 1 / (getDelayMillis() * getDelayMillis());
    }

    void setDelayMillis(double delayMillis) {
      this.delayMillis = delayMillis;
      sampleMillis = clock.getMonotonicMillis();
    }
  }

  private record Wait(Verifier verifier, long startMillis, CompletableFuture<Void> end) {}

  private final Clock clock;
  private final EventLoop loop;
  private final Map<String, Verifier> verifiersByName = new HashMap<>();
  private final Map<String, String> verifierNamesBySet = new HashMap<>();
  private final Map<ByteString, Wait> waitsByDigest = new HashMap<>();
  private final Map<String, Double> setCreditsByName = new HashMap<>();
  private final Map<String, Double> valueCreditsByName = new HashMap<>();

  Verifiers(Clock clock, EventLoop loop) {
    this.clock = clock;
    this.loop = loop;
  }

  /**
   * Returns the verifier of a hint among {@code memberNames}, or an empty name if there is none.
   * {@code end} completes with the hint's confirmation, or after the timeout.
   */
  String startWait(
      ByteString blockDigest,
      String replicaSet,
      List<String> memberNames,
      CompletableFuture<Void> end) {
    List<String> names = listFastMembers(memberNames);
    if (names.isEmpty()) {
      end.complete(null);
      return "";
    }
    String name = verifierNamesBySet.getOrDefault(replicaSet, "");
    if (!names.contains(name)) {
      name = selectMember(names, setCreditsByName);
      verifierNamesBySet.put(replicaSet, name);
    }
    Wait wait = new Wait(getVerifier(name), clock.getMonotonicMillis(), end);
    waitsByDigest.put(blockDigest, wait);
    loop.schedule(
        TIMEOUT_MILLIS,
        () -> {
          if (waitsByDigest.remove(blockDigest, wait)) {
            wait.verifier().setDelayMillis(TIMEOUT_MILLIS);
          }
          end.complete(null);
        });
    return name;
  }

  /** Ends the wait for the confirmation of a block's hint, if this member has one. */
  void endWait(ByteString blockDigest) {
    Wait wait = waitsByDigest.remove(blockDigest);
    if (wait != null) {
      double averageMillis = wait.verifier().getDelayMillis();
      long delayMillis = clock.getMonotonicMillis() - wait.startMillis();
      wait.verifier()
          .setDelayMillis(averageMillis + (delayMillis - averageMillis) / DELAY_SAMPLE_COUNT);
      wait.end().complete(null);
    }
  }

  /** Returns the verifier of a batch of values, or an empty name if there is none. */
  String selectValueVerifier(List<String> memberNames) {
    List<String> names = listFastMembers(memberNames);
    return names.isEmpty() ? "" : selectMember(names, valueCreditsByName);
  }

  /** Records that the records of {@code memberName} are too old to confirm much. */
  void recordLag(String memberName) {
    getVerifier(memberName).setDelayMillis(TIMEOUT_MILLIS);
  }

  /**
   * A smooth weighted round robin. Verification gets only a member's spare processor time, so a
   * delay shows how busy the member is, and the weight is its inverse square.
   */
  private String selectMember(List<String> names, Map<String, Double> creditsByName) {
    double totalWeight = names.stream().mapToDouble(name -> getVerifier(name).getWeight()).sum();
    names.forEach(
        name ->
            creditsByName.merge(name, getVerifier(name).getWeight() / totalWeight, Double::sum));
    String selectedName =
        Collections.max(names, Comparator.comparing(name -> creditsByName.getOrDefault(name, 0.0)));
    creditsByName.merge(selectedName, -1.0, Double::sum);
    return selectedName;
  }

  private List<String> listFastMembers(List<String> memberNames) {
    double minDelayMillis =
        memberNames.stream()
            .mapToDouble(name -> getVerifier(name).getDelayMillis())
            .min()
            .orElse(0);
    return memberNames.stream()
        .filter(
            name -> getVerifier(name).getDelayMillis() <= minDelayMillis + MAX_EXCESS_DELAY_MILLIS)
        .toList();
  }

  private Verifier getVerifier(String name) {
    return verifiersByName.computeIfAbsent(name, _ -> new Verifier());
  }
}
