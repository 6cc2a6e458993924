package io.oxbow.server.http;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Protocol;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.service.ForkCheck;
import io.oxbow.service.Refusal;
import io.oxbow.service.SessionToken;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one request's session tokens and cursor from crossing a restore unnoticed. A read is
 * refused. Any other request is served without read guarantees, so that scanners keep working, and
 * gets a token that is still beyond the fork point. Owned by the main loop.
 */
final class ForkGuard {
  /** Not merged, because a token of the new history would hide the others' CSNs. */
  private final List<SessionToken> requestTokens = new ArrayList<>();

  private long cursorCsn;
  private Requirement requirement = Requirement.NONE;
  private @Nullable RestoreRecord tokenFork;
  private long forkedTokenCsn;

  /** When a token from beyond the fork point refuses the request. */
  enum Requirement {
    NONE,
    /** For a write, which a later refusal could not undo. */
    BEFORE_SERVING,
    BEFORE_AND_AFTER_SERVING
  }

  /** A {@code history_forked} refusal, and its {@code fork_csn}. */
  record Violation(Refusal refusal, long forkCsn) {}

  void addToken(SessionToken token) {
    requestTokens.add(token);
  }

  void dropReadGuarantees() {
    requestTokens.clear();
  }

  void requireReadGuarantees(Requirement requirement) {
    this.requirement = requirement;
  }

  /** Marks the request as a read that continues after {@code csn}. */
  void requireCursor(long csn) {
    cursorCsn = csn;
    requirement = Requirement.BEFORE_AND_AFTER_SERVING;
  }

  /**
   * Call it before and after serving, since the node may follow a restore while a request waits.
   */
  @Nullable Violation checkRequest(Restores restores) {
    boolean requiresReadGuarantees = requirement != Requirement.NONE;
    if (requirement == Requirement.BEFORE_SERVING) {
      requirement = Requirement.NONE;
    }
    for (int index = 0; index < requestTokens.size() && tokenFork == null; index++) {
      tokenFork = ForkCheck.findFork(restores, requestTokens.get(index));
      forkedTokenCsn = requestTokens.get(index).csn();
    }
    RestoreRecord cursorFork = ForkCheck.findFork(restores, cursorCsn);
    if (cursorFork != null) {
      return createViolation(
          cursorFork,
          cursorCsn,
          "after",
          "after=" + cursorCsn + " names a lost commit; read the current state again");
    }
    return tokenFork != null && requiresReadGuarantees
        ? createViolation(
            tokenFork,
            forkedTokenCsn,
            Protocol.SESSION_TOKEN_HEADER,
            "the session token may cover lost writes; send drop_read_guarantees=true to continue")
        : null;
  }

  /** Returns the token with which the node serves the request. */
  SessionToken toServiceToken(SessionToken token) {
    return tokenFork == null ? token : token.dropReadGuarantees();
  }

  /** Returns the token for the response. */
  SessionToken toClientToken(SessionToken token) {
    return tokenFork == null
        ? token
        : new SessionToken(
            Math.max(forkedTokenCsn, tokenFork.forkCsn() + 1),
            token.readVector(),
            token.commitVector(),
            token.marks(),
            token.suspensionVersion(),
            token.hasSiteWrites(),
            token.droppedCsn());
  }

  private static Violation createViolation(
      RestoreRecord fork, long csn, String field, String consequence) {
    String message =
        "the commit group was restored from a backup at CSN "
            + fork.forkCsn()
            + ", so "
            + consequence;
    // A generation that this history does not descend from may have left it at any CSN.
    boolean isAncestor = Histories.getGeneration(csn) == Histories.getGeneration(fork.forkCsn());
    return new Violation(
        new Refusal(ErrorCode.HISTORY_FORKED, message, field, 0), isAncestor ? fork.forkCsn() : 0);
  }
}
