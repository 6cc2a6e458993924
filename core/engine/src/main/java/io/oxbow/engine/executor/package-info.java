/** Executes a write deterministically: checks its rights, and runs its procedure. */
package io.oxbow.engine.executor;
