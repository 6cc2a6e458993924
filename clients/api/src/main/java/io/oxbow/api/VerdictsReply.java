package io.oxbow.api;

import java.util.List;

/** A page of verdicts in sequence order. {@code next} is the following request's {@code after}. */
public record VerdictsReply(List<WriteReply> verdicts, long next) {}
