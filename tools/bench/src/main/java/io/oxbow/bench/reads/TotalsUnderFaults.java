package io.oxbow.bench.reads;

import io.oxbow.api.ErrorCode;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.torture.GroupRestores;
import io.oxbow.bench.totals.ConstantStock;
import io.oxbow.bench.totals.StockCopy;
import io.oxbow.client.FleetReader;
import io.oxbow.client.OxbowException;
import io.oxbow.client.RefusedException;
import io.oxbow.cluster.ClusterNames;
import io.oxbow.cluster.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Checks totals while members and the mirror are killed, and the commit group is restored. */
record TotalsUnderFaults(
    LocalCluster cluster,
    ReadsPlan plan,
    ConstantStock stock,
    @Nullable MirrorProcess mirror,
    SplittableRandom random) {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final long CHECK_INTERVAL_MICROS = 40_000;

  /** Ends once it has restored the group, and has checked the plan's totals in each source. */
  void runChecks() {
    long startCount = stock.getCount("api_totals");
    long deadlineMicros =
        WallClock.getMicros() + WallClock.toMicros(TIMEOUT.toSeconds() + plan.totalCount() / 10.0);
    try (var _ = new BackgroundLoop(2, 2 * CHECK_INTERVAL_MICROS, this::createApiCheck);
        var _ = new BackgroundLoop(1, CHECK_INTERVAL_MICROS, this::createFeedCheck);
        var _ =
            new BackgroundLoop(
                mirror == null ? 0 : 1, CHECK_INTERVAL_MICROS, this::createMirrorCheck)) {
      for (int round = 0;
          round < 4
              || stock.getCount("api_totals") - startCount < plan.totalCount()
              || (mirror != null && stock.getCount("mirror_totals") < plan.totalCount());
          round++) {
        if (WallClock.getMicros() > deadlineMicros) {
          throw new LoadException("the reads made too little progress under faults");
        }
        if (round == 2 && cluster.hasWitnesses()) {
          new GroupRestores(cluster, cluster.getSiteNames(), random).restoreGroup();
          stock.incrementCount("restores");
        }
        injectKills();
      }
    }
  }

  private void injectKills() {
    // The clients prefer the first members, so those have the pinned views.
    String member = cluster.getNodes(ClusterNames.HEADQUARTERS).get(random.nextInt(4) / 3).name();
    cluster.kill(member);
    stock.incrementCount("member_kills");
    WallClock.sleepSeconds(random.nextDouble(1, 3));
    if (mirror != null) {
      mirror.killMirror();
      mirror.startMirror();
      stock.incrementCount("mirror_kills");
    }
    cluster.restart(member);
    cluster.waitUntilReady(member, TIMEOUT);
    WallClock.sleepSeconds(random.nextDouble(4, 8));
  }

  private Runnable createApiCheck() {
    FleetReader reader = cluster.createAdminClient().getFleetReader();
    return () -> {
      try {
        var _ = stock.readCopy(reader, 1000);
      } catch (OxbowException e) {
        stock.incrementCount(isExpired(e) ? "lost_views" : "failed_reads");
      }
    };
  }

  private Runnable createFeedCheck() {
    FleetReader reader = cluster.createAdminClient().getFleetReader();
    AtomicReference<@Nullable StockCopy> copy = new AtomicReference<>();
    return () -> {
      try {
        StockCopy current = copy.get();
        if (current == null) {
          copy.set(stock.readCopy(reader, 10_000));
        } else {
          current.followChanges(reader, Duration.ofSeconds(1));
        }
      } catch (OxbowException e) {
        if (isExpired(e)) {
          stock.incrementCount("expired_cursors");
          copy.set(null);
        }
      }
    };
  }

  /** A total counts only if the mirror has moved since the last one. */
  private Runnable createMirrorCheck() {
    String sql =
        """
        SELECT (SELECT csn FROM oxbow_mirror), sum((value->>'available')::bigint) FROM oxbow_records
        WHERE partition = ANY ('{%s}') AND key LIKE '%s%%'
        """
            .formatted(String.join(",", plan.listPartitions()), stock.getKeyPrefix());
    AtomicLong lastCsn = new AtomicLong();
    return () -> {
      List<Long> row = Objects.requireNonNull(mirror).queryLongs(sql);
      long csn = row.getFirst();
      stock.checkTotal(
          lastCsn.getAndSet(csn) == csn ? "repeated_mirror_totals" : "mirror_totals",
          csn,
          row.getLast());
    };
  }

  private static boolean isExpired(OxbowException failure) {
    return failure instanceof RefusedException refusal && refusal.hasCode(ErrorCode.EXPIRED);
  }
}
