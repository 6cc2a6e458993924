/** The procedures that are written in Java, and the records that only they maintain. */
package io.oxbow.engine.builtin;
