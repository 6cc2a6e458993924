package io.oxbow.bench.load;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs blocking steps side by side, by default each on a virtual thread. */
public final class ParallelTasks {
  private ParallelTasks() {}

  /** Returns the results in the order of {@code inputs}, or throws the first one's failure. */
  public static <T, R> List<R> mapAll(Collection<T> inputs, Function<T, R> task) {
    List<CompletableFuture<R>> results =
        inputs.stream().map(input -> startTask(() -> task.apply(input))).toList();
    return results.stream().map(ParallelTasks::awaitResult).toList();
  }

  public static <T> void runAll(Collection<T> inputs, Consumer<T> task) {
    var _ =
        mapAll(
            inputs,
            input -> {
              task.accept(input);
              return input;
            });
  }

  /**
   * Runs computations in the order of {@code inputs}, as many at a time as there are processors.
   */
  public static <T> void runOnProcessors(Collection<T> inputs, Consumer<T> task) {
    ExecutorService pool =
        Executors.newFixedThreadPool(
            Runtime.getRuntime().availableProcessors(), Thread.ofPlatform().daemon().factory());
    try {
      inputs.stream()
          .map(input -> CompletableFuture.runAsync(() -> task.accept(input), pool))
          .toList()
          .forEach(ParallelTasks::awaitResult);
    } finally {
      pool.shutdownNow();
    }
  }

  public static <R> CompletableFuture<R> startTask(Supplier<R> task) {
    return CompletableFuture.supplyAsync(task, Thread::startVirtualThread);
  }

  /** Waits for {@code result}, and throws its own exception if it failed. */
  public static <R> R awaitResult(CompletableFuture<R> result) {
    try {
      return result.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
  }
}
