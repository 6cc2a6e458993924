package io.oxbow.bench.workload;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The standard workload of one site: 45% pallet moves, 35% reservations with their releases and
 * picks, 10% receipts, 5% pallet claims and 5% dock bookings and cancellations, over keys that
 * follow Zipf 0.99.
 *
 * <p>The warehouse workload has the same mix, with large pallets, barcodes and UUIDs as ids, and
 * half of its accesses uniform. 1.5% of its writes span the site's partition and a shared one, and
 * 10% have a {@code requires}.
 *
 * <p>The writes depend only on the shape and the site index, never on responses or on the reads
 * drawn in between, so the generator serves open-loop clients. Not thread-safe.
 */
public final class SiteWorkload {
  public static final double READS_PER_WRITE = 0.5;

  private static final double GLOBAL_RATIO_OF_SHARED = 0.2;
  private static final double STALE_MOVE_RATIO = 0.02;

  // Of the shared writes of each kind. They give 0.5%, 0.75% and 0.25% of all writes, since the
  // pick of an order uses one partition.
  private static final double SPANNING_RATIO_OF_MOVES = 2.0 / 9;
  private static final double SPANNING_RATIO_OF_RESERVATIONS = 4.0 / 7;
  private static final double SPANNING_RATIO_OF_RECEIPTS = 0.5;

  private final WorkloadShape shape;
  private final int siteIndex;
  private final boolean isFirstStream;
  private final boolean hasSpanningWrites;
  private final double sharedRatio;
  private final SplittableRandom random;
  private final SplittableRandom readRandom;
  private final SessionSet sessions;
  private final Inventory own;
  private final Inventory region;
  private final Inventory global;
  private final PalletWorkload pallets;
  private final StockWorkload stock;
  private final DockWorkload docks;

  public SiteWorkload(WorkloadShape shape, int siteIndex) {
    this(shape, siteIndex, 0, false);
  }

  private SiteWorkload(WorkloadShape shape, int siteIndex, int streamIndex, boolean isRoaming) {
    long seed = shape.seed();
    int sharedCount = shape.sharedRecordCount();
    String streamSuffix = streamIndex == 0 ? "" : "x" + streamIndex;
    String idPrefix = String.format(Locale.ROOT, "%03d%s", siteIndex + 1, streamSuffix);
    long streamSeed =
        new SplittableRandom(seed).nextLong() + siteIndex + ((long) streamIndex << 32);
    this.shape = shape;
    this.siteIndex = siteIndex;
    this.hasSpanningWrites = shape.isWarehouse() && !isRoaming;
    this.isFirstStream = streamIndex == 0;
    this.sharedRatio = isRoaming ? 1 : shape.sharedRatio();
    this.random = new SplittableRandom(streamSeed).split();
    this.readRandom = random.split();
    this.sessions =
        new SessionSet(idPrefix, shape.sessionsPerSite(), shape.isWarehouse() ? random : null);
    this.own =
        Inventory.createForSite(shape, WorkloadShape.getSiteName(siteIndex), "P" + streamSuffix);
    this.global =
        new Inventory(shape, WorkloadShape.GLOBAL_PARTITION, "P", sharedCount, sharedCount);
    this.region =
        isRoaming
            ? global
            : new Inventory(
                shape, WorkloadShape.getRegionName(siteIndex), "P", sharedCount, sharedCount);
    this.pallets = new PalletWorkload(random, sessions, own);
    this.stock = new StockWorkload(random, sessions, own);
    this.docks = new DockWorkload(random, sessions, own);
  }

  /**
   * Returns a generator for scanners that move between sites. They use only the partition {@code
   * global} and need no initial writes.
   */
  public static SiteWorkload createRoaming(WorkloadShape shape) {
    return new SiteWorkload(shape, shape.siteCount(), 0, true);
  }

  /**
   * Returns one of several generators for the same site, each with sessions and pallets of its own.
   * A dependency chain limits the rate of one generator, so a capacity test needs many.
   */
  public static SiteWorkload createStream(WorkloadShape shape, int siteIndex, int streamIndex) {
    return new SiteWorkload(shape, siteIndex, streamIndex, false);
  }

  public WorkloadShape getShape() {
    return shape;
  }

  public int getSessionCount() {
    return sessions.getCount();
  }

  /** Returns a session's name, which is unique in the fleet. */
  public String getSessionName(int sessionIndex) {
    return sessions.getName(sessionIndex);
  }

  /**
   * Returns the writes that create the site's pallets and stock. The first site of a region also
   * fills the region's partition, and site 0 fills {@code global}. They are generated on demand.
   * Call once, and take all before {@link #nextWrite}.
   */
  public Iterator<WorkloadWrite> createInitialWrites() {
    return createWrites(new ArrayList<>(List.of(own)));
  }

  /** Like {@link #createInitialWrites}, for a store that has the site's {@link LoadedRecords}. */
  public Iterator<WorkloadWrite> createWritesAfterLoad() {
    return createWrites(new ArrayList<>());
  }

  private Iterator<WorkloadWrite> createWrites(List<Inventory> inventories) {
    if (isFirstStream && siteIndex % WorkloadShape.SITES_PER_REGION == 0) {
      inventories.add(region);
    }
    if (isFirstStream && siteIndex == 0) {
      inventories.add(global);
    }
    // The iterator of a flatMap would buffer each inner stream.
    Stream<WorkloadWrite> writes = Stream.empty();
    for (Inventory inventory : inventories) {
      writes =
          Stream.concat(
              writes,
              Stream.concat(pallets.createPallets(inventory), stock.createStock(inventory)));
    }
    return Stream.concat(writes, stock.createKits()).iterator();
  }

  public WorkloadWrite nextWrite() {
    Inventory inventory = nextInventory(random);
    int percentile = random.nextInt(100);
    if (percentile < 45) {
      return nextIsSpanning(inventory, SPANNING_RATIO_OF_MOVES)
          ? pallets.nextSpanningMove(region)
          : pallets.nextMove(inventory);
    } else if (percentile < 80) {
      return nextIsSpanning(inventory, SPANNING_RATIO_OF_RESERVATIONS)
          ? stock.nextSpanningOrder(inventory)
          : stock.nextReservation(inventory);
    } else if (percentile < 90) {
      return nextIsSpanning(inventory, SPANNING_RATIO_OF_RECEIPTS)
          ? stock.nextTransfer(inventory)
          : stock.nextReceipt(inventory);
    } else if (percentile < 95) {
      return pallets.nextClaim(inventory);
    }
    return docks.nextBooking(inventory);
  }

  /** Returns a write outside the standard mix, which adds one record to {@code global}. */
  public WorkloadWrite nextGlobalPalletCreation() {
    return pallets.nextCreation(global);
  }

  /**
   * Returns a write outside the standard mix: a move in the site's partition, which may be stale.
   */
  public WorkloadWrite nextOwnMove() {
    return random.nextDouble() < STALE_MOVE_RATIO
        ? pallets.nextGuessedMove(own, own.nextPalletRank(random))
        : pallets.nextMove(own);
  }

  /** Returns a read of a pallet or of stock. Issue {@link #READS_PER_WRITE} for each write. */
  public WorkloadRead nextRead() {
    Inventory inventory = nextInventory(readRandom);
    return readRandom.nextBoolean()
        ? pallets.nextRead(inventory, readRandom)
        : stock.nextRead(inventory, readRandom);
  }

  private boolean nextIsSpanning(Inventory inventory, double ratio) {
    return hasSpanningWrites && inventory != own && random.nextDouble() < ratio;
  }

  private Inventory nextInventory(SplittableRandom source) {
    if (source.nextDouble() >= sharedRatio) {
      return own;
    }
    return source.nextDouble() < GLOBAL_RATIO_OF_SHARED ? global : region;
  }
}
