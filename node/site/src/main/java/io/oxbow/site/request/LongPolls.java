package io.oxbow.site.request;

import io.oxbow.api.ErrorCode;
import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * The requests that wait for commits. A node that is no longer ready, as with a blocked disk, may
 * publish none, so they must not wait there until their timeout. Owned by the main loop.
 */
public final class LongPolls {
  private final Set<Poll<?>> polls = new LinkedHashSet<>();

  /** Returns a responder that refuses with {@code not_ready} once the node is not ready. */
  public <T> Responder<T> registerRead(long waitMillis, Responder<T> responder) {
    return waitMillis <= 0
        ? responder
        : registerPoll(
            responder, (poll, reason) -> poll.refuse(new Refusal(ErrorCode.NOT_READY, reason)));
  }

  /**
   * Returns a responder that passes on only its first answer.
   *
   * @param onNotReady gets that responder and the reason, at most once
   */
  <T> Responder<T> registerPoll(
      Responder<T> responder, BiConsumer<Responder<T>, String> onNotReady) {
    Poll<T> poll = new Poll<>(responder, onNotReady);
    polls.add(poll);
    return poll;
  }

  public void handleNotReady(String reason) {
    List<Poll<?>> interrupted = List.copyOf(polls);
    polls.clear();
    interrupted.forEach(poll -> poll.interrupt(reason));
  }

  private final class Poll<T> implements Responder<T> {
    private final Responder<T> responder;
    private final BiConsumer<Responder<T>, String> onNotReady;
    private boolean isAnswered;

    Poll(Responder<T> responder, BiConsumer<Responder<T>, String> onNotReady) {
      this.responder = responder;
      this.onNotReady = onNotReady;
    }

    @Override
    public void respond(T value, SessionToken token) {
      if (claimAnswer()) {
        responder.respond(value, token);
      }
    }

    @Override
    public void refuse(Refusal refusal) {
      if (claimAnswer()) {
        responder.refuse(refusal);
      }
    }

    void interrupt(String reason) {
      onNotReady.accept(this, reason);
    }

    private boolean claimAnswer() {
      boolean isFirst = !isAnswered;
      isAnswered = true;
      polls.remove(this);
      return isFirst;
    }
  }
}
