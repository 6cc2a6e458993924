package io.oxbow.bench.load;

import io.oxbow.checker.history.HistoryEvent.SessionSite;

/** One scanner: a session's state and the three kinds of request that use it. */
final class ScannerSession {
  final String name;
  final SessionRoute route;
  final Outbox outbox;
  final WriteSender writeSender;
  final ReadSender readSender;
  final VerdictReceiver verdictReceiver;

  ScannerSession(String name, SiteContext site) {
    this.name = name;
    this.route = new SessionRoute(site, this::handleNodeChange);
    this.outbox = new Outbox(site);
    this.writeSender = new WriteSender(name, site, route, outbox);
    this.readSender = new ReadSender(name, site, route, outbox);
    this.verdictReceiver = new VerdictReceiver(name, route, outbox, writeSender);
    if (site.kind() != ClientKind.ROAMING) {
      site.worker()
          .runTask(() -> site.worker().history().accept(new SessionSite(name, site.name(), false)));
    }
  }

  private void handleNodeChange() {
    verdictReceiver.handleNodeChange();
  }
}
