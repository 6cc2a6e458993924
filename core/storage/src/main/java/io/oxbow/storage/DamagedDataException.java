package io.oxbow.storage;

/**
 * Data that was synced is missing, cannot be read, or no longer passes its checks. A restart would
 * meet the same error, so the node repairs itself from a peer. A failed write or sync is not
 * damage.
 */
public final class DamagedDataException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public DamagedDataException(String message) {
    super(message);
  }

  public DamagedDataException(String message, Throwable cause) {
    super(message, cause);
  }
}
