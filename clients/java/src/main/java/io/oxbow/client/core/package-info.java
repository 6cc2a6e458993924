/**
 * The client's outbox, retry, failover and verdict logic, without I/O. The clock, random source,
 * transport and storage are injected, so the Java client, the simulator and the load driver all run
 * this code. It is not an API for applications.
 *
 * <p>Nothing here is thread-safe. The host serializes all calls, timers and transport callbacks of
 * one {@link io.oxbow.client.core.NodePool} and its {@link io.oxbow.client.core.SessionCore}s.
 */
package io.oxbow.client.core;
