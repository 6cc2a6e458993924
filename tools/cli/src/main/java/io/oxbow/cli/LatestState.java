package io.oxbow.cli;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.StatusReply;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.RefusedException;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.fleet.Polling;
import java.time.Duration;

/** Keeps a command from reporting the state of a node that is cut off or late as the fleet's. */
public final class LatestState {
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(10);

  private LatestState() {}

  /**
   * Returns a client whose reads include every commit so far. At a site that cannot learn the
   * latest CSN, it says so, and the reads show what the site has.
   */
  public static OxbowClient createClient(Connection connection, Output output) {
    OxbowClient client = connection.createClient();
    StatusReply status = client.getStatus();
    if (status.site().equals(Catalog.HEADQUARTERS)) {
      var _ = client.getFleetReader().readLatestCsn();
    } else if (!status.details().path("site_connected").asBoolean() || !tryReadLatestCsn(client)) {
      output.printProgress(
          "%s gets no answer from the commit group. This is its own state, which can lack commits."
              .formatted(status.name()));
    }
    return client;
  }

  /** A group that waits for its witnesses keeps its sites connected, and gives no read index. */
  private static boolean tryReadLatestCsn(OxbowClient client) {
    try {
      var _ = client.getFleetReader().readLatestCsn();
      return true;
    } catch (RefusedException e) {
      if (!e.hasCode(ErrorCode.COMMIT_UNREACHABLE)) {
        throw e;
      }
      return false;
    }
  }

  /** Returns the status of a member that has applied every commit so far. */
  public static StatusReply fetchMemberStatus(OxbowClient client) {
    long csn = client.getFleetReader().readLatestCsn();
    // Any member answers for its status, whatever the session token says.
    var _ = Polling.waitUntil(APPLY_TIMEOUT, () -> client.getStatus().csn() >= csn);
    StatusReply status = client.getStatus();
    if (status.csn() < csn) {
      throw new CommandException(status.name() + " has not applied CSN " + csn);
    }
    return status;
  }
}
