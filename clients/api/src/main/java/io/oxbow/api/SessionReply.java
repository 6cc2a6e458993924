package io.oxbow.api;

import java.util.List;

/**
 * The response of {@code GET /v1/sessions/{session}}.
 *
 * @param verdictSequence every write through this sequence has its verdict
 * @param pending the first 1,000 of the {@code pendingCount} tentative writes, up to about 4 MiB
 */
public record SessionReply(
    String session,
    long nextSequence,
    long verdictSequence,
    long pendingCount,
    List<WriteReply> pending) {}
