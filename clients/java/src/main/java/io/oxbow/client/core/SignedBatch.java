package io.oxbow.client.core;

import io.oxbow.api.SignedWrites;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive pending writes of one chain, signed when their principal signed out.
 *
 * @param session the server-side session of the last
 * @param content null once two disks of a site hold the writes
 */
public record SignedBatch(
    String principal,
    long chain,
    long firstSequence,
    long lastSequence,
    String session,
    long signedAtMillis,
    @Nullable SignedWrites content) {
  SignedBatch toDelivered() {
    return new SignedBatch(
        principal, chain, firstSequence, lastSequence, session, signedAtMillis, null);
  }
}
