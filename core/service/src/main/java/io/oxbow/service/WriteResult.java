package io.oxbow.service;

/** What became of one submitted write. */
public sealed interface WriteResult permits WriteStatus, Refusal {}
