/** Access tokens for clients, and the fleet CA and TLS contexts for nodes. */
package io.oxbow.server.security;
