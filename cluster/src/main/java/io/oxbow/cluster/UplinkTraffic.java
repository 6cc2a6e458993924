package io.oxbow.cluster;

/** Bytes that left and entered a site through the proxy since the cluster started. */
public record UplinkTraffic(long sentBytes, long receivedBytes) {}
