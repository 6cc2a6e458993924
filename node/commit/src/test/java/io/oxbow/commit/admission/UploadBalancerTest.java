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
    "1, 100000, 0, 0, false",
    "24, 9000, 24, 8000, false",
    "24, 20000, 24, 8000, true",
    "9, 100000, 32, 0, false"
  })
  void anUploadMovesOnlyToAMemberWithClearlyLessLoad(
      long sourceCount, int sourceMicros, long targetCount, int targetMicros, boolean expected) {
    Load source = new Load(sourceCount, sourceMicros, /* isSlow= */ false);
    Load target = new Load(targetCount, targetMicros, /* isSlow= */ false);

    assertThat(source.shouldMoveTo(target)).isEqualTo(expected);
    assertThat(target.shouldMoveTo(source)).isFalse();
  }
}
