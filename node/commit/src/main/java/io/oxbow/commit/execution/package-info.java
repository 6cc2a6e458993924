/** Deterministic execution of the replicated log: speculation on workers, validation in order. */
package io.oxbow.commit.execution;
