package io.oxbow.api;

/** A certificate of a signing key, which is valid in the replica set of {@code site}. */
public record CertificateReply(String certificate, String site) {}
