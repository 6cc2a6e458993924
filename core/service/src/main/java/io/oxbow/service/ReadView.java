package io.oxbow.service;

/** Which state a read sees. */
public enum ReadView {
  /** The node's committed prefix followed by its tentative writes. */
  TENTATIVE,
  /** The node's committed prefix. */
  COMMITTED,
  /** The commit group's state, linearizably. */
  LATEST
}
