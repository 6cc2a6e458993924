package io.oxbow.bench.workload;

import static io.oxbow.bench.workload.SessionSet.createMap;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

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
  private static final int MAX_REQUIRES_DISTANCE = 1_024;
  private static final String[] SHARED_LOCATIONS = {"yard", "cross-dock"};
  private static final String[] LOCATIONS =
      IntStream.range(0, 4_096)
          .mapToObj(
              index ->
                  String.format(
                      Locale.ROOT, "%c%02d-%d", 'A' + index / 256, index / 4 % 64, index % 4 + 1))
          .toArray(String[]::new);

  private record Claim(int sessionIndex, Map<String, Object> arguments) {}

  private final RandomGenerator random;
  private final SessionSet sessions;
  private final Inventory own;
  private final String[] locations;
  private final boolean[] isHeld;
  private final FollowUpPool<Claim> sharedClaims = new FollowUpPool<>(1);
  private long lastChainSequence;
  private int lastMovedRank;

  PalletWorkload(RandomGenerator random, SessionSet sessions, Inventory own) {
    this.random = random;
    this.sessions = sessions;
    this.own = own;
    this.locations = new String[own.getPalletCount()];
    this.isHeld = new boolean[own.getPalletCount()];
    for (int rank = 0; rank < locations.length; rank++) {
      locations[rank] = LOCATIONS[random.nextInt(LOCATIONS.length)];
    }
  }

  void createPallets(Inventory inventory, Consumer<WorkloadWrite> output) {
    boolean isOwn = inventory == own;
    for (int rank = 0; rank < inventory.getPalletCount(); rank++) {
      Map<String, Object> arguments = createArguments(inventory, rank);
      arguments.put("location", isOwn ? locations[rank] : SHARED_LOCATIONS[0]);
      output.accept(sessions.createWrite(getOwner(rank), "create_pallet", arguments, isOwn));
    }
  }

  WorkloadWrite nextCreation(Inventory inventory) {
    // Consecutive ids would compress far better than a real store's changed records do.
    String palletId = "N" + random.nextLong(100_000_000_000_000L, 1_000_000_000_000_000L);
    Map<String, Object> arguments =
        createMap("partition", inventory.getPartition(), "pallet_id", palletId);
    arguments.put("location", LOCATIONS[random.nextInt(LOCATIONS.length)]);
    return sessions.createWrite(
        random.nextInt(sessions.getCount()), "create_pallet", arguments, false);
  }

  WorkloadWrite nextMove(Inventory inventory) {
    int rank = inventory.nextPalletRank(random);
    Map<String, Object> arguments = createArguments(inventory, rank);
    if (inventory != own) {
      int fromIndex = random.nextInt(2);
      arguments.put("from", SHARED_LOCATIONS[fromIndex]);
      arguments.put("to", SHARED_LOCATIONS[1 - fromIndex]);
      return sessions.createWrite(
          random.nextInt(sessions.getCount()), "move_pallet", arguments, false);
    }
    int owner = getOwner(rank);
    arguments.put("from", locations[rank]);
    locations[rank] = LOCATIONS[random.nextInt(LOCATIONS.length)];
    arguments.put("to", locations[rank]);
    if (isHeld[rank]) {
      arguments.put("holder", sessions.getName(owner));
    }
    lastMovedRank = rank;
    long requiredSequence = 0;
    if (rank == CHAIN_RANK) {
      long sequence = sessions.getLastSequence(owner) + 1;
      if (sequence - lastChainSequence <= MAX_REQUIRES_DISTANCE) {
        requiredSequence = lastChainSequence;
      }
      lastChainSequence = sequence;
    }
    return sessions.createWrite(owner, "move_pallet", arguments, true, requiredSequence);
  }

  /** Returns a claim, or the release of an earlier one. */
  WorkloadWrite nextClaim(Inventory inventory) {
    int rank = inventory.nextPalletRank(random);
    Map<String, Object> arguments = createArguments(inventory, rank);
    if (inventory == own) {
      isHeld[rank] = !isHeld[rank];
      arguments.put("holder", sessions.getName(getOwner(rank)));
      String procedure = isHeld[rank] ? "claim_pallet" : "release_pallet";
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

  private int getOwner(int rank) {
    return rank % sessions.getCount();
  }

  private static Map<String, Object> createArguments(Inventory inventory, int rank) {
    return createMap(
        "partition", inventory.getPartition(), "pallet_id", inventory.getPalletId(rank));
  }
}
