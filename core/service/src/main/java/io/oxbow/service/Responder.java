package io.oxbow.service;

/** Receives the one answer to a request. */
public interface Responder<T> {
  /** Delivers the answer. {@code token} covers the request's token and what the answer exposes. */
  void respond(T value, SessionToken token);

  /** Refuses the request. The client's token stays as it was. */
  void refuse(Refusal refusal);
}
