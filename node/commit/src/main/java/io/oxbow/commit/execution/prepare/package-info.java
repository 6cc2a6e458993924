/**
 * Executes a site's large blocks at its home, before they are ordered, and publishes their hints.
 */
package io.oxbow.commit.execution.prepare;
