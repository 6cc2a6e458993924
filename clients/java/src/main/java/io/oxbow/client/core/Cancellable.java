package io.oxbow.client.core;

/** A timer, request or stream. It makes no callback after {@link #cancel}. */
public interface Cancellable {
  Cancellable NONE = () -> {};

  void cancel();
}
