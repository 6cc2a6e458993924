package io.oxbow.client;

import io.oxbow.client.core.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A call failed. The subclass says whether it may have had an effect. */
public abstract sealed class OxbowException extends RuntimeException
    permits OutcomeUnknownException, RefusedException, UnavailableException {
  private static final long serialVersionUID = 1;

  OxbowException(String message) {
    super(message);
  }

  static RuntimeException fromFailure(Failure failure) {
    if (failure.cause() instanceof IOException cause) {
      return new UncheckedIOException(cause);
    }
    if (failure.cause() instanceof RuntimeException cause) {
      return cause;
    }
    return failure.problem() == null
        ? new UnavailableException(failure.message())
        : new RefusedException(failure.problem());
  }
}
