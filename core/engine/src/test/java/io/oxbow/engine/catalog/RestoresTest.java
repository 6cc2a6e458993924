package io.oxbow.engine.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RestoresTest {
  private static final long FOUNDED_ID = 0x7_0000_0001L;
  private static final long FIRST_ID = 0x7_0000_0002L;
  private static final long THIRD_ID = 0x7_0000_0004L;
  private static final long FIRST_CSN = Histories.getStartCsn(1);
  private static final RestoreRecord FIRST =
      new StartRecord(1, FIRST_ID, 100, /* isExact= */ true).createRestoreRecord();
  private static final RestoreRecord THIRD =
      new StartRecord(3, THIRD_ID, FIRST_CSN + 5, /* isExact= */ false).createRestoreRecord();

  private final Restores restores =
      Restores.NONE.withRecord(FIRST.encode()).withRecord(THIRD.encode());

  @Test
  void containsEachGenerationThroughItsForkPoint() {
    assertThat(restores.containsPosition(FOUNDED_ID, 100)).isTrue();
    assertThat(restores.containsPosition(FOUNDED_ID, 101)).isFalse();
    assertThat(restores.containsPosition(FIRST_ID, FIRST_CSN + 5)).isTrue();
    assertThat(restores.containsPosition(FIRST_ID, FIRST_CSN + 6)).isFalse();
    assertThat(restores.containsPosition(THIRD_ID, FIRST_CSN + 5)).isTrue();
    assertThat(restores.containsPosition(THIRD_ID, Histories.getStartCsn(3) + 9)).isTrue();
  }

  @Test
  void containsNoOtherFoundingHistoryOrGeneration() {
    assertThat(restores.containsPosition(0x8_0000_0001L, 1)).isFalse();
    assertThat(restores.containsPosition(0x7_0000_0009L, FIRST_CSN)).isFalse();
    assertThat(restores.containsPosition(FIRST_ID, Histories.getStartCsn(3))).isFalse();
    assertThat(restores.containsPosition(0x7_0000_0003L, Histories.getStartCsn(2))).isFalse();
    assertThat(restores.containsPosition(0x7_0000_0005L, Histories.getStartCsn(4))).isFalse();
  }

  @Test
  void isExactOnlyWithoutALaterGap() {
    assertThat(Restores.NONE.withRecord(FIRST.encode()).isExactSince(100)).isTrue();
    assertThat(Restores.NONE.withRecord(FIRST.encode()).isExactSince(101)).isFalse();
    assertThat(restores.isExactSince(100)).isFalse();
    assertThat(restores.isExactSince(Histories.getStartCsn(3))).isTrue();
  }

  @Test
  void confirmedGapReplacesAnExactRecordInEitherLoadOrder() {
    RestoreRecord confirmed = FIRST.authorize();
    assertThat(confirmed.createKey()).isNotEqualTo(FIRST.createKey());
    assertThat(Restores.NONE.withRecord(FIRST.encode()).withRecord(confirmed.encode()).findLatest())
        .isEqualTo(confirmed);
    assertThat(Restores.NONE.withRecord(confirmed.encode()).withRecord(FIRST.encode()).findLatest())
        .isEqualTo(confirmed);
  }
}
