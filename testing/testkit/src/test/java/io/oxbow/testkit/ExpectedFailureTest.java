package io.oxbow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
  @Test
  void acceptsAFailedAssertion() {
    assertThatCode(() -> ExpectedFailure.expectFailure("name", () -> assertThat(1).isZero()))
        .doesNotThrowAnyException();
  }

  @Test
  void failsIfTheAssertionPasses() {
    assertThatThrownBy(() -> ExpectedFailure.expectFailure("name", () -> assertThat(0).isZero()))
        .hasMessageContaining("did not show");
  }

  @Test
  void failsIfTheAssertionCannotRun() {
    assertThatThrownBy(
            () ->
                ExpectedFailure.expectFailure(
                    "name",
                    () -> {
                      throw new IOException("connection refused");
                    }))
        .hasCauseInstanceOf(IOException.class);
  }
}
