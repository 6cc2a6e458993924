package io.oxbow.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenMergeTest {
  @Test
  void acknowledgedWritesAreResentAlthoughNoNodeMergesTheTokens() throws IOException {
    ScriptedSite site = new ScriptedSite();
    site.observations = "observed";
    ScriptedDevice device = new ScriptedDevice(site, 1);
    device.submitWrite("acknowledged");
    site.isReachable = false;
    device.submitWrite("queued");
    site.log.clear();
    site.isReachable = true;
    Problem tooLong =
        new Problem(400, "invalid", "too long", Protocol.SESSION_TOKEN_HEADER, false, null);
    AtomicBoolean isMergeRefused = new AtomicBoolean(true);
    site.requestRefusals =
        (node, request) ->
            request instanceof Request.GetStatus && isMergeRefused.get() ? tooLong : null;

    device.restartWith(device.outbox);
    device.learnValidationScopes();
    List<String> tokens = IntStream.range(0, 200).mapToObj(index -> "token-" + index).toList();
    tokens.forEach(device.pool::addSessionToken);
    site.runMillis(5000);

    assertThat(site.log).hasSize(1);
    assertThat(device.pool.getSessionTokens()).containsAll(tokens);
    isMergeRefused.set(false);
    site.runMillis(5000);
    assertThat(site.log).hasSize(2);
  }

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
