package io.oxbow.server.transport;

import io.oxbow.runtime.Metrics;
import io.oxbow.server.config.ServerSettings;
import io.oxbow.server.process.NodeThreads;

/** What all links of a node share. */
record LinkResources(
    NodeThreads threads,
    PeerPolicy policy,
    ServerSettings.Transport settings,
    Metrics.Counter sentBytes,
    Metrics.Counter receivedBytes) {}
