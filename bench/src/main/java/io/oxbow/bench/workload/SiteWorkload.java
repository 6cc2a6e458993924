package io.oxbow.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * The standard workload of one site: 45% pallet moves, 35% reservations with their releases and
 * picks, 10% receipts, 5% pallet claims and 5% dock bookings and cancellations, over keys that
 * follow Zipf 0.99.
 *
 * <p>The writes depend only on the shape and the site index, never on responses or on the reads
 * drawn in between, so the generator serves open-loop clients. Not thread-safe.
 */
public final class SiteWorkload {
  public static final double READS_PER_WRITE = 0.5;

  private static final double GLOBAL_RATIO_OF_SHARED = 0.2;

  private final int siteIndex;
  private final boolean isFirstStream;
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
    this.siteIndex = siteIndex;
    this.isFirstStream = streamIndex == 0;
    this.sharedRatio = isRoaming ? 1 : shape.sharedRatio();
    this.random = new SplittableRandom(streamSeed).split();
    this.readRandom = random.split();
    this.sessions = new SessionSet(idPrefix, shape.sessionsPerSite());
    this.own =
        new Inventory(
            seed,
            WorkloadShape.getSiteName(siteIndex),
            "P" + streamSuffix,
            shape.palletsPerSite(),
            shape.skusPerSite());
    this.global =
        new Inventory(seed, WorkloadShape.GLOBAL_PARTITION, "P", sharedCount, sharedCount);
    this.region =
        isRoaming
            ? global
            : new Inventory(
                seed, WorkloadShape.getRegionName(siteIndex), "P", sharedCount, sharedCount);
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

  public int getSessionCount() {
    return sessions.getCount();
  }

  /** Returns a session's name, which is unique in the fleet. */
  public String getSessionName(int sessionIndex) {
    return sessions.getName(sessionIndex);
  }

  /**
   * Returns the writes that create the site's pallets and stock. The first site of a region also
   * fills the region's partition, and site 0 fills {@code global}. Call once, before {@link
   * #nextWrite}.
   */
  public List<WorkloadWrite> createInitialWrites() {
    List<Inventory> inventories = new ArrayList<>(List.of(own));
    if (isFirstStream && siteIndex % WorkloadShape.SITES_PER_REGION == 0) {
      inventories.add(region);
    }
    if (isFirstStream && siteIndex == 0) {
      inventories.add(global);
    }
    List<WorkloadWrite> writes = new ArrayList<>();
    for (Inventory inventory : inventories) {
      pallets.createPallets(inventory, writes::add);
      stock.createStock(inventory, writes::add);
    }
    stock.createKits(writes::add);
    return writes;
  }

  public WorkloadWrite nextWrite() {
    Inventory inventory = nextInventory(random);
    int percentile = random.nextInt(100);
    if (percentile < 45) {
      return pallets.nextMove(inventory);
    } else if (percentile < 80) {
      return stock.nextReservation(inventory);
    } else if (percentile < 90) {
      return stock.nextReceipt(inventory);
    } else if (percentile < 95) {
      return pallets.nextClaim(inventory);
    }
    return docks.nextBooking(inventory);
  }

  /** Returns a write outside the standard mix, which adds one record to {@code global}. */
  public WorkloadWrite nextGlobalPalletCreation() {
    return pallets.nextCreation(global);
  }

  /** Returns a read of a pallet or of stock. Issue {@link #READS_PER_WRITE} for each write. */
  public WorkloadRead nextRead() {
    Inventory inventory = nextInventory(readRandom);
    return readRandom.nextBoolean()
        ? pallets.nextRead(inventory, readRandom)
        : stock.nextRead(inventory, readRandom);
  }

  private Inventory nextInventory(SplittableRandom source) {
    if (source.nextDouble() >= sharedRatio) {
      return own;
    }
    return source.nextDouble() < GLOBAL_RATIO_OF_SHARED ? global : region;
  }
}
