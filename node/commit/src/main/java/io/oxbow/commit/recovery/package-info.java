/** Collects the sites' reports after a restore, and has their writes run in the old order. */
package io.oxbow.commit.recovery;
