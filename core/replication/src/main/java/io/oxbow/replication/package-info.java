/** Wire messages, upload blocks, frames, committed state and snapshot transfer. */
package io.oxbow.replication;
