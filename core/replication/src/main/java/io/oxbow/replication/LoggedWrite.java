package io.oxbow.replication;

import io.oxbow.engine.write.Write;

/**
 * A write that the commit group has executed, with its verdict and the replica set that sent it.
 */
public record LoggedWrite(Write write, Verdict verdict, String replicaSet) {}
