package io.oxbow.commit.admission;

import io.oxbow.commit.log.Command;
import io.oxbow.commit.log.VerdictDigest;
import io.oxbow.runtime.EventLoop;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Has the leader log a {@link VerdictDigest} of its latest verdicts every second, against which
 * replays and the other members check theirs. An idle group logs none. Owned by the main loop.
 */
public record VerdictDigestWriter(
    EventLoop loop,
    Admission admission,
    BooleanSupplier isEnabled,
    Supplier<CompletableFuture<Optional<VerdictDigest>>> takeDigest) {
  private static final long INTERVAL_MILLIS = 1000;

  public void scheduleDigest() {
    loop.schedule(INTERVAL_MILLIS, this::writeDigest);
  }

  private void writeDigest() {
    scheduleDigest();
    if (admission.isLeader() && isEnabled.getAsBoolean()) {
      var _ =
          takeDigest
              .get()
              .thenAccept(digest -> loop.execute(() -> digest.ifPresent(this::submitDigest)));
    }
  }

  private void submitDigest(VerdictDigest digest) {
    var _ = admission.submitSection(Command.Kind.DIGEST, 0, digest.encode());
  }
}
