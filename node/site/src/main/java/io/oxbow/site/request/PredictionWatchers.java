package io.oxbow.site.request;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.Write;
import io.oxbow.replay.Prediction;
import io.oxbow.replay.PredictionListener;
import io.oxbow.service.NodeService;
import io.oxbow.service.WriteStatus;
import io.oxbow.site.peer.Durability;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells verdict streams about changed predictions. Owned by the main loop. */
public final class PredictionWatchers implements PredictionListener {
  private final Map<SessionKey, List<Consumer<WriteStatus>>> listeners = new HashMap<>();

  /** Set after construction, because it depends on the view that this listens to. */
  private @Nullable Durability durability;

  public void setDurability(Durability durability) {
    this.durability = durability;
  }

  public NodeService.Registration addListener(SessionKey session, Consumer<WriteStatus> listener) {
    listeners.computeIfAbsent(session, _ -> new ArrayList<>(1)).add(listener);
    return () ->
        listeners.computeIfPresent(
            session,
            (_, remaining) -> {
              remaining.remove(listener);
              return remaining.isEmpty() ? null : remaining;
            });
  }

  @Override
  public void onPredictionChanged(Stamp stamp, Write write, Prediction changed) {
    SessionKey session = write.getSessionKey();
    if (durability == null || !listeners.containsKey(session)) {
      return;
    }
    // An earlier copy has run or has its verdict.
    if (write.isFallback() && changed.outcome() == Outcome.DEFERRED) {
      return;
    }
    // Only a conflict at acceptance binds, but the client would take this one for binding too.
    Prediction prediction =
        changed.outcome() == Outcome.CONFLICT && write.isRejectOnPredictedConflict()
            ? Prediction.of(Execution.DEFERRED)
            : changed;
    durability.awaitPublishedView(
        /* includeTentative= */ true,
        level -> {
          if (level != Durability.Level.PENDING) {
            WriteStatus status =
                new WriteStatus(
                    session.getSession(),
                    write.getSequence(),
                    0,
                    prediction.outcome(),
                    prediction.outcome() == Outcome.CONFLICT
                        ? prediction.reason()
                        : prediction.result(),
                    write.getContentHash(),
                    level == Durability.Level.SINGLE_DISK);
            List.copyOf(listeners.getOrDefault(session, List.of()))
                .forEach(listener -> listener.accept(status));
          }
        });
  }
}
