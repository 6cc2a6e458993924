package io.oxbow.commit.hints;

import com.google.protobuf.ByteString;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.EventLoop;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Selects the members that verify this member's hints and supplied values, and awaits the hints'
 * confirmations. A replica set keeps its verifier while that is not much slower than the others, so
 * that the set's records are in the block caches of two members, and not of all. See
 * journal/storm-0.8.md. Owned by one loop.
 */
final class Verifiers {
  /**
   * A block is ordered without its confirmation after this long, at {@link #INITIAL_DELAY_MILLIS}.
   */
  static final long TIMEOUT_MILLIS = 400;

  /**
   * The timeout grows with the median delay of recent confirmations, up to this. Busy verifiers
   * would get even less processor time if every member executed the block.
   */
  static final long MAX_TIMEOUT_MILLIS = 3_000;

  private static final long INITIAL_DELAY_MILLIS = 30;
  private static final int TIMEOUT_DELAY_FACTOR = 8;
  private static final int MEDIAN_SAMPLE_COUNT = 15;

  /**
   * The delay of a hint that no verifier answered. It lowers the median, since waiting was useless.
   */
  private static final long NO_REPLY = -1;

  /** A second verifier is asked after this share of the timeout. */
  private static final double HEDGE_SHARE = 0.35;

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

    void recordOverdueReply() {
      setDelayMillis((double) Math.max(TIMEOUT_MILLIS, computeTimeoutMillis()));
    }

    void setDelayMillis(double delayMillis) {
      this.delayMillis = delayMillis;
      sampleMillis = clock.getMonotonicMillis();
    }
  }

  /** One hint's requests, until {@link #MAX_TIMEOUT_MILLIS} after the first. */
  private static final class Wait {
    final Map<String, Long> requestMillisByName = new HashMap<>();
    final CompletableFuture<Void> end;
    boolean hasReply;

    Wait(CompletableFuture<Void> end) {
      this.end = end;
    }
  }

  private final Clock clock;
  private final EventLoop loop;
  private final Map<String, Verifier> verifiersByName = new HashMap<>();
  private final Map<String, String> verifierNamesBySet = new HashMap<>();
  private final Map<ByteString, Wait> waitsByDigest = new HashMap<>();
  private final Map<String, Double> setCreditsByName = new HashMap<>();
  private final Map<String, Double> valueCreditsByName = new HashMap<>();

  private final long[] recentDelaysMillis = new long[MEDIAN_SAMPLE_COUNT];
  private int nextSampleIndex;

  Verifiers(Clock clock, EventLoop loop) {
    this.clock = clock;
    this.loop = loop;
    Arrays.fill(recentDelaysMillis, INITIAL_DELAY_MILLIS);
  }

  /**
   * Passes the verifier of a hint among {@code memberNames} to {@code requestConfirmation}, if
   * there is one, and later another if the first is overdue. {@code end} completes with the hint's
   * confirmation, or after the timeout.
   */
  void startWait(
      ByteString blockDigest,
      String replicaSet,
      List<String> memberNames,
      Consumer<String> requestConfirmation,
      CompletableFuture<Void> end) {
    if (memberNames.isEmpty()) {
      end.complete(null);
      return;
    }
    String name = selectSetVerifier(replicaSet, memberNames);
    Wait wait = new Wait(end);
    waitsByDigest.put(blockDigest, wait);
    Consumer<String> sendRequest =
        verifierName -> {
          wait.requestMillisByName.put(verifierName, clock.getMonotonicMillis());
          requestConfirmation.accept(verifierName);
        };
    sendRequest.accept(name);
    loop.schedule(
        MAX_TIMEOUT_MILLIS,
        () -> {
          waitsByDigest.remove(blockDigest, wait);
          if (!wait.hasReply) {
            addDelaySample(NO_REPLY);
          }
        });
    long timeoutMillis = computeTimeoutMillis();
    if (timeoutMillis == 0) {
      end.complete(null);
      return;
    }
    // One more verification costs less than the block's execution at every member.
    loop.schedule(
        (long) (HEDGE_SHARE * timeoutMillis),
        () -> {
          if (!wait.hasReply && memberNames.size() > 1) {
            getVerifier(name).recordOverdueReply();
            sendRequest.accept(
                selectSetVerifier(
                    replicaSet,
                    memberNames.stream().filter(other -> !other.equals(name)).toList()));
          }
        });
    loop.schedule(
        timeoutMillis,
        () -> {
          if (end.complete(null)) {
            wait.requestMillisByName.keySet().forEach(this::recordLag);
          }
        });
  }

  private void addDelaySample(long delayMillis) {
    recentDelaysMillis[nextSampleIndex] = delayMillis;
    nextSampleIndex = (nextSampleIndex + 1) % MEDIAN_SAMPLE_COUNT;
  }

  /** Returns 0 while most hints get no reply, so that the timeout does not pace the uploads. */
  private long computeTimeoutMillis() {
    long[] sorted = recentDelaysMillis.clone();
    Arrays.sort(sorted);
    long medianMillis = sorted[sorted.length / 2];
    long timeoutMillis =
        TIMEOUT_MILLIS + TIMEOUT_DELAY_FACTOR * (medianMillis - INITIAL_DELAY_MILLIS);
    return medianMillis == NO_REPLY ? 0 : Math.min(MAX_TIMEOUT_MILLIS, timeoutMillis);
  }

  private String selectSetVerifier(String replicaSet, List<String> memberNames) {
    List<String> names = listFastMembers(memberNames);
    String name = verifierNamesBySet.getOrDefault(replicaSet, "");
    if (!names.contains(name)) {
      name = selectMember(names, setCreditsByName);
      verifierNamesBySet.put(replicaSet, name);
    }
    return name;
  }

  /** Ends the wait for the confirmation of a block's hint, if this member has asked for it. */
  void endWait(ByteString blockDigest, String verifierName) {
    Wait wait = waitsByDigest.get(blockDigest);
    Long requestMillis = wait == null ? null : wait.requestMillisByName.remove(verifierName);
    if (wait == null || requestMillis == null) {
      return;
    }
    // A delay that included the wait for the first verifier would raise the timeout without end.
    long delayMillis = clock.getMonotonicMillis() - requestMillis;
    Verifier verifier = getVerifier(verifierName);
    double averageMillis = verifier.getDelayMillis();
    verifier.setDelayMillis(averageMillis + (delayMillis - averageMillis) / DELAY_SAMPLE_COUNT);
    if (!wait.hasReply) {
      wait.hasReply = true;
      addDelaySample(delayMillis);
      wait.end.complete(null);
    }
  }

  /** Returns the verifier of a batch of values, or an empty name if there is none. */
  String selectValueVerifier(List<String> memberNames) {
    List<String> names = listFastMembers(memberNames);
    return names.isEmpty() ? "" : selectMember(names, valueCreditsByName);
  }

  /** Records that the records of {@code memberName} are too old to confirm much. */
  void recordLag(String memberName) {
    getVerifier(memberName).recordOverdueReply();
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
