package io.oxbow.bench.load;

import io.oxbow.bench.measure.WallClock;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Records once a second how many tentative writes the first nodes of some sites hold together. */
public final class BacklogSampler implements AutoCloseable {
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private volatile boolean isClosed;

  public BacklogSampler(LoadDriver driver, List<SiteClient> clients) {
    List<Fleet.Node> nodes = clients.stream().map(client -> client.getNodes().getFirst()).toList();
    executor.execute(
        () -> {
          while (!isClosed) {
            long second = WallClock.getMicros() / WallClock.MICROS_PER_SECOND;
            long backlog =
                driver.getObserver().fetchStatuses(nodes).stream()
                    .mapToLong(FleetObserver.Status::tentativeCount)
                    .sum();
            driver.updateMeasurements(
                measurements -> measurements.backlogTimeline().put(second, backlog));
            WallClock.sleepUntil((second + 1) * WallClock.MICROS_PER_SECOND);
          }
        });
  }

  @Override
  public void close() {
    isClosed = true;
    executor.close();
  }
}
