package io.oxbow.cluster.proxy;

/**
 * One node as the proxy sees it.
 *
 * @param linkPort where the node accepts links
 * @param proxyPort the loopback port for the node's outgoing links, which identifies their source;
 *     0 for a node on another machine
 */
public record ProxyRoute(String name, String site, String host, int linkPort, int proxyPort) {}
