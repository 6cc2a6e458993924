package io.oxbow.simulator;

import io.oxbow.runtime.EventLoop;
import io.oxbow.service.NodeService;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks that a site node never goes back behind a CSN that it has published, unless it loses its
 * disk. Clients rarely see such a loss, because a node catches up from its peers before it serves.
 */
final class CsnMonitor {
  private static final long POLL_INTERVAL_MILLIS = 250;

  private final Map<String, Long> publishedCsns = new HashMap<>();
  private final Set<String> nodesWithDiskLoss = new HashSet<>();

  void recordDiskLoss(String name) {
    nodesWithDiskLoss.add(name);
  }

  /** Checks the node now, and then regularly on {@code loop} until its process ends. */
  void watchNode(String name, NodeService service, EventLoop loop) {
    if (nodesWithDiskLoss.contains(name)) {
      return;
    }
    long csn = service.getStatus().csn();
    Long publishedCsn = publishedCsns.put(name, csn);
    if (publishedCsn != null && csn < publishedCsn) {
      throw new IllegalStateException(
          "%s is at CSN %d, but had published CSN %d".formatted(name, csn, publishedCsn));
    }
    loop.schedule(POLL_INTERVAL_MILLIS, () -> watchNode(name, service, loop));
  }
}
