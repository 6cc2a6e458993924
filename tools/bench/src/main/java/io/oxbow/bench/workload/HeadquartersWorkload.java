package io.oxbow.bench.workload;

import java.util.List;
import java.util.SplittableRandom;

/** Headquarters' part of the warehouse workload: receipts at each site in turn. Not thread-safe. */
public final class HeadquartersWorkload {
  private static final int WRITES_PER_SECOND_PER_SITE = 2;

  private final List<String> sites;
  private final SplittableRandom random;
  private final SessionSet sessions;
  private final Inventory products;

  public HeadquartersWorkload(WorkloadShape shape, List<String> sites) {
    this.sites = List.copyOf(sites);
    random = new SplittableRandom(shape.seed() - sites.getFirst().hashCode()).split();
    sessions = new SessionSet("hq-" + sites.getFirst(), 1, null);
    products = Inventory.createForSite(shape, sites.getFirst(), "P");
  }

  public int getWritesPerSecond() {
    return WRITES_PER_SECOND_PER_SITE * sites.size();
  }

  public String getSessionName() {
    return sessions.getName(0);
  }

  public WorkloadWrite nextWrite() {
    String site = sites.get((int) (sessions.getLastSequence(0) % sites.size()));
    return sessions.createWrite(
        0,
        "receive_stock",
        SessionSet.createMap(
            "partition", site, "sku", products.nextSku(random), "quantity", random.nextLong(1, 10)),
        false);
  }
}
