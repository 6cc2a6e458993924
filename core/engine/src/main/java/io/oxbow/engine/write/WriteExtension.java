package io.oxbow.engine.write;

/**
 * An optional field of a {@link Write} with {@link WriteFeature#EXTENSIONS}. An absent one takes no
 * bytes. Its content is as untrusted as the arguments, and is not part of the content hash.
 */
public enum WriteExtension {
  /** What the first execution chose, which later executions keep. */
  CHOICE(1),
  /** The reason for which the accepting node refused the call. Every execution rejects it so. */
  REFUSAL(2),
  /** Empty. The write has {@code writes_follow_reads}, and its client had seen tentative writes. */
  FOLLOWS_TENTATIVE_WRITES(3),
  /** When another node first accepted the write, which an {@link AcceptanceKey} has proved. */
  FIRST_ACCEPT_TIME(4),
  /** Random bytes from the accepting commit node. Unlike the arguments, no endpoint shows them. */
  SECRET(5),
  /**
   * The hashes of the guarded keys that the prediction changed, unless they can be inferred. It is
   * empty if no reply reports the prediction.
   */
  GUARDED_KEYS(6),
  /** Empty. The write waited on its device, so no worker saw its prediction in time. */
  UNATTENDED(7),
  /** The id of the credential with which a device took the write, if another one sent it. */
  SUBMITTER(8);

  static final int MAX_TAG = values()[values().length - 1].tag;

  /** The stored code. The constants are in its ascending order. */
  final int tag;

  WriteExtension(int tag) {
    this.tag = tag;
  }
}
