package io.oxbow.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.runtime.Environment;
import io.oxbow.runtime.Link;
import io.oxbow.runtime.Network;
import io.oxbow.witness.wire.Reply;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class WitnessLinkTest {
  private final List<Link> attempts = new ArrayList<>();

  /** A simulated link has no steps, so the test reports those of TCP and TLS, 2 s apart. */
  @Test
  void timeoutAppliesToEachStepOfTheHandshake() {
    TestWitnesses fleet = new TestWitnesses(1, 1 << 20);
    Environment environment = fleet.simulation.addNode("hq-9", "hq").start();
    fleet.simulation.getNetwork().setDelayMillis("hq-9", fleet.getNode(0).getName(), 3000);
    WitnessLink link =
        new WitnessLink(
            recordAttempts(environment),
            environment.getMainLoop(),
            fleet.getNode(0).getName(),
            new IgnoringHandler());

    for (int tick = 0; tick < 70; tick++) {
      environment.getMainLoop().execute(link::runTick);
      if (tick == 20 || tick == 40) {
        environment.getMainLoop().execute(() -> link.onSetUpStep(attempts.getFirst()));
      }
      fleet.simulation.runFor(WitnessLink.TICK_MILLIS);
    }

    assertThat(attempts).hasSize(1);
    assertThat(link.isOpen()).isTrue();
  }

  private Environment recordAttempts(Environment environment) {
    Network network =
        (Network)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Network.class},
                (_, method, arguments) -> {
                  attempts.add((Link) method.invoke(environment.getNetwork(), arguments));
                  return attempts.getLast();
                });
    return (Environment)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Environment.class}, (_, _, _) -> network);
  }

  private static final class IgnoringHandler implements WitnessLink.Handler {
    @Override
    public void onOpen() {}

    @Override
    public void onReply(Reply reply) {}

    @Override
    public void onClose() {}
  }
}
