/**
 * Compiles procedure definitions and inline writes to programs. Only this package uses cel-java,
 * and only the node that accepts a definition or an inline write loads it.
 */
package io.oxbow.engine.compiler;
