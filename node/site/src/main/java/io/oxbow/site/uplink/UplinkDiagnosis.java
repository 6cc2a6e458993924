package io.oxbow.site.uplink;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says why a site is disconnected, in its status and its log. Owned by the main loop. */
final class UplinkDiagnosis {
  private static final Logger LOG = LoggerFactory.getLogger(UplinkDiagnosis.class);

  private static final long FIRST_WARNING_MILLIS = 10_000;
  private static final long MAX_WARNING_INTERVAL_MILLIS = 600_000;

  private final Supplier<List<String>> commitNodeNames;
  private final Supplier<@Nullable String> currentAttempt;
  private final Map<String, String> failuresByMember = new HashMap<>();
  private long disconnectedMillis;
  private long nextWarningMillis = FIRST_WARNING_MILLIS;

  /** {@code currentAttempt} describes a link that is making progress, or returns null. */
  UplinkDiagnosis(
      Supplier<List<String>> commitNodeNames, Supplier<@Nullable String> currentAttempt) {
    this.currentAttempt = currentAttempt;
    this.commitNodeNames = commitNodeNames;
  }

  void recordFailure(String member, String failure) {
    failuresByMember.put(member, failure);
  }

  /** Returns the current attempt, or else how the last link to each commit node ended. */
  String describeFailures() {
    String attempt = currentAttempt.get();
    if (attempt != null) {
      return attempt;
    }
    Map<String, List<String>> membersByFailure = new LinkedHashMap<>();
    for (String member : commitNodeNames.get()) {
      String failure = failuresByMember.getOrDefault(member, "no attempt has ended yet");
      membersByFailure.computeIfAbsent(failure, _ -> new ArrayList<>()).add(member);
    }
    return membersByFailure.entrySet().stream()
        .map(entry -> String.join(", ", entry.getValue()) + ": " + entry.getKey())
        .collect(Collectors.joining("; "));
  }

  void handleTick(long elapsedMillis, boolean isSiteConnected) {
    if (isSiteConnected) {
      if (disconnectedMillis >= FIRST_WARNING_MILLIS) {
        LOG.info("the site is connected again after {} s", disconnectedMillis / 1000);
      }
      failuresByMember.clear();
      disconnectedMillis = 0;
      nextWarningMillis = FIRST_WARNING_MILLIS;
      return;
    }
    disconnectedMillis += elapsedMillis;
    if (disconnectedMillis >= nextWarningMillis) {
      nextWarningMillis += Math.min(nextWarningMillis, MAX_WARNING_INTERVAL_MILLIS);
      LOG.warn(
          "the site has been disconnected from the commit group for {} s: {}",
          disconnectedMillis / 1000,
          describeFailures());
    }
  }
}
