package io.oxbow.bench.load;

import io.oxbow.bench.http.JsonObject;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.workload.WorkloadWrite;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Submits some writes a second time at a random node, as a client does that missed a response. An
 * immediate repetition races the original into two logs; a late one must get the original's
 * verdict. Owned by the site's loop.
 */
final class WriteRepeater {
  private static final double REPEATED_RATIO = 0.03;
  private static final long MAX_DELAY_MICROS = 30_000_000;
  private static final long TIMEOUT_MILLIS = 1_000;

  private WriteRepeater() {}

  static void sampleWrite(SiteContext site, ScannerSession session, WorkloadWrite write) {
    SplittableRandom random = site.worker().random();
    if (random.nextDouble() < REPEATED_RATIO) {
      long delayMicros = random.nextBoolean() ? 0 : random.nextLong(MAX_DELAY_MICROS);
      site.worker().scheduleTask(delayMicros, () -> repeatWrite(site, session, write));
    }
  }

  private static void repeatWrite(SiteContext site, ScannerSession session, WorkloadWrite write) {
    int nodeIndex = site.worker().random().nextInt(site.nodes().size());
    site.endpoints()
        .get(nodeIndex)
        .sendRequest(
            ApiMessages.getWritePath(1),
            ApiMessages.encodeWrites(List.of(write), _ -> 0),
            session.route.getTokens(),
            TIMEOUT_MILLIS,
            reply -> {
              JsonObject result = ApiMessages.decodeResults(reply, 1).getFirst();
              if (result.hasField("error")) {
                WriteSender.recordRefusal(site, nodeIndex, write, result.getObject("error"));
                return;
              }
              site.worker().incrementCount(LoadCounter.REPEATED_WRITES);
              if (ApiMessages.isVerdict(result)) {
                site.worker().history().accept(ApiMessages.toVerdict(result, true));
              }
            });
  }
}
