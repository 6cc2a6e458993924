/**
 * The metered evaluator for compiled expressions. It works on canonical bytes in one reused buffer,
 * and does not depend on cel-java.
 */
package io.oxbow.engine.expression;
