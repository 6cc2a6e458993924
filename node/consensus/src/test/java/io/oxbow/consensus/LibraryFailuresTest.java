package io.oxbow.consensus;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.slf4j.helpers.NOPLoggerFactory;

final class LibraryFailuresTest {
  @Test
  void refusesAProviderThatBypassesTheHandler() {
    assertThatThrownBy(() -> LibraryFailures.checkProvider(new NOPLoggerFactory()))
        .hasMessageContainingAll("NOPLoggerFactory", "slf4j-jdk14");
  }
}
