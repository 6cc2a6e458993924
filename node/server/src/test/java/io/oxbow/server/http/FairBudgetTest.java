package io.oxbow.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class FairBudgetTest {
  private static final int CAPACITY = 120;
  private static final int STALL_NANOS = 10;

  private long nowNanos;
  private final FairBudget budget = new FairBudget(CAPACITY, STALL_NANOS, () -> nowNanos);

  @Test
  void ownersThatAskForEverythingEndWithEqualShares() {
    int[] heldCounts = new int[12];
    for (int request = 0; request < CAPACITY * heldCounts.length; request++) {
      int owner = request / CAPACITY;
      if (budget.createLease("owner-" + owner, () -> heldCounts[owner]--).tryGrow(1)) {
        heldCounts[owner]++;
      }
    }

    assertThat(heldCounts).containsOnly(9, 10);
  }

  @Test
  void onlyAStalledLeaseGivesWayToAnEqualOwner() {
    List<String> revokedOwners = new ArrayList<>();
    List<FairBudget.Lease> leases = new ArrayList<>();
    for (String owner : List.of("active", "irrevocable", "stalled")) {
      leases.add(budget.createLease(owner, () -> revokedOwners.add(owner)));
      assertThat(leases.getLast().tryGrow(40)).isTrue();
    }
    assertThat(budget.createLease("new", null).tryGrow(40)).isFalse();

    nowNanos += STALL_NANOS;
    leases.get(0).recordProgress();
    leases.get(1).disableRevocation();

    assertThat(budget.createLease("new", null).tryGrow(40)).isTrue();
    assertThat(budget.createLease("newer", null).tryGrow(40)).isFalse();
    assertThat(revokedOwners).containsExactly("stalled");
  }

  @Test
  void usedAmountIsTheSumOfTheLeasesAndWithinTheCapacity() {
    Random random = new Random(1);
    FairBudget.Lease[] leases = new FairBudget.Lease[20];
    long[] amounts = new long[leases.length];
    for (nowNanos = 0; nowNanos < 20_000; nowNanos++) {
      int index = random.nextInt(leases.length);
      if (amounts[index] == 0) {
        leases[index] = budget.createLease("owner-" + random.nextInt(4), () -> amounts[index] = 0);
      }
      long newAmount = amounts[index] + random.nextInt(1, 20);
      switch (random.nextInt(8)) {
        case 0 -> {
          leases[index].release();
          amounts[index] = 0;
        }
        case 1 -> leases[index].disableRevocation();
        default -> amounts[index] = leases[index].tryGrow(newAmount) ? newAmount : amounts[index];
      }
      assertThat(budget.getUsedAmount())
          .isEqualTo(Arrays.stream(amounts).sum())
          .isLessThanOrEqualTo(CAPACITY);
    }
  }
}
