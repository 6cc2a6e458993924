package io.oxbow.bench.load;

import io.oxbow.bench.http.HttpEndpoint;
import io.oxbow.bench.measure.LatencyKind;
import io.oxbow.bench.measure.WallClock;
import java.util.List;

/**
 * What the sessions of one {@link SiteClient} share.
 *
 * @param endpoints one for each of {@code nodes}
 */
record SiteContext(
    String name,
    ClientKind kind,
    List<Fleet.Node> nodes,
    List<HttpEndpoint> endpoints,
    LoadWorker worker) {
  void recordLatency(LatencyKind latencyKind, long scheduledMicros) {
    worker.latency().recordSample(name, latencyKind, scheduledMicros, WallClock.getMicros());
  }
}
