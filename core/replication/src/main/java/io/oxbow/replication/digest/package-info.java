/**
 * Detects divergence: each node compares one key range after another with the commit group, in the
 * background.
 */
package io.oxbow.replication.digest;
