package io.oxbow.server.http;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An amount of a resource that owners, normally principals, share. Owned by the main loop.
 *
 * <p>Two rules keep one owner from excluding the others. An owner gets a further lease only while
 * it holds less than a multiple of what is free (the dynamic threshold of Choudhury and Hahne). And
 * a lease that does not fit revokes those of a larger owner, and then those that have stalled.
 */
final class FairBudget {
  /** One owner can hold three quarters of the capacity. */
  private static final int MAX_HELD_PER_FREE = 3;

  private final long capacity;
  private final long stallNanos;
  private final LongSupplier clock;
  private final Map<String, Owner> ownersByName = new HashMap<>();

  /** In order of last progress. */
  private final SequencedSet<Lease> revocableLeases = new LinkedHashSet<>();

  private long usedAmount;

  private static final class Owner {
    /** In order of last progress. */
    final SequencedSet<Lease> revocableLeases = new LinkedHashSet<>();

    long heldAmount;
  }

  /** Part of the budget. It starts empty. */
  final class Lease {
    private final String ownerName;
    private @Nullable Runnable onRevoke;
    private long amount;
    private long lastProgressNanos;

    private Lease(String ownerName, @Nullable Runnable onRevoke) {
      this.ownerName = ownerName;
      this.onRevoke = onRevoke;
    }

    /** Grows to {@code newAmount}, or returns false and stays as it is. */
    boolean tryGrow(long newAmount) {
      while (!fits(newAmount)) {
        if (!revokeLargerOwnersLease(getHeldAmount() - amount + newAmount)
            && !revokeStalledLease()) {
          return false;
        }
      }
      ownersByName.computeIfAbsent(ownerName, _ -> new Owner()).heldAmount += newAmount - amount;
      usedAmount += newAmount - amount;
      amount = newAmount;
      recordProgress();
      return true;
    }

    void recordProgress() {
      Owner owner = onRevoke == null || amount == 0 ? null : ownersByName.get(ownerName);
      if (owner != null) {
        lastProgressNanos = clock.getAsLong();
        owner.revocableLeases.addLast(this);
        revocableLeases.addLast(this);
      }
    }

    /** Notes that the resource can no longer be freed early. */
    void disableRevocation() {
      Owner owner = onRevoke == null ? null : ownersByName.get(ownerName);
      onRevoke = null;
      if (owner != null) {
        owner.revocableLeases.remove(this);
        revocableLeases.remove(this);
      }
    }

    /** Does nothing if the lease was released or revoked already. */
    void release() {
      disableRevocation();
      Owner owner = ownersByName.get(ownerName);
      if (owner != null) {
        owner.heldAmount -= amount;
        usedAmount -= amount;
        amount = 0;
        if (owner.heldAmount == 0) {
          ownersByName.remove(ownerName);
        }
      }
    }

    private long getHeldAmount() {
      Owner owner = ownersByName.get(ownerName);
      return owner == null ? 0 : owner.heldAmount;
    }

    private boolean fits(long newAmount) {
      long freeAmount = capacity - usedAmount + amount;
      return newAmount <= freeAmount && (getHeldAmount() - amount) / MAX_HELD_PER_FREE < freeAmount;
    }

    private boolean revokeStalledLease() {
      recordProgress();
      if (revocableLeases.isEmpty()
          || clock.getAsLong() - revocableLeases.getFirst().lastProgressNanos < stallNanos
          || equals(revocableLeases.getFirst())) {
        return false;
      }
      revocableLeases.getFirst().revoke();
      return true;
    }

    private void revoke() {
      Runnable callback = onRevoke;
      release();
      if (callback != null) {
        callback.run();
      }
    }
  }

  /** A lease has stalled after {@code stallNanos} on {@code clock} without progress. */
  FairBudget(long capacity, long stallNanos, LongSupplier clock) {
    this.capacity = capacity;
    this.stallNanos = stallNanos;
    this.clock = clock;
  }

  /** Creates a budget whose leases never count as stalled. */
  FairBudget(long capacity) {
    this(capacity, Long.MAX_VALUE, () -> 0);
  }

  /** {@code onRevoke} must free the resource at once. If it is null, the lease is never revoked. */
  Lease createLease(String ownerName, @Nullable Runnable onRevoke) {
    return new Lease(ownerName, onRevoke);
  }

  long getUsedAmount() {
    return usedAmount;
  }

  /**
   * Revokes the least recently active lease of the largest owner, and returns true, if that holds
   * more than {@code amount}.
   */
  boolean revokeLargerOwnersLease(long amount) {
    if (revocableLeases.isEmpty()) {
      return false;
    }
    Owner largest = null;
    for (Owner owner : ownersByName.values()) {
      if (owner.heldAmount > (largest == null ? amount : largest.heldAmount)
          && !owner.revocableLeases.isEmpty()) {
        largest = owner;
      }
    }
    if (largest != null) {
      largest.revocableLeases.getFirst().revoke();
    }
    return largest != null;
  }
}
