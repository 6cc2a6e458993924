/**
 * Turns a request into a write at the accepting node, and adds the observations that the write
 * carries.
 */
package io.oxbow.engine.acceptance;
