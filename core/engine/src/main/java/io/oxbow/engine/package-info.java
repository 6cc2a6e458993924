/** Deterministic execution of writes. All classes are in the subpackages. */
package io.oxbow.engine;
