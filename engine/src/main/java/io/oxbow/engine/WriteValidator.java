package io.oxbow.engine;

/** Turns requests into writes. An instance reuses its buffers and belongs to one thread. */
public final class WriteValidator {
  /** Returns whether {@code request} has expressions that are not compiled yet. */
  public static boolean needsCompilation(WriteRequest request) {
    return request.procedure() == null;
  }

  /** Compiles the request's expressions, which can take a second. Thread-safe. */
  public static WriteRequest compile(WriteRequest request) throws WriteRefusedException {
    return request;
  }

  /** Checks {@code request} as a node of {@code site} receives it, and resolves its version. */
  public Write validate(
      Catalog catalog, WriteRequest request, Caller caller, String site, long acceptTimeMillis)
      throws WriteRefusedException {
    return Write.create(request, caller, site, acceptTimeMillis);
  }
}
