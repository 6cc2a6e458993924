package io.oxbow.api;

import org.jspecify.annotations.Nullable;

/**
 * How many leading {@link SignedWrites} the site holds.
 *
 * @param code why it did not accept the next one; null if it holds all
 */
public record DeliveryReply(
    int acceptedCount, WriteReply.Durability durability, @Nullable String code) {}
