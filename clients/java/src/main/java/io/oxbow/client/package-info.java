/**
 * The Java client. {@link io.oxbow.client.OxbowClient} reads from a site's nodes with failover and
 * the session guarantees. {@link io.oxbow.client.Session} writes through a durable outbox, and
 * reports each write's verdict.
 */
package io.oxbow.client;
