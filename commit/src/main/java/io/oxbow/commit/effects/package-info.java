/**
 * The leader's effects of large commands, which followers install in place of executing them.
 * Execution is deterministic, so a follower that gets none in time computes the same ones.
 */
package io.oxbow.commit.effects;
