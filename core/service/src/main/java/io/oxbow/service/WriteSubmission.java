package io.oxbow.service;

import io.oxbow.engine.WriteRequest;

/**
 * A write and the options that concern only its acceptance. The server has already named a
 * one-write session where the client named none, and compiled any expressions.
 *
 * @param minCopies 2 if a node that is alone must refuse the write
 * @param writesFollowReads whether the write must follow everything that the token has read
 */
public record WriteSubmission(WriteRequest request, int minCopies, boolean writesFollowReads) {
  public WriteSubmission(WriteRequest request) {
    this(request, 1, false);
  }
}
