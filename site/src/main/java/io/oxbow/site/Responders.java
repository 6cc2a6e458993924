package io.oxbow.site;

import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Builds a {@link Responder} from two functions. */
final class Responders {
  private Responders() {}

  static <T> Responder<T> create(
      BiConsumer<T, SessionToken> onResponse, Consumer<Refusal> onRefusal) {
    return new Responder<>() {
      @Override
      public void respond(T value, SessionToken token) {
        onResponse.accept(value, token);
      }

      @Override
      public void refuse(Refusal refusal) {
        onRefusal.accept(refusal);
      }
    };
  }
}
