/**
 * Linked procedures: typed parameters and the statements that a definition compiles to. This is all
 * that a node needs to run a stored or inline write.
 */
package io.oxbow.engine.procedure;
