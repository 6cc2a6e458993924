package io.oxbow.engine.catalog;

/**
 * One difference between the catalog and a topology.
 *
 * @param subject the site, or for the kinds about hosts the node
 * @param value the replica set, partition, node or host
 */
public record TopologyChange(Kind kind, String subject, String value) {
  /** What changes. */
  public enum Kind {
    ADD_SITE("%s: add the site to replica set %s"),
    ADD_SUBSCRIPTION("%s: subscribe to %s"),
    REMOVE_SUBSCRIPTION("%s: unsubscribe from %s"),
    ADD_WRITE_RIGHT("%s: grant the right to write %s"),
    REMOVE_WRITE_RIGHT("%s: remove the right to write %s"),
    ADD_OWNERSHIP("%s: own %s"),
    REMOVE_OWNERSHIP("%s: no longer own %s"),
    ADD_NODE("%s: add node %s"),
    REMOVE_NODE("%s: remove node %s"),
    SET_HOST("%s: run on host %s"),
    REMOVE_HOST("%s: no longer run on host %s");

    private final String format;

    Kind(String format) {
      this.format = format;
    }
  }

  /** Returns whether the subject is a site. */
  public boolean isSiteChange() {
    return kind != Kind.SET_HOST && kind != Kind.REMOVE_HOST;
  }

  @Override
  public String toString() {
    return kind.format.formatted(subject, value);
  }
}
