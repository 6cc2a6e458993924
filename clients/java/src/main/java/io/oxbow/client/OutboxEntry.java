package io.oxbow.client;

import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import org.jspecify.annotations.Nullable;

/**
 * A write in an outbox.
 *
 * @param principal the write is sent only with this principal's token
 * @param blockingProblem a node's refusal of this write, which another node may hold
 */
public record OutboxEntry(String principal, WriteBody write, @Nullable Problem blockingProblem) {}
