package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.site.SiteSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cut can delay an abandoned connection attempt until a later link of the same nodes is open. */
final class AbandonedAttemptTest {
  private final RecoveryCluster fleet =
      new RecoveryCluster(
          1,
          SiteSettings.DEFAULTS,
          RecoveryCluster.COMMIT_SETTINGS,
          /* hasPeerSites= */ true,
          "site-002",
          "site-003");

  @ParameterizedTest
  @CsvSource({
    "site-002-a, site-002-b", "site-002-b, site-002-a",
    "site-002-a, site-003-a", "site-003-a, site-002-a"
  })
  void linkThatSendsNoMessageReplacesNoSession(String source, String target) {
    fleet.startNodes(
        Stream.of("site-002", "site-003")
            .flatMap(site -> SimulatedCluster.getNodeNames(site).stream())
            .toList());
    fleet.simulation.runFor(2000);
    Environment environment = fleet.simulation.getNode(source).getEnvironment();
    RecordingHandler handler = new RecordingHandler();

    environment
        .getMainLoop()
        .execute(
            () ->
                MessageLink.connect(
                    environment,
                    environment.getMainLoop(),
                    MessageLink.Timeouts.DEFAULT,
                    target,
                    Channel.PEER,
                    handler));
    fleet.simulation.runFor(2000);

    assertThat(handler.hasOpened).isTrue();
    assertThat(handler.messages).as("the messages of a session on the new link").isEmpty();
  }

  private static final class RecordingHandler implements MessageLink.Handler {
    final List<Envelope> messages = new ArrayList<>();
    boolean hasOpened;

    @Override
    public void onOpen(MessageLink link) {
      hasOpened = true;
    }

    @Override
    public void onMessage(MessageLink link, Envelope message) {
      messages.add(message);
    }

    @Override
    public void onClose(MessageLink link) {}
  }
}
