package io.oxbow.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RevertCaseTest {
  @ParameterizedTest
  @CsvSource({
    "reverted, reverted, false, 1000,  0, false, ''",
    "reverted, conflict, true,   990,  9, false, ''",
    "waiting,  waiting,  false, 1090, 10, true,  ''",
    "reverted, reverted, false,  900,  0, false, no single revert",
    "reverted, reverted, false, 1100,  0, false, the receipt as reverted",
    "reverted, reverted, true,  1000,  0, false, lost a pick",
    "reverted, conflict, true,   990,  9, true,  left the reservation marked",
    "reverted, conflict, false,  990, 10, false, that nothing changed",
    "waiting,  waiting,  false, 1100,  0, false, without reporting it"
  })
  void findsExactlyTheContradictions(
      String mistakeStatus,
      String reservationStatus,
      boolean isPickPromised,
      long available,
      long reservedQuantity,
      boolean isMarked,
      String expectedText) {
    RevertCase revert = new RevertCase("A", 1, 2);
    if (isPickPromised) {
      revert.recordPromisedPick();
    }
    revert.recordRunStart();
    revert.recordRunEnd(Map.of(1L, mistakeStatus, 2L, reservationStatus));
    Map<String, Object> reservation = new HashMap<>(Map.of("quantity", reservedQuantity));
    reservation.compute("reverting", (_, _) -> isMarked ? true : null);

    String violations =
        String.join(
            "\n", revert.listViolations(available, reservedQuantity == 0 ? null : reservation));

    assertThat(violations).contains(expectedText);
    assertThat(violations.isEmpty()).isEqualTo(expectedText.isEmpty());
  }
}
