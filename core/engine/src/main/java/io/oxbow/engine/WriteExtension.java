package io.oxbow.engine;

/**
 * An optional field of a {@link Write} with {@link WriteFeature#EXTENSIONS}. An absent one takes no
 * bytes. Its content is as untrusted as the arguments, and is not part of the content hash.
 */
public enum WriteExtension {
  /** What the first execution chose, which later executions keep. */
  CHOICE(1),
  /** The reason for which the accepting node refused the call. Every execution rejects it so. */
  REFUSAL(2);

  static final int MAX_TAG = values()[values().length - 1].tag;

  /** The stored code. The constants are in its ascending order. */
  final int tag;

  WriteExtension(int tag) {
    this.tag = tag;
  }
}
