package io.oxbow.service;

import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Builds a {@link Responder} from two functions. */
public final class Responders {
  private Responders() {}

  public static <T> Responder<T> create(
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
