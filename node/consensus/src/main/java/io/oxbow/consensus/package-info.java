/**
 * The replicated log of the commit group.
 *
 * <p>Callers use {@link io.oxbow.consensus.RaftGroup} and {@link io.oxbow.consensus.ReplicatedLog}.
 * Inside, start at {@code Member}: it passes each message through {@code RestartRule} to {@code
 * RaftCore}, which wraps MicroRaft. {@code EntryLog} stores the entries, {@code LogSender} and
 * {@code LogReceiver} move them, and {@code Delivery} hands the committed ones to the state
 * machine.
 */
package io.oxbow.consensus;
