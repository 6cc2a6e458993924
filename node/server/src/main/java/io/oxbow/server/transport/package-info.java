/**
 * Links between nodes: TCP, optionally through a CONNECT proxy and with mutual TLS, carrying
 * messages that each follow their 4-byte length. The first message each way is the handshake.
 */
package io.oxbow.server.transport;
