package io.oxbow.api;

/**
 * Writes that one worker has signed, for another to deliver.
 *
 * @param payload a JSON object with {@code session_token} and {@code writes}
 * @param ageMs the time since the signing
 */
public record SignedWrites(String certificate, String payload, String signature, long ageMs) {}
