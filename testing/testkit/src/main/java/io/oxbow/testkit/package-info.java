/**
 * Runs many nodes on one thread in virtual time, with simulated links and disks. Every choice comes
 * from one seed, so a run replays exactly. Start at {@link io.oxbow.testkit.Simulation}.
 */
package io.oxbow.testkit;
