/** Committed state: versioned records at a position, their store, and their encoding in chunks. */
package io.oxbow.replication.state;
