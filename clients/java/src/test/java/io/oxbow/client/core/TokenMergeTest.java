package io.oxbow.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenMergeTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 700})
  void tokensOfManyOutboxesAreMergedInPartsAndNoneIsDropped(int tokenLength) throws IOException {
    ScriptedSite site = new ScriptedSite();
    ScriptedDevice device = new ScriptedDevice(site, 1);
    List<String> tokens = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      tokens.add(index + "x".repeat(tokenLength));
    }
    tokens.forEach(device.pool::addSessionToken);

    device.submitWrite("receive");
    site.runMillis(100);

    assertThat(site.log).hasSize(1);
    assertThat(site.receivedTokens)
        .allMatch(sent -> sent.size() <= 64 && String.join(",", sent).length() < 8000);
    assertThat(site.receivedTokens.stream().flatMap(List::stream)).containsAll(tokens);
    assertThat(device.pool.getSessionTokens()).containsExactly("token");
  }
}
