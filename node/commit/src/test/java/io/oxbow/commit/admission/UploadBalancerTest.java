package io.oxbow.commit.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.admission.UploadBalancer.Load;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class UploadBalancerTest {
  @ParameterizedTest
  @CsvSource({
    "2, 0, 0, 0, true",
    "2, 0, 1, 0, false",
    "1, 150000, 0, 0, false",
    "1, 4000000, 2, 100000, true",
    "24, 120000, 24, 100000, false",
    "24, 200000, 24, 100000, true",
    "9, 200000, 32, 0, false"
  })
  void anUploadMovesOnlyToAMemberWithClearlyLessLoad(
      long sourceCount, int sourceMicros, long targetCount, int targetMicros, boolean expected) {
    Load source = new Load(sourceCount, sourceMicros, /* isStrained= */ false);
    Load target = new Load(targetCount, targetMicros, /* isStrained= */ false);

    assertThat(source.shouldMoveTo(target)).isEqualTo(expected);
    assertThat(target.shouldMoveTo(source)).isFalse();
  }
}
