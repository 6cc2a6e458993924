package io.oxbow.cluster.proxy;

/**
 * One node as the proxy sees it. All ports are on loopback.
 *
 * @param linkPort where the node accepts links
 * @param proxyPort where the proxy accepts the node's outgoing links, which identifies their source
 */
public record ProxyRoute(String name, String site, int linkPort, int proxyPort) {}
