package io.oxbow.engine;

import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Where a write was first acknowledged, and what that node observed. The client gets it with the
 * acknowledgement and sends it with a retry, so that a copy at another node acts on the same state
 * as the first, whichever of them commits.
 *
 * @param observed an encoded list, or null if the node observed nothing
 */
public record FirstAcceptance(
    String site, int procedureVersion, boolean wasDeferred, byte @Nullable [] observed) {
  private static final int FORMAT_VERSION = 1;

  /** Returns null if a copy of {@code accepted}, a write with its prediction, needs nothing. */
  public static @Nullable FirstAcceptance fromWrite(Write accepted) {
    byte[] observed = accepted.getObserved();
    boolean wasDeferred =
        accepted.wasFirstCopyDeferred() || accepted.getPredictedOutcome() == Outcome.DEFERRED;
    return observed == null && !accepted.mayChangeRecords()
        ? null
        : new FirstAcceptance(
            accepted.getFirstSite(), accepted.getProcedureVersion(), wasDeferred, observed);
  }

  /** Parses a client's text, or throws {@link MalformedDataException}. */
  public static FirstAcceptance decode(String text) {
    ByteReader input;
    try {
      input = new ByteReader(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("the text is not base64url", e);
    }
    var _ = input.readVersion(FORMAT_VERSION, "observations");
    String site = input.readString();
    int procedureVersion = (int) input.readVarint();
    boolean wasDeferred = input.readByte() != 0;
    byte[] observed = input.readBytes();
    if (observed.length == 0) {
      return new FirstAcceptance(site, procedureVersion, wasDeferred, null);
    }
    Values.validate(observed);
    if (observed[0] != Encoding.LIST
        || observed.length > ExecutionLimits.MAX_RESULT_BYTES + Encoding.MAX_HEADER_BYTES) {
      throw new MalformedDataException(
          "the values are not a list of at most " + ExecutionLimits.MAX_RESULT_BYTES + " bytes");
    }
    return new FirstAcceptance(site, procedureVersion, wasDeferred, observed);
  }

  public String encode() {
    ByteWriter output = new ByteWriter(32);
    output.writeByte(FORMAT_VERSION);
    output.writeString(site);
    output.writeVarint(procedureVersion);
    output.writeByte(wasDeferred ? 1 : 0);
    output.writeBytes(observed == null ? new byte[0] : observed);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }

  /**
   * Returns {@code copy}, a write that has just been created, with these facts. The site counts
   * only if {@code caller} could have sent the write there, or for a retry, whose site is read from
   * its stored original. The values count only for their version.
   */
  public Write applyTo(Write copy, Catalog catalog, Caller caller) {
    boolean isSiteValid =
        catalog.getSite(site) != null && (copy.getRetry() != null || caller.isValidAt(site));
    Write marked = copy.withFirstCopy(isSiteValid ? site : copy.getSite(), wasDeferred);
    return observed == null || procedureVersion != copy.getProcedureVersion()
        ? marked
        : marked.withObserved(observed);
  }
}
