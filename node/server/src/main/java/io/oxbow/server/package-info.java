/** Wiring, HTTP API, transport, security, metrics and dashboard. */
package io.oxbow.server;
