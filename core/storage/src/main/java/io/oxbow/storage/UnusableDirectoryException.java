package io.oxbow.storage;

/** A data directory is locked, inaccessible or of another format. The message is one line. */
public final class UnusableDirectoryException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public UnusableDirectoryException(String message) {
    super(message);
  }

  public UnusableDirectoryException(String message, Throwable cause) {
    super(message, cause);
  }
}
