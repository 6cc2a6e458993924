package io.oxbow.consensus;

import java.util.List;

/**
 * The witnesses in one member's topology file, which may be outdated.
 *
 * @param names none or three
 * @param revision of the file
 */
public record WitnessTopology(List<String> names, long revision) {
  public static final WitnessTopology NONE = new WitnessTopology(List.of(), 0);
}
