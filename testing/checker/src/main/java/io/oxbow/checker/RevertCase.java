package io.oxbow.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks reverts on one SKU, which has a receipt that stays, a mistaken receipt, a reservation and
 * perhaps a pick of one unit. An admin reverts the mistake and the reservation any number of times,
 * and may get no answer. The quantities differ by powers of ten, so the final stock shows what took
 * effect how often. Thread-safe.
 */
public final class RevertCase {
  public static final long KEPT_QUANTITY = 1000;
  public static final long MISTAKEN_QUANTITY = 100;
  public static final long RESERVED_QUANTITY = 10;

  private final String name;
  private final long mistakeCsn;
  private final long reservationCsn;
  private final List<String> mistakeStatuses = new ArrayList<>();
  private final List<String> reservationStatuses = new ArrayList<>();
  private boolean isPickPromised;
  private int unansweredRunCount;

  /** Both receipts and the reservation have committed. */
  public RevertCase(String name, long mistakeCsn, long reservationCsn) {
    this.name = name;
    this.mistakeCsn = mistakeCsn;
    this.reservationCsn = reservationCsn;
  }

  /** Returns the argument {@code csns} of the revert. */
  public String formatCsns() {
    return mistakeCsn + "," + reservationCsn;
  }

  /** The holder's site has acknowledged the pick as applied, on disks that were not lost. */
  public synchronized void recordPromisedPick() {
    isPickPromised = true;
  }

  /** Precedes each attempt to commit a plan. */
  public synchronized void recordRunStart() {
    unansweredRunCount++;
  }

  /** Takes the statuses, by CSN, with which such an attempt has ended. */
  public synchronized void recordRunEnd(Map<Long, String> statusesByCsn) {
    unansweredRunCount--;
    mistakeStatuses.add(statusesByCsn.getOrDefault(mistakeCsn, "unlisted"));
    reservationStatuses.add(statusesByCsn.getOrDefault(reservationCsn, "unlisted"));
  }

  /** Returns whether a run has reported a final status for both writes. */
  public synchronized boolean isSettled() {
    return !reservationStatuses.isEmpty()
        && !reservationStatuses.getLast().equals("waiting")
        && !mistakeStatuses.getLast().equals("waiting");
  }

  /** Returns what contradicts the final records. {@code reservation} is null if it is absent. */
  public synchronized List<String> listViolations(
      long available, @Nullable Map<String, ?> reservation) {
    List<String> problems = new ArrayList<>();
    boolean isReservationReverted = reservation == null;
    long surplus = available - KEPT_QUANTITY + (isReservationReverted ? 0 : RESERVED_QUANTITY);
    if (surplus != 0 && surplus != MISTAKEN_QUANTITY) {
      problems.add("has a stock that no single revert of each write gives");
    }
    checkStatuses("the receipt", mistakeStatuses, surplus == 0, problems);
    checkStatuses("the reservation", reservationStatuses, isReservationReverted, problems);
    if (mistakeStatuses.contains("conflict")) {
      problems.add("reported a conflict for a receipt whose units were available");
    }
    boolean isPicked =
        reservation != null && !Long.valueOf(RESERVED_QUANTITY).equals(reservation.get("quantity"));
    if (isPickPromised && !isPicked) {
      problems.add("lost a pick that the holder's site had acknowledged");
    }
    if (reservationStatuses.contains("conflict") && !isPicked) {
      problems.add("reported a conflict for a reservation that nothing changed");
    }
    if (unansweredRunCount == 0
        && isSettled()
        && reservation != null
        && reservation.containsKey("reverting")) {
      problems.add("left the reservation marked");
    }
    String facts =
        "; available %d, reservation %s, statuses %s and %s"
            .formatted(available, reservation, mistakeStatuses, reservationStatuses);
    return problems.stream()
        .map(problem -> "the revert of " + name + " " + problem + facts)
        .toList();
  }

  private void checkStatuses(
      String subject, List<String> statuses, boolean isReverted, List<String> problems) {
    long revertedCount = statuses.stream().filter("reverted"::equals).count();
    if (statuses.contains("unlisted") || statuses.contains("refused")) {
      problems.add("refused or omitted " + subject);
    }
    if (revertedCount > 1) {
      problems.add("reverted " + subject + " " + revertedCount + " times");
    }
    if (!isReverted && (revertedCount > 0 || statuses.contains("already_reverted"))) {
      problems.add("reported " + subject + " as reverted, which is still in effect");
    }
    if (isReverted && revertedCount == 0 && unansweredRunCount == 0) {
      problems.add("took " + subject + " back without reporting it");
    }
  }
}
