package io.oxbow.client.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One atomic change of an outbox's signing state. Immutable.
 *
 * @param key replaces the previous key
 * @param batches each replaces the one with its principal and first sequence
 */
public record SigningRecord(@Nullable SigningKey key, List<SignedBatch> batches) {}
