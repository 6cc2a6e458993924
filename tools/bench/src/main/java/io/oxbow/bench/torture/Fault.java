package io.oxbow.bench.torture;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** What a {@link ClusterFaultInjector} can do to a site, the witnesses or the commit group. */
enum Fault {
  CUT_UPLINK,
  FLAP_UPLINK,
  SLOW_UPLINK,
  CUT_NODE,
  DELAY_NODE,
  PAUSE_NODE,
  KILL_NODE,
  KILL_TWO_NODES,
  KILL_ALL_NODES,
  WIPE_NODE,
  OLD_DISK,
  DAMAGE_FILE,
  BLOCK_DISK,
  SLOW_NODE,
  CUT_ONE_WAY,
  SPLIT_TWO_NODES,
  RESTORE_GROUP;

  static final List<Fault> UPLINK_FAULTS =
      List.of(CUT_UPLINK, CUT_UPLINK, FLAP_UPLINK, SLOW_UPLINK);
  static final List<Fault> NODE_FAULTS =
      Arrays.stream(values())
          .filter(fault -> !UPLINK_FAULTS.contains(fault) && fault != RESTORE_GROUP)
          .toList();

  /** Those of a commit group that has witnesses. */
  static final List<Fault> WITNESSED_GROUP_FAULTS =
      Stream.concat(NODE_FAULTS.stream(), Stream.of(RESTORE_GROUP)).toList();

  /** The witnesses' uplink is their link to the commit group, and they have no other links. */
  static final List<Fault> WITNESS_FAULTS =
      Arrays.stream(values())
          .filter(
              fault -> fault != SPLIT_TWO_NODES && fault != SLOW_UPLINK && fault != RESTORE_GROUP)
          .toList();

  /** Returns whether this fault, applied to the witnesses, leaves fewer than two. */
  boolean stopsWitnesses() {
    return UPLINK_FAULTS.contains(this) || this == KILL_TWO_NODES || this == KILL_ALL_NODES;
  }

  /** Names what this fault hits, given the site and its two chosen nodes. */
  String describeTarget(String site, List<String> chosenNodes) {
    return switch (this) {
      case CUT_UPLINK, FLAP_UPLINK, SLOW_UPLINK, KILL_ALL_NODES, RESTORE_GROUP -> site;
      case KILL_TWO_NODES, SPLIT_TWO_NODES -> String.join(" ", chosenNodes);
      default -> chosenNodes.getFirst();
    };
  }
}
