package io.oxbow.mirror;

import org.jspecify.annotations.Nullable;

/** Ends the mirror, because no retry can cure its cause. */
public final class MirrorException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  MirrorException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
