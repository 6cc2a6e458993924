package io.oxbow.engine.acceptance;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.AcceptanceKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteExtension;
import io.oxbow.engine.write.WriteFeature;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a write was first acknowledged, and what that node observed. The client gets it with the
 * acknowledgement and sends it with a retry, so that a copy at another node acts on the same state
 * as the first, whichever of them commits.
 *
 * @param observed an encoded list, or null if the node observed nothing
 * @param choice the write's {@link WriteExtension#CHOICE}, or null
 * @param proof the {@link AcceptanceKey}'s proof of the site and the first accept time, or null
 *     without a key
 */
public record FirstAcceptance(
    String site,
    int procedureVersion,
    boolean wasDeferred,
    byte @Nullable [] observed,
    byte @Nullable [] choice,
    byte @Nullable [] proof) {
  /** Version 2 adds the choice. Without one the text has version 1, which release 0.6.0 reads. */
  private static final int FORMAT_VERSION = 2;

  /** Creates the facts for a write that makes its own choice. */
  public FirstAcceptance(
      String site, int procedureVersion, boolean wasDeferred, byte @Nullable [] observed) {
    this(site, procedureVersion, wasDeferred, observed, null, null);
  }

  /** Returns null if a copy of {@code accepted}, a write with its prediction, needs nothing. */
  public static @Nullable FirstAcceptance fromWrite(Catalog catalog, Write accepted) {
    AcceptanceKey key = catalog.getAcceptanceKey();
    byte[] observed = accepted.getObserved();
    boolean wasDeferred =
        accepted.wasFirstCopyDeferred() || accepted.getPredictedOutcome() == Outcome.DEFERRED;
    return observed == null && !accepted.mayChangeRecords()
        ? null
        : new FirstAcceptance(
            accepted.getFirstSite(),
            accepted.getProcedureVersion(),
            wasDeferred,
            observed,
            accepted.findExtension(WriteExtension.CHOICE),
            key == null ? null : key.createProof(accepted));
  }

  /** Parses a client's text, or throws {@link MalformedDataException}. */
  public static FirstAcceptance decode(String text) {
    ByteReader input;
    try {
      input = new ByteReader(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("the text is not base64url", e);
    }
    int formatVersion = input.readVersion(FORMAT_VERSION, "observations");
    String site = input.readString();
    int procedureVersion = (int) input.readVarint();
    boolean wasDeferred = input.readByte() != 0;
    byte[] observed = input.readBytes();
    byte[] choice = formatVersion == 1 ? null : input.readBytes();
    if (choice != null && choice.length > ExecutionLimits.MAX_RESULT_BYTES) {
      throw new MalformedDataException(
          "the choice exceeds " + ExecutionLimits.MAX_RESULT_BYTES + " bytes");
    }
    // Release 0.6.0 ignores these last bytes.
    byte[] proof = input.hasRemaining() ? input.readRaw(AcceptanceKey.PROOF_BYTES) : null;
    if (observed.length == 0) {
      return new FirstAcceptance(site, procedureVersion, wasDeferred, null, choice, proof);
    }
    Values.validate(observed);
    if (observed[0] != Encoding.LIST
        || observed.length > ExecutionLimits.MAX_RESULT_BYTES + Encoding.MAX_HEADER_BYTES) {
      throw new MalformedDataException(
          "the values are not a list of at most " + ExecutionLimits.MAX_RESULT_BYTES + " bytes");
    }
    return new FirstAcceptance(site, procedureVersion, wasDeferred, observed, choice, proof);
  }

  public FirstAcceptance withoutChoice() {
    return new FirstAcceptance(site, procedureVersion, wasDeferred, observed, null, proof);
  }

  public String encode() {
    ByteWriter output = new ByteWriter(32);
    output.writeByte(choice == null ? 1 : FORMAT_VERSION);
    output.writeString(site);
    output.writeVarint(procedureVersion);
    output.writeByte(wasDeferred ? 1 : 0);
    output.writeBytes(observed == null ? new byte[0] : observed);
    if (choice != null) {
      output.writeBytes(choice);
    }
    if (proof != null) {
      output.writeRaw(proof);
    }
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }

  /**
   * Returns {@code copy}, a write that has just been created, with these facts. The site counts
   * only with its proof, if {@code caller} could have sent the write there, or for a retry, whose
   * site is read from its stored original. The values count only for a version that observes and
   * chooses as theirs does.
   */
  public Write applyTo(Write copy, Catalog catalog, Caller caller) {
    AcceptanceKey key = catalog.getAcceptanceKey();
    boolean isProven = key != null && proof != null && key.isProof(copy, site, proof);
    boolean isSiteValid =
        catalog.getSite(site) != null
            && (isProven
                || copy.getRetry() != null
                || caller.isValidAt(site)
                || (key != null && proof != null && key.isFormerProof(copy, site, proof)));
    Write marked = copy.withFirstCopy(isSiteValid ? site : copy.getSite(), wasDeferred);
    marked = isProven ? AcceptanceKey.applyProof(marked, Objects.requireNonNull(proof)) : marked;
    if (losesInputs(catalog, copy)) {
      return marked;
    }
    marked = observed == null ? marked : marked.withObserved(observed);
    return choice == null || !copy.hasFeature(WriteFeature.CHOICES)
        ? marked
        : marked.withExtension(WriteExtension.CHOICE, choice);
  }

  /**
   * Returns whether the version of {@code copy} cannot take these observed values or this choice.
   */
  boolean losesInputs(Catalog catalog, Write copy) {
    return (observed != null || choice != null)
        && procedureVersion != copy.getProcedureVersion()
        && !hasSameInputs(catalog, copy);
  }

  private boolean hasSameInputs(Catalog catalog, Write copy) {
    ProcedureRecord called = catalog.getProcedure(copy);
    ProcedureRecord first =
        procedureVersion < 1 ? null : catalog.getProcedure(copy.getProcedure(), procedureVersion);
    if (called == null || first == null) {
      return false;
    }
    Map<String, ?> calledFields = Values.toJavaMap(called.definition());
    Map<String, ?> firstFields = Values.toJavaMap(first.definition());
    return Stream.of("observe", "choose")
        .allMatch(name -> Objects.equals(calledFields.get(name), firstFields.get(name)));
  }
}
