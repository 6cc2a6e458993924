/** Rebuilds a lost commit group from a backup and the witnesses' log, and rehearses that. */
package io.oxbow.commit.restore;
