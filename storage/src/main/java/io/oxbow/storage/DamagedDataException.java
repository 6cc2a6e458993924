package io.oxbow.storage;

/** Data that was synced no longer passes its checks. The node repairs from a peer, or stops. */
public final class DamagedDataException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public DamagedDataException(String message) {
    super(message);
  }

  public DamagedDataException(String message, Throwable cause) {
    super(message, cause);
  }
}
