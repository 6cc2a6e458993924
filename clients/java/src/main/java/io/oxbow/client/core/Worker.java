package io.oxbow.client.core;

import java.util.function.Supplier;

/** Runs {@code work} outside the core, and then the task that it returns in the core. */
public interface Worker {
  Worker DIRECT = work -> work.get().run();

  void runWork(Supplier<Runnable> work);
}
