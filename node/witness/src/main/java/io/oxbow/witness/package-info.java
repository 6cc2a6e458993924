/**
 * Witnesses, which store the commit group's committed log at another location and execute nothing.
 *
 * <p>{@link io.oxbow.witness.WitnessNode} is the role. The group's leader feeds the witnesses with
 * a {@link io.oxbow.witness.WitnessShipper}. A restore claims and reads them with a {@link
 * io.oxbow.witness.WitnessClient}.
 */
package io.oxbow.witness;
