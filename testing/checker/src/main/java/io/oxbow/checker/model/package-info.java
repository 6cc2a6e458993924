/**
 * A sequential model of the freight procedures, written from their manual and not on the engine.
 */
package io.oxbow.checker.model;
