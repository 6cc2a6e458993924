package io.oxbow.witness;

import com.google.protobuf.ByteString;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.witness.wire.Entry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Ships a log that consists of one start record, as a leader would. Owned by the client's loop. */
final class StartRecordAppend implements WitnessClient.Operation, EntrySource, WitnessShipper.Host {
  private final EventLoop loop;
  private final List<String> names;
  private final Predicate<String> isCredentialRevoked;
  private final Branch branch;
  private final Entry entry;
  private final boolean foundsWitnesses;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private final WitnessShipper shipper;

  StartRecordAppend(
      Environment environment,
      EventLoop loop,
      List<String> names,
      Predicate<String> isCredentialRevoked,
      Lineage lineage,
      byte[] command,
      boolean foundsWitnesses) {
    this.loop = loop;
    this.names = names;
    this.isCredentialRevoked = isCredentialRevoked;
    this.branch = lineage.getLast();
    this.entry = Entry.newBuilder().setCommand(ByteString.copyFrom(command)).build();
    this.foundsWitnesses = foundsWitnesses;
    this.shipper = new WitnessShipper(environment, loop, lineage, this, this);
  }

  CompletableFuture<Void> getResult() {
    return result;
  }

  @Override
  public boolean advance() {
    shipper.advance();
    if (shipper.getWitnessedIndex() == getCommitIndex()) {
      shipper.close();
      result.complete(null);
    }
    return result.isDone();
  }

  @Override
  public void cancel() {
    failWith(WitnessClient.createClosedError());
  }

  @Override
  public long getBaseIndex() {
    return branch.baseIndex();
  }

  @Override
  public long getCommitIndex() {
    return branch.baseIndex() + 1;
  }

  @Override
  public long getLastIndex() {
    return getCommitIndex();
  }

  @Override
  public List<Entry> readEntries(long firstIndex, long maxIndex) {
    return List.of(entry);
  }

  @Override
  public List<String> listWitnesses() {
    return names;
  }

  @Override
  public boolean isCredentialRevoked(String credentialId) {
    return isCredentialRevoked.test(credentialId);
  }

  @Override
  public boolean isFounding() {
    return foundsWitnesses;
  }

  @Override
  public long getOldestBackupIndex() {
    return 0;
  }

  @Override
  public long getExecutedCsn() {
    return 0;
  }

  @Override
  public void onChange() {
    loop.execute(this::advance);
  }

  @Override
  public void onFenced(int generation) {
    failLater(
        "generation %d is fenced: a witness has promised generation %d"
            .formatted(branch.generation(), generation));
  }

  @Override
  public void onUnknownEntry(String witness, long index) {
    failLater(
        "%s already has entry %d of generation %d, expected only the start record %d"
            .formatted(witness, index, branch.generation(), getCommitIndex()));
  }

  private void failLater(String reason) {
    loop.execute(() -> failWith(new WitnessException(reason)));
  }

  private void failWith(WitnessException failure) {
    shipper.close();
    result.completeExceptionally(failure);
  }
}
