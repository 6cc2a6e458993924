package io.oxbow.service;

import io.oxbow.engine.Caller;

/** Who sent a request, and the session token that came with it. */
public record RequestContext(Caller caller, SessionToken token) {}
