/** Executes logged commands outside a running member, for restores and audits. */
package io.oxbow.commit.execution.replay;
