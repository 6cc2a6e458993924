/**
 * Brings a replica's committed state to a later position without the log. A {@link
 * io.oxbow.replication.snapshot.SnapshotSource} streams key ranges from a pinned view. A {@link
 * io.oxbow.replication.snapshot.SnapshotReceiver} stages them on disk, across links, senders and
 * restarts, and installs them once all are at one CSN.
 */
package io.oxbow.replication.snapshot;
