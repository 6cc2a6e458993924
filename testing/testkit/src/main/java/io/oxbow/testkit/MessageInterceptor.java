package io.oxbow.testkit;

import java.util.function.Consumer;

/** Decides what becomes of each message of a channel whose protocol needs no reliable link. */
@FunctionalInterface
public interface MessageInterceptor {
  /** Calls {@code send} any number of times, now or later. It must not modify {@code message}. */
  void interceptMessage(byte[] message, Consumer<byte[]> send);
}
