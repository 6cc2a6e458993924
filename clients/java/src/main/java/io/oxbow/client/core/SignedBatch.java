package io.oxbow.client.core;

import io.oxbow.api.SignedWrites;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive pending writes of one chain, signed when their principal signed out.
 *
 * @param session the server-side session of the last
 * @param content null once two disks of a site hold the writes
 * @param otherCertificates by site, those that replace the certificate in {@code content}
 * @param signer present if no node had acknowledged one of its writes
 * @param holdingSite the site that holds the writes, as {@link NodePool#findSite} names it
 */
public record SignedBatch(
    String principal,
    long chain,
    long firstSequence,
    long lastSequence,
    String session,
    long signedAtMillis,
    @Nullable SignedWrites content,
    @Nullable Map<String, String> otherCertificates,
    @Nullable Signer signer,
    @Nullable String holdingSite) {
  /** The bearer token whose key has signed a batch. */
  public record Signer(String tokenHash, long expiresAtMillis) {}

  String selectCertificate(@Nullable String site) {
    String other = site == null || otherCertificates == null ? null : otherCertificates.get(site);
    return other == null ? Objects.requireNonNull(content).certificate() : other;
  }

  SignedBatch toDelivered(@Nullable String site) {
    return new SignedBatch(
        principal,
        chain,
        firstSequence,
        lastSequence,
        session,
        signedAtMillis,
        null,
        null,
        null,
        site);
  }
}
