/** The Java client: failover, session token, durable outbox and verdict callbacks. */
package io.oxbow.client;
