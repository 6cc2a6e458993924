package io.oxbow.server.witness;

import io.oxbow.commit.CommitNode;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the catalog's revocations from the leader to each witness, when the catalog changes and
 * when a link opens. Owned by the main loop.
 */
public final class RevocationSender implements MessageLink.Handler {
  private static final long INTERVAL_MILLIS = 500;

  private final Environment environment;
  private final CommitNode member;
  private final Supplier<List<String>> witnessNames;
  private final Executor reader;
  private final Map<String, MessageLink> linksByWitness = new HashMap<>();
  private @Nullable Catalog encodedCatalog;
  private @Nullable Envelope revocations;

  public RevocationSender(
      Environment environment, CommitNode member, Supplier<List<String>> witnessNames) {
    this.environment = environment;
    this.member = member;
    this.witnessNames = witnessNames;
    reader = environment.createWorkerPool("revocation-reader", 1);
  }

  public void scheduleRefresh() {
    environment.getMainLoop().schedule(INTERVAL_MILLIS, this::refreshRevocations);
  }

  @Override
  public void onOpen(MessageLink link) {
    if (revocations != null) {
      link.send(revocations.toBuilder());
    }
  }

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    link.close();
  }

  @Override
  public void onClose(MessageLink link) {
    linksByWitness.remove(link.getPeerName(), link);
  }

  private void refreshRevocations() {
    List<String> names = member.isReadyLeader() ? witnessNames.get() : List.of();
    linksByWitness.values().stream()
        .filter(link -> !names.contains(link.getPeerName()))
        .forEach(MessageLink::close);
    Catalog catalog = member.getCatalog();
    if (names.isEmpty() || catalog.equals(encodedCatalog)) {
      connectLinks(names);
      return;
    }
    reader.execute(
        () -> {
          Envelope encoded = member.readState(WitnessRevocations::encodeRevocations);
          environment
              .getMainLoop()
              .execute(
                  () -> {
                    encodedCatalog = catalog;
                    revocations = encoded;
                    linksByWitness.values().forEach(this::onOpen);
                    connectLinks(names);
                  });
        });
  }

  private void connectLinks(List<String> names) {
    for (String name : names) {
      linksByWitness.computeIfAbsent(
          name,
          _ ->
              MessageLink.connect(
                  environment,
                  environment.getMainLoop(),
                  MessageLink.Timeouts.DEFAULT,
                  name,
                  Channel.REVOCATIONS,
                  this));
    }
    scheduleRefresh();
  }
}
