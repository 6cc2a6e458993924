package io.oxbow.bench.workload;

import static io.oxbow.bench.workload.SessionSet.createMap;

import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Pallet moves and claims.
 *
 * <p>Each pallet of the site belongs to one session, which therefore knows where it is without
 * waiting for a response. The most frequent one is the site's long dependency chain: each of its
 * moves starts where the previous one ended, and requires it. A shared pallet alternates between
 * two locations and every site guesses which, so about half of those moves are rejected.
 */
final class PalletWorkload {
  private static final int CHAIN_RANK = 0;
  private static final int MAX_EXPORTED_TARGET = 50;
  private static final int MAX_EXPORT_ATTEMPTS = 8;
  private static final String[] SHARED_LOCATIONS = {"yard", "cross-dock"};
  static final List<String> LOCATIONS =
      IntStream.range(0, 4_096)
          .mapToObj(
              index ->
                  String.format(
                      Locale.ROOT, "%c%02d-%d", 'A' + index / 256, index / 4 % 64, index % 4 + 1))
          .toList();

  private record Claim(int sessionIndex, Map<String, Object> arguments) {}

  private final RandomGenerator random;
  private final SessionSet sessions;
  private final Inventory own;

  /** By rank, 1 more than the index of a moved pallet's location, and otherwise 0. */
  private final char[] movedLocations;

  private final BitSet heldRanks = new BitSet();
  private final FollowUpPool<Claim> sharedClaims = new FollowUpPool<>(1);
  private final BitSet exportedRanks = new BitSet();
  private final FollowUpPool<Integer> exports;
  private long lastChainSequence;
  private int lastMovedRank;

  PalletWorkload(RandomGenerator random, SessionSet sessions, Inventory own) {
    this.random = random;
    this.sessions = sessions;
    this.own = own;
    this.exports = new FollowUpPool<>(Math.clamp(own.getPalletCount() / 8, 1, MAX_EXPORTED_TARGET));
    this.movedLocations = new char[own.getPalletCount()];
  }

  Stream<WorkloadWrite> createPallets(Inventory inventory) {
    boolean isOwn = inventory == own;
    return IntStream.range(0, inventory.getPalletCount())
        .mapToObj(
            rank -> {
              Map<String, Object> arguments = createArguments(inventory, rank);
              arguments.put("location", isOwn ? getLocation(rank) : SHARED_LOCATIONS[0]);
              return sessions.createWrite(
                  getOwner(rank), inventory.getCreationProcedure(rank), arguments, isOwn);
            });
  }

  WorkloadWrite nextCreation(Inventory inventory) {
    // Consecutive ids would compress far better than a real store's changed records do.
    String palletId = "N" + random.nextLong(100_000_000_000_000L, 1_000_000_000_000_000L);
    Map<String, Object> arguments =
        createMap("partition", inventory.getPartition(), "pallet_id", palletId);
    arguments.put("location", LOCATIONS.get(random.nextInt(LOCATIONS.size())));
    return sessions.createWrite(
        random.nextInt(sessions.getCount()), "create_pallet", arguments, false);
  }

  WorkloadWrite nextMove(Inventory inventory) {
    int rank = nextPresentRank(inventory);
    return inventory == own
        ? moveOwnPallet(rank, createArguments(own, rank))
        : nextGuessedMove(inventory, rank);
  }

  /** Returns a move between the shared locations, where no pallet of the site itself ever is. */
  WorkloadWrite nextGuessedMove(Inventory inventory, int rank) {
    Map<String, Object> arguments = createArguments(inventory, rank);
    int fromIndex = random.nextInt(2);
    arguments.put("from", SHARED_LOCATIONS[fromIndex]);
    arguments.put("to", SHARED_LOCATIONS[1 - fromIndex]);
    return sessions.createWrite(
        random.nextInt(sessions.getCount()), "move_pallet", arguments, false);
  }

  /** Returns the move of a free pallet of the site to {@code region}, or back from there. */
  WorkloadWrite nextSpanningMove(Inventory region) {
    Integer returningRank = exports.pollItem(random);
    if (returningRank != null) {
      return moveBetweenPartitions(returningRank, region, own);
    }
    for (int attempt = 0; attempt < MAX_EXPORT_ATTEMPTS; attempt++) {
      int rank = random.nextInt(own.getPalletCount());
      if (rank != CHAIN_RANK && !exportedRanks.get(rank) && !heldRanks.get(rank)) {
        exports.addItem(rank);
        return moveBetweenPartitions(rank, own, region);
      }
    }
    return nextMove(own);
  }

  private WorkloadWrite moveBetweenPartitions(int rank, Inventory source, Inventory target) {
    exportedRanks.flip(rank);
    Map<String, Object> arguments = createArguments(own, rank);
    arguments.put("partition", source.getPartition());
    arguments.put("to_partition", target.getPartition());
    return moveOwnPallet(rank, arguments);
  }

  private WorkloadWrite moveOwnPallet(int rank, Map<String, Object> arguments) {
    int owner = getOwner(rank);
    arguments.put("from", getLocation(rank));
    movedLocations[rank] = (char) (1 + random.nextInt(LOCATIONS.size()));
    arguments.put("to", getLocation(rank));
    if (heldRanks.get(rank)) {
      arguments.put("holder", sessions.getName(owner));
    }
    lastMovedRank = rank;
    if (rank != CHAIN_RANK) {
      return sessions.createWrite(owner, "move_pallet", arguments, true);
    }
    long sequence = sessions.getLastSequence(owner) + 1;
    long requiredSequence =
        sequence - lastChainSequence <= SessionSet.MAX_REQUIRES_DISTANCE ? lastChainSequence : 0;
    lastChainSequence = sequence;
    return sessions.createWrite(owner, "move_pallet", arguments, true, requiredSequence);
  }

  /** Returns a claim, or the release of an earlier one. */
  WorkloadWrite nextClaim(Inventory inventory) {
    int rank = nextPresentRank(inventory);
    Map<String, Object> arguments = createArguments(inventory, rank);
    if (inventory == own) {
      heldRanks.flip(rank);
      arguments.put("holder", sessions.getName(getOwner(rank)));
      String procedure = heldRanks.get(rank) ? "claim_pallet" : "release_pallet";
      return sessions.createWrite(getOwner(rank), procedure, arguments, true);
    }
    Claim claim = sharedClaims.pollItem(random);
    if (claim != null) {
      return sessions.createWrite(claim.sessionIndex(), "release_pallet", claim.arguments(), false);
    }
    int sessionIndex = random.nextInt(sessions.getCount());
    arguments.put("holder", sessions.getName(sessionIndex));
    int alternativeRank = random.nextInt(inventory.getPalletCount());
    arguments.put("alternatives", List.of(inventory.getPalletId(alternativeRank)));
    sharedClaims.addItem(new Claim(sessionIndex, arguments));
    return sessions.createWrite(sessionIndex, "claim_pallet", arguments, false);
  }

  /** Returns a read of a pallet; half of those in the site's partition follow its latest move. */
  WorkloadRead nextRead(Inventory inventory, RandomGenerator readRandom) {
    boolean isOwn = inventory == own;
    int rank =
        isOwn && readRandom.nextBoolean() ? lastMovedRank : inventory.nextPalletRank(readRandom);
    String key = "pallet/" + inventory.getPalletId(rank);
    return new WorkloadRead(getOwner(rank), inventory.getPartition(), key, false, isOwn);
  }

  private int nextPresentRank(Inventory inventory) {
    int rank;
    do {
      rank = inventory.nextPalletRank(random);
    } while (inventory == own && exportedRanks.get(rank));
    return rank;
  }

  private String getLocation(int rank) {
    return LOCATIONS.get(
        movedLocations[rank] == 0 ? own.getInitialLocationIndex(rank) : movedLocations[rank] - 1);
  }

  private int getOwner(int rank) {
    return rank % sessions.getCount();
  }

  private static Map<String, Object> createArguments(Inventory inventory, int rank) {
    return createMap(
        "partition", inventory.getPartition(), "pallet_id", inventory.getPalletId(rank));
  }
}
