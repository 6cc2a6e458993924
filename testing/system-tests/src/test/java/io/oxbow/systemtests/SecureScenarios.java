package io.oxbow.systemtests;

import static io.oxbow.api.WriteReply.Status.COMMITTED;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.api.ExceptionsReply;
import io.oxbow.api.WriteReply;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.RefusedException;
import io.oxbow.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** The steps of a scenario, on the cluster that {@link AccessControlTest} starts. */
abstract class SecureScenarios {
  static final String FIRST_SITE = "site-001";
  static final String SECOND_SITE = "site-002";
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final ProcedureCall NOOP = ProcedureCall.of("noop", Map.of());

  static Path directory;
  static LocalCluster cluster;
  static SecureFleet fleet;

  static ProcedureCall createCall(String procedure, String partition, Object... namesAndValues) {
    ProcedureCall call = ProcedureCall.of(procedure, Map.of("partition", partition));
    for (int index = 0; index < namesAndValues.length; index += 2) {
      call = call.withArgument((String) namesAndValues[index], namesAndValues[index + 1]);
    }
    return call;
  }

  static WriteReply commitWrite(OxbowClient client, ProcedureCall call) {
    WriteReply verdict = client.sendWrite(call, TIMEOUT);
    assertThat(verdict.status()).as("%s", verdict).isEqualTo(COMMITTED);
    return verdict;
  }

  static WriteReply waitForVerdict(OxbowClient client, WriteReply write) {
    return waitForValue(
        "the verdict of " + write,
        () ->
            client
                .getWrite(write.session(), write.sequence(), TIMEOUT)
                .filter(WriteReply::hasVerdict));
  }

  static ExceptionsReply.Entry waitForException(OxbowClient supervisor, WriteReply write) {
    return waitForValue(
        "the exception of " + write,
        () ->
            supervisor.getExceptions(0).exceptions().stream()
                .filter(entry -> entry.session().equals(write.session()))
                .findFirst());
  }

  static <T> T waitForValue(String description, Supplier<Optional<T>> source) {
    List<T> values = new ArrayList<>();
    waitUntil(description, () -> source.get().map(values::add).isPresent());
    return values.getFirst();
  }

  static void assertRefused(ThrowingCallable request, String expectedMessage) {
    assertThatThrownBy(request)
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(expectedMessage);
  }
}
