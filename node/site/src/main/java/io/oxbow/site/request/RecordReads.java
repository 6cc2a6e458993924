package io.oxbow.site.request;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replay.TentativeValue;
import io.oxbow.replication.state.Effect;
import io.oxbow.runtime.Metrics;
import io.oxbow.service.CommittedReads;
import io.oxbow.service.DetachedScan;
import io.oxbow.service.DryRun;
import io.oxbow.service.ReadService;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.Responders;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.site.replica.PublishedView;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves reads of records under the session guarantees. Owned by the main loop. */
public final class RecordReads {

  /** A peer's write normally arrives well within this fraction of the wait. */
  private static final int FORWARDING_DELAY_DIVISOR = 10;

  /** A page of this size takes less time than two thread switches. */
  private static final int MAX_SMALL_PAGE_RECORDS = 100;

  /** The size of a page that the worker cannot take. */
  private static final int MAX_LOOP_PAGE_RECORDS = 1000;

  private final RequestSupport support;
  private final Metrics.Counter forwardedReads;
  private final PublishedView published;

  public RecordReads(RequestSupport support) {
    this.support = support;
    this.published = support.published();
    forwardedReads =
        support
            .environment()
            .getMetrics()
            .getCounter(
                "site_forwarded_reads",
                "Reads that a peer answered, because only it covered the token");
  }

  public boolean isCoveredTentatively(SessionToken token) {
    return support.guarantees().isCovered(token, /* tentative= */ true);
  }

  public void getRecord(
      RequestContext context, RecordKey key, ReadView view, Responder<RecordResult> responder) {
    serveRead(
        context,
        key.getPartition(),
        key,
        view,
        () -> null,
        () -> readRecord(key, view),
        () -> support.commitGroup().getRecord(context, key, view, responder),
        (peer, peerResponder) -> peer.getRecord(context, key, view, peerResponder),
        responder);
  }

  public void scanRecords(
      RequestContext context, ScanRequest request, Responder<RecordPage> responder) {
    this.<PendingPage<RecordPage>>serveRead(
        context,
        request.partition(),
        /* key= */ null,
        request.view(),
        () -> checkScan(request),
        () -> startScan(request),
        () -> support.commitGroup().scanRecords(context, request, responder),
        (peer, peerResponder) ->
            peer.scanRecords(
                context,
                request,
                Responders.create(
                    (page, token) -> peerResponder.respond(new PendingPage<>(page), token),
                    peerResponder::refuse)),
        Responders.create(
            (pending, token) -> pending.awaitPage(page -> responder.respond(page, token)),
            responder::refuse));
  }

  /** {@code predict} runs a write after the published tail. */
  public void dryRunWrite(
      RequestContext context,
      WriteRequest request,
      Function<Write, Execution> predict,
      Responder<DryRun> responder) {
    Supplier<DryRun.Answer> run =
        () ->
            DryRun.execute(
                new DryRun.Inputs(
                    support.identity().siteName(),
                    published.getPrefix().getCatalog(),
                    published.getCsn(),
                    this::readTentativeRow,
                    support.environment().getClock().getWallClockMillis()),
                context.caller(),
                request,
                predict);
    new GuardedRead<>(
            context,
            /* key= */ null,
            /* tentative= */ true,
            Responders.create(
                (answer, token) -> answer.deliver(responder, token), responder::refuse),
            run)
        .start(() -> true, () -> null, () -> {});
  }

  public void resolveToken(RequestContext context, Responder<Long> responder) {
    new GuardedRead<>(
            context, /* key= */ null, /* tentative= */ false, responder, () -> published.getCsn())
        .start(() -> true, () -> null, () -> {});
  }

  /** Responds once the tentative view covers the token. */
  public void awaitTentativeView(RequestContext context, Responder<Long> responder) {
    new GuardedRead<>(context, /* key= */ null, /* tentative= */ true, responder, published::getCsn)
        .start(() -> true, () -> null, () -> {});
  }

  /** Runs {@code read} under the session guarantees, or refuses if the partition is not held. */
  <T> void readHeldPartition(
      RequestContext context,
      String partition,
      ReadView view,
      Supplier<@Nullable Refusal> check,
      Supplier<T> read,
      Responder<T> responder) {
    serveRead(
        context,
        partition,
        /* key= */ null,
        view,
        check,
        read,
        () -> responder.refuse(ChangeFeed.createPartitionNotHeld(partition)),
        /* readAtPeer= */ null,
        responder);
  }

  /** Reads a small page at once, and a large one on the worker, from the view as it is now. */
  private PendingPage<RecordPage> startScan(ScanRequest request) {
    RecordPage smallPage = scanLocally(request.withMaxLimit(MAX_SMALL_PAGE_RECORDS));
    // A page that another limit has ended early would be the same with any record limit.
    if (smallPage.next() == null
        || smallPage.records().size() < MAX_SMALL_PAGE_RECORDS
        || request.limit() <= MAX_SMALL_PAGE_RECORDS) {
      return new PendingPage<>(smallPage);
    }
    CommittedPrefix prefix = published.getPrefix();
    DetachedScan scan =
        support.pageReader().isBusy()
            ? null
            : DetachedScan.create(
                prefix.getState(),
                request,
                request.view() == ReadView.TENTATIVE
                    ? this::openOverlay
                    : _ -> Collections.emptyIterator(),
                this::findOverlayRow);
    if (scan == null) {
      return new PendingPage<>(scanLocally(request.withMaxLimit(MAX_LOOP_PAGE_RECORDS)));
    }
    PendingPage<RecordPage> pending = new PendingPage<>(null);
    support.pageReader().readPage(prefix, scan::readPage, pending::setPage);
    return pending;
  }

  RecordPage scanLocally(ScanRequest request) {
    return request.view() == ReadView.TENTATIVE
        ? CommittedReads.scanRecords(
            published.getPrefix().getState(),
            request,
            this::openOverlay,
            this::readTentativeRow,
            key -> readRecord(key, ReadView.TENTATIVE))
        : CommittedReads.scanRecords(published.getPrefix().getState(), request);
  }

  /** {@code key} is null unless the read is of one record. */
  private <T> void serveRead(
      RequestContext context,
      String partition,
      @Nullable RecordKey key,
      ReadView view,
      Supplier<@Nullable Refusal> checkLocally,
      Supplier<T> readLocally,
      Runnable readRemotely,
      @Nullable BiConsumer<ReadService, Responder<T>> readAtPeer,
      Responder<T> responder) {
    String site = support.identity().siteName();
    if (!CommittedReads.canRead(published.getPrefix().getCatalog(), site, partition)) {
      responder.refuse(Refusal.createReadForbidden(site, partition));
    } else if (view == ReadView.LATEST || !published.getPrefix().holdsPartition(partition)) {
      readRemotely.run();
    } else {
      GuardedRead<T> read =
          new GuardedRead<>(context, key, view == ReadView.TENTATIVE, responder, readLocally);
      read.start(() -> published.getPrefix().holdsPartition(partition), checkLocally, readRemotely);
      if (readAtPeer != null && view == ReadView.TENTATIVE) {
        read.scheduleForwarding(readAtPeer);
      }
    }
  }

  private @Nullable Refusal checkScan(ScanRequest request) {
    return CommittedReads.checkScan(published.getPrefix().getState(), request);
  }

  RecordResult readRecord(RecordKey key, ReadView view) {
    Effect tentative = view == ReadView.TENTATIVE ? findOverlayRow(key) : null;
    return CommittedReads.getRecord(
        published.getPrefix().getState(), key, tentative, this::readTentativeRow);
  }

  private @Nullable Effect findOverlayRow(RecordKey key) {
    TentativeValue tentative = published.findTentativeValue(key);
    return tentative == null ? null : new Effect(key, 0, tentative.value());
  }

  /**
   * Returns entries that give the record its value and may be exposed now, or null. A head holds
   * its body's hash, so its key stands for both.
   */
  private @Nullable VersionVector findDurableVector(RecordKey key) {
    VersionVector vector =
        support
            .recentAppends()
            .findDurableVector(
                key,
                published.getPublishedVector(),
                published.getReplayCount(),
                support.durability()::isExposable);
    return vector == null ? null : published.subtractCommitted(vector);
  }

  private byte @Nullable [] readTentativeRow(RecordKey key) {
    TentativeValue tentative = published.findTentativeValue(key);
    return tentative == null ? published.getPrefix().getState().readValue(key) : tentative.value();
  }

  private Iterator<Effect> openOverlay(RecordKey from) {
    Iterator<TentativeValue> values = published.scanTentativeValues(from);
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return values.hasNext();
      }

      @Override
      public Effect next() {
        TentativeValue value = values.next();
        return new Effect(value.key(), 0, value.value());
      }
    };
  }

  /** A read that waits until the view covers its token. */
  private final class GuardedRead<T> {
    private final RequestContext context;
    private final @Nullable RecordKey key;
    private final boolean tentative;
    private final Responder<T> responder;
    private final Supplier<T> read;
    private final long startNanos = support.tracer().getNowNanos();

    /** The request's token, or its equivalent once the commit group has resolved it. */
    private SessionToken token;

    private boolean answered;

    GuardedRead(
        RequestContext context,
        @Nullable RecordKey key,
        boolean tentative,
        Responder<T> responder,
        Supplier<T> read) {
      this.context = context;
      this.key = key;
      this.tentative = tentative;
      this.responder = responder;
      this.read = read;
      this.token = context.token();
    }

    /** {@code isHeld} is checked again, because a snapshot may drop the partition meanwhile. */
    void start(BooleanSupplier isHeld, Supplier<@Nullable Refusal> check, Runnable readRemotely) {
      support
          .waiters()
          .awaitView(
              support.getTokenWaitMillis(),
              () -> {
                if (answered) {
                  return true;
                }
                answered = support.guarantees().isCovered(token, tentative);
                if (answered && isHeld.getAsBoolean()) {
                  readAndRespond(check.get());
                } else if (answered) {
                  readRemotely.run();
                }
                return answered;
              },
              () -> {
                answered = true;
                responder.refuse(Refusal.createSessionAhead());
              });
      if (!answered) {
        support.scheduleTokenResolution(
            context, () -> !answered, csn -> token = context.token().resolveAt(csn));
      }
    }

    /** Asks the site's other nodes if the view does not cover the token soon. */
    void scheduleForwarding(BiConsumer<ReadService, Responder<T>> readAtPeer) {
      if (!answered) {
        long delayMillis = support.settings().siteSessionWaitMillis() / FORWARDING_DELAY_DIVISOR;
        support.environment().getMainLoop().schedule(delayMillis, () -> forwardRead(readAtPeer));
      }
    }

    private void forwardRead(BiConsumer<ReadService, Responder<T>> readAtPeer) {
      if (!answered) {
        for (ReadService peer : support.peerReads().listServices()) {
          readAtPeer.accept(peer, Responders.create(this::respondFromPeer, _ -> {}));
        }
      }
    }

    private void respondFromPeer(T value, SessionToken issued) {
      if (!answered) {
        answered = true;
        forwardedReads.increment();
        responder.respond(value, issued);
      }
    }

    private void readAndRespond(@Nullable Refusal refusal) {
      if (refusal != null) {
        responder.refuse(refusal);
        return;
      }
      long coveredNanos = support.tracer().getNowNanos();
      T result = read.get();
      long executedNanos = support.tracer().getNowNanos();
      Responder<T> tracingResponder =
          Responders.create(
              (value, issued) -> {
                support.tracer().recordRead(startNanos, coveredNanos, executedNanos);
                responder.respond(value, issued);
              },
              responder::refuse);
      VersionVector durable = tentative && key != null ? findDurableVector(key) : null;
      if (durable != null) {
        tracingResponder.respond(result, support.guarantees().issueReadToken(token, durable));
      } else {
        SessionToken issued = support.guarantees().issueReadToken(token, tentative);
        support.respondWhenDurable(result, issued, tentative, tracingResponder);
      }
    }
  }
}
