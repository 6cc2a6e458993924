/** The calls that procedures have scheduled, and the seals that such a call can wait for. */
package io.oxbow.engine.schedule;
