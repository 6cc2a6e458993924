package io.oxbow.client;

import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import org.jspecify.annotations.Nullable;

/**
 * A write in an outbox.
 *
 * @param principal whose write it is
 * @param blockingProblem a node's refusal of this write, which another node may hold
 * @param acknowledged whether a site has accepted it, so that it no longer waits for this device
 */
public record OutboxEntry(
    String principal, WriteBody write, @Nullable Problem blockingProblem, boolean acknowledged) {}
