package io.oxbow.server.transport;

import java.util.Arrays;

/** A link's other end is not who it must be. The message goes to the log and to that end. */
final class LinkRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** What the refused node can conclude. */
  enum Kind {
    OTHER(0),
    /** Its certificate or its name is revoked. */
    REVOKED(1),
    /** The two nodes have no protocol version in common. */
    PROTOCOL(2);

    private final int wireId;

    Kind(int wireId) {
      this.wireId = wireId;
    }

    int getWireId() {
      return wireId;
    }

    /** Returns {@link #OTHER} for a kind of a later release. */
    static Kind fromWireId(int wireId) {
      return Arrays.stream(values()).filter(kind -> kind.wireId == wireId).findAny().orElse(OTHER);
    }
  }

  private final Kind kind;

  LinkRefusedException(String message) {
    this(Kind.OTHER, message);
  }

  LinkRefusedException(Kind kind, String message) {
    super(message, null, false, false);
    this.kind = kind;
  }

  Kind getKind() {
    return kind;
  }
}
