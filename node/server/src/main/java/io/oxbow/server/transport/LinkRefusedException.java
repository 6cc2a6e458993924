package io.oxbow.server.transport;

/** A link's other end is not who it must be. The message goes to the log and to that end. */
final class LinkRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  LinkRefusedException(String message) {
    super(message, null, false, false);
  }
}
