/**
 * The link-fault proxy: an HTTP CONNECT proxy that carries every link between the nodes of a local
 * cluster, and cuts, delays or throttles them on request. It needs no privileges, and the nodes
 * cannot tell it from a network.
 */
package io.oxbow.cluster.proxy;
