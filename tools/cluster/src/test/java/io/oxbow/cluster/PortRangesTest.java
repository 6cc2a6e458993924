package io.oxbow.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PortRangesTest {
  @Test
  void choosesPortsBelowTheEphemeralRange() {
    assertThat(PortRanges.findFreeRange(30, 16_384)).isBetween(1024, 16_384 - 30);
    assertThat(PortRanges.findFreeRange(30, 49_152)).isBetween(20_000, 32_768 - 30);
  }

  @Test
  void choosesPortsWhenAllAreEphemeral() {
    assertThat(PortRanges.findFreeRange(30, 1024)).isBetween(20_000, 32_768 - 30);
  }
}
