package io.oxbow.runtime;

/** The purpose of a link. Each has its own connections, so that one cannot delay another. */
public enum Channel {
  /** Between commit nodes: Raft and the restart rule. */
  CONSENSUS(1),
  /** Between commit nodes: log catch-up and checkpoint transfer. */
  CATCH_UP(2),
  /** Between the nodes of one replica set. */
  PEER(3),
  /** To any commit node, and from it to the leader: upload blocks and credits. */
  UPLOAD(4),
  /** To any commit node: frames, snapshots and queries. */
  FEED(5),
  /** To any commit node: one comparison of a key range. */
  DIGEST(6),
  /** Between commit nodes: the hints of prepared blocks. */
  HINTS(7),
  /** To the commit leader: what a site node resubmits after a gap. */
  RESUBMISSION(8),
  /** Between the nodes of one site: reads whose token the sender does not cover. */
  PEER_READS(9),
  /** From a commit node to a witness: the committed log, claims and reads. */
  WITNESS(10),
  /** From the commit leader to a witness: the catalog's revocations. */
  REVOCATIONS(14),
  /** Between the nodes of one site: the committed writes that a new disk lacks. */
  RETAINED_WRITES(15);

  private final int wireId;

  Channel(int wireId) {
    this.wireId = wireId;
  }

  public int getWireId() {
    return wireId;
  }
}
