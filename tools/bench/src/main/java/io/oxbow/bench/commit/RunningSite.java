package io.oxbow.bench.commit;

import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.runtime.EventLoop;

/** The parts of one stand-in site. Any thread may call its methods. */
record RunningSite(
    int index,
    EventLoop loop,
    ShapedNetwork network,
    StandInSite standIn,
    WriteSources.Source writes,
    BlockSource source) {

  String getName() {
    return WorkloadShape.getSiteName(index);
  }

  long getCsn() {
    return standIn.getTail().getCsn();
  }

  long getCommittedTimestamp() {
    return standIn.getTail().getCommittedTimestamp();
  }

  /** Returns the entries without a verdict. No other thread may be accepting writes. */
  long countTentativeEntries() {
    return source.getTimestamp() - getCommittedTimestamp();
  }

  void setConnected(boolean connected) {
    loop.execute(() -> standIn.setConnected(connected));
  }

  void addBlock(BlockSource.StampedBlock block) {
    loop.execute(() -> standIn.addBlock(block));
  }
}
