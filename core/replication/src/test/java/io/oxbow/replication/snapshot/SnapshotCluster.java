package io.oxbow.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.storage.StoreOptions;
import io.oxbow.testkit.SimulatedCrash;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A committed history, senders that hold prefixes of it, and one receiver, on simulated links. */
final class SnapshotCluster {
  static final long HISTORY_ID = 7;

  final Simulation simulation;
  final SnapshotSettings settings;

  /** The effect of CSN n is at index n - 1. */
  final List<Effect> history = new ArrayList<>();

  final Receiver receiver;

  SnapshotCluster(long seed, SnapshotSettings settings) {
    simulation = new Simulation(seed);
    this.settings = settings;
    receiver = new Receiver(simulation.addNode("receiver", "site"));
    receiver.startProcess();
  }

  /** Commits a put, or a deletion if {@code value} is null. */
  void commit(String partition, String key, byte[] value) {
    history.add(new Effect(RecordKey.of(partition, key), history.size() + 1, value));
  }

  /** Returns the live records that a replica at {@code position} must hold. */
  List<Effect> computeExpectedRecords(Position position) {
    NavigableMap<RecordKey, Effect> records = new TreeMap<>();
    listEffects(0, position).forEach(effect -> records.put(effect.key(), effect));
    return records.values().stream().filter(effect -> !effect.isDeletion()).toList();
  }

  private List<RecordKey> listChangedKeys(Position from, Position to) {
    List<Effect> before = computeExpectedRecords(from);
    List<Effect> after = computeExpectedRecords(to);
    Set<Effect> unchanged = new HashSet<>(before);
    unchanged.retainAll(new HashSet<>(after));
    return Stream.concat(before.stream(), after.stream())
        .filter(effect -> !unchanged.contains(effect))
        .map(Effect::key)
        .toList();
  }

  List<Effect> listEffects(long afterCsn, Position position) {
    return history.subList((int) afterCsn, (int) position.getCsn()).stream()
        .filter(effect -> position.getPartitionsList().contains(effect.key().getPartition()))
        .toList();
  }

  static Position createPosition(long csn, String... partitions) {
    return Position.newBuilder()
        .setHistoryId(HISTORY_ID)
        .setCsn(csn)
        .addAllPartitions(List.of(partitions))
        .build();
  }

  static List<Effect> readAll(StateView view) {
    List<Effect> effects = new ArrayList<>();
    KeyRange everything = new KeyRange(new byte[0], new byte[] {(byte) 0xff});
    try (StateCursor cursor = view.openCursor(everything, StateCursor.Direction.ASCENDING)) {
      for (Effect effect; (effect = cursor.readNext()) != null; ) {
        effects.add(effect);
      }
    }
    return effects;
  }

  /** Checks the live records, and that every deletion after the horizon has its tombstone. */
  void checkView(StateView view) {
    List<Effect> actual = readAll(view);
    assertThat(actual.stream().filter(effect -> !effect.isDeletion()).toList())
        .as("records at CSN %d, seed %d", view.getPosition().getCsn(), simulation.getSeed())
        .isEqualTo(computeExpectedRecords(view.getPosition()));
    NavigableMap<RecordKey, Effect> recent = new TreeMap<>();
    listEffects(view.getTombstoneHorizon(), view.getPosition())
        .forEach(effect -> recent.put(effect.key(), effect));
    recent.values().removeIf(effect -> !effect.isDeletion());
    assertThat(actual).as("seed %d", simulation.getSeed()).containsAll(recent.values());
  }

  Sender addSender(String name) {
    return new Sender(simulation.addNode(name, "hq"));
  }

  final class Sender {
    final SimulatedNode node;
    final CommittedStore store;
    final SnapshotSource source;
    Predicate<String> isAllowed = _ -> true;
    UnaryOperator<SnapshotChunk> alterChunk = chunk -> chunk;

    Sender(SimulatedNode node) {
      this.node = node;
      Environment environment = node.start();
      store = new CommittedStore(node.getDisk().openStore("state", StoreOptions.forSiteNode()));
      source =
          new SnapshotSource(
              environment,
              environment.getMainLoop(),
              environment.createWorkerPool("scan", 2),
              settings,
              csn ->
                  csn <= getCsn()
                      ? CompletableFuture.completedFuture(store.openView())
                      : new CompletableFuture<>());
      MessageLink.listen(
          environment,
          environment.getMainLoop(),
          MessageLink.Timeouts.DEFAULT,
          Channel.FEED,
          _ -> new SenderHandler());
      advanceTo(history.size());
    }

    long getCsn() {
      return store.getPosition().getCsn();
    }

    void advanceTo(long csn) {
      store.apply(history.subList((int) getCsn(), (int) csn), createPosition(csn));
    }

    private final class SenderHandler implements MessageLink.Handler {
      private SnapshotSender sender;

      @Override
      public void onOpen(MessageLink link) {
        sender =
            source.openSender(
                isAllowed,
                link::getMessageBytes,
                chunk ->
                    link.send(Envelope.newBuilder().setSnapshotChunk(alterChunk.apply(chunk))));
      }

      @Override
      public void onMessage(MessageLink link, Envelope message) {
        sender.onRequest(message.getSnapshotRequest());
      }

      @Override
      public void onClose(MessageLink link) {
        sender.close();
      }
    }
  }

  final class Receiver implements SnapshotReceiver.Listener, MessageLink.Handler {
    final SimulatedNode node;
    final List<Position> installed = new ArrayList<>();
    final List<String> refusals = new ArrayList<>();
    CommittedStore store;
    SnapshotReceiver snapshots;
    int recoveredInstallationCount;
    private MessageLink link;
    private Position target;
    private Position initialPosition;

    Receiver(SimulatedNode node) {
      this.node = node;
    }

    /** Starts the process, again and again if an armed crash interrupts its recovery. */
    void startProcess() {
      link = null;
      while (!node.isRunning()) {
        Environment environment = node.start();
        try {
          store = new CommittedStore(node.getDisk().openStore("state", StoreOptions.forSiteNode()));
          if (store.getUnfinishedInstallation() != null) {
            recoveredInstallationCount++;
          }
          SnapshotReceiver.recoverInstallation(node.getDisk(), store);
          snapshots =
              new SnapshotReceiver(
                  environment,
                  node.getDisk(),
                  store,
                  environment.getMainLoop(),
                  environment.createLoop("store"),
                  settings,
                  this);
        } catch (SimulatedCrash e) {
          assertThat(node.isRunning()).isFalse();
        }
      }
    }

    void connect(Sender sender, Position target) {
      disconnect();
      this.target = target;
      Environment environment = node.getEnvironment();
      link =
          MessageLink.connect(
              environment,
              environment.getMainLoop(),
              MessageLink.Timeouts.DEFAULT,
              sender.node.getName(),
              Channel.FEED,
              this);
    }

    void disconnect() {
      if (link != null) {
        link.close();
        link = null;
        snapshots.stopTransfer();
      }
    }

    /** Connects, and runs until the transfer has been installed or refused. */
    void runTransfer(Sender sender, Position target) {
      int resultCount = installed.size() + refusals.size();
      connect(sender, target);
      simulation.runUntil(() -> installed.size() + refusals.size() > resultCount, 120_000);
    }

    void checkState() {
      try (StateView view = store.openView()) {
        checkView(view);
      }
    }

    @Override
    public void onInstalled(Position position, ChangedKeys changedKeys) {
      if (changedKeys != null) {
        List<RecordKey> expectedKeys = listChangedKeys(initialPosition, position);
        if (changedKeys.getListedKeys() != null) {
          assertThat(changedKeys.getListedKeys())
              .as("changed keys, seed %d", simulation.getSeed())
              .containsAll(expectedKeys);
        }
        assertThat(expectedKeys)
            .as("hashes of changed keys, seed %d", simulation.getSeed())
            .allMatch(changedKeys::mayContainKey);
      }
      assertThat(store.getDurablePosition()).isEqualTo(position);
      installed.add(position);
    }

    @Override
    public void onRefused(String reason) {
      refusals.add(reason);
    }

    @Override
    public void onOpen(MessageLink opened) {
      initialPosition = store.getPosition();
      snapshots.startTransfer(
          target, request -> opened.send(Envelope.newBuilder().setSnapshotRequest(request)));
    }

    @Override
    public void onMessage(MessageLink source, Envelope message) {
      snapshots.onChunk(message.getSnapshotChunk());
    }

    @Override
    public void onClose(MessageLink closed) {
      if (closed.equals(link)) {
        disconnect();
      }
    }
  }
}
