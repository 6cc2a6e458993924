package io.oxbow.service;

import org.jspecify.annotations.Nullable;

/** Receives the one answer to a request. */
public interface Responder<T> {
  /** Delivers the answer. {@code token} covers the request's token and what the answer exposes. */
  void respond(T value, SessionToken token);

  /** Refuses the request. The client's token stays as it was. */
  void refuse(Refusal refusal);

  /** Returns the refusal that a large page would get now, so that a long poll need not read it. */
  default @Nullable Refusal findPageRefusal() {
    return null;
  }

  /** Runs {@code read}, with which a long poll reads a page on the main loop, in its turn. */
  default void schedulePageRead(Runnable read) {
    read.run();
  }
}
