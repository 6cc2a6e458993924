/** Schedules ordered commands: speculation on workers, and then their commit in order. */
package io.oxbow.commit.execution.pipeline;
