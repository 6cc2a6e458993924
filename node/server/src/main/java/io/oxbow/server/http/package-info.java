/**
 * The HTTP API. A request passes from {@code HttpConnection} (framing and size limits) to {@code
 * RequestDispatcher} (routing, authentication and rate limits) to an endpoint class, which calls
 * the node's service. Unless a class says otherwise, the main loop owns it.
 */
package io.oxbow.server.http;
