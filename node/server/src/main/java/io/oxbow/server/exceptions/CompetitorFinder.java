package io.oxbow.server.exceptions;

import io.oxbow.engine.analysis.ContestedRecords;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.Verdict;
import io.oxbow.runtime.EventLoop;
import io.oxbow.service.ChangeWindow;
import io.oxbow.service.NodeService;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionToken;
import io.oxbow.service.SiteChange;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the writes that overturned the predictions of exceptions. Committing records nothing for
 * this: the commit group searches its write log when an exception is first shown. An exception
 * whose search fails or is slow is shown without competitors, and searched again later. The main
 * loop calls it, and one worker owns its state.
 */
public final class CompetitorFinder {
  /** How long one response waits for searches. */
  public static final long TIMEOUT_MILLIS = 1_500;

  private static final int MAX_CACHED_WINDOW_COUNT = 20_000;

  private final NodeService service;
  private final EventLoop loop;
  private final Executor worker;
  private final ContestedRecords contestedRecords = new ContestedRecords();

  /** A window lies in the committed past, so its changes are final. */
  private final SequencedMap<ChangeWindow, List<SiteChange>> changesByWindow =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  public CompetitorFinder(NodeService service, EventLoop loop, Executor worker) {
    this.worker = worker;
    this.service = service;
    this.loop = loop;
  }

  /**
   * Calls {@code onComplete} once on the main loop, with the competitors of {@code entries} by
   * their CSN.
   */
  public void findCompetitors(
      Caller caller,
      List<ExceptionEntry> entries,
      long timeoutMillis,
      Consumer<Map<Long, List<CompetingWrite>>> onComplete) {
    Catalog catalog = service.getCatalog();
    worker.execute(() -> searchWindows(caller, catalog, entries, timeoutMillis, onComplete));
  }

  private void searchWindows(
      Caller caller,
      Catalog catalog,
      List<ExceptionEntry> entries,
      long timeoutMillis,
      Consumer<Map<Long, List<CompetingWrite>>> onComplete) {
    List<List<ChangeWindow>> windows =
        entries.stream().map(entry -> listWindows(catalog, entry)).toList();
    List<ChangeWindow> missing =
        windows.stream()
            .flatMap(List::stream)
            .filter(window -> changesByWindow.get(window) == null)
            .distinct()
            .limit(ChangeWindow.MAX_COUNT)
            .toList();
    // Emptied by its first run, so that the timer does not keep the entries in memory.
    AtomicReference<@Nullable Runnable> pendingCompletion =
        new AtomicReference<>(
            () -> {
              Map<Long, List<CompetingWrite>> competitors = collectCompetitors(entries, windows);
              loop.execute(() -> onComplete.accept(competitors));
            });
    Runnable completion =
        () -> Optional.ofNullable(pendingCompletion.getAndSet(null)).ifPresent(Runnable::run);
    if (missing.isEmpty() || timeoutMillis <= 0) {
      completion.run();
      return;
    }
    loop.execute(
        () -> {
          loop.schedule(timeoutMillis, () -> worker.execute(completion));
          service.listSiteChanges(
              new RequestContext(caller, SessionToken.EMPTY),
              missing,
              Responders.create(
                  (changes, _) ->
                      worker.execute(
                          () -> {
                            cacheChanges(missing, changes);
                            completion.run();
                          }),
                  _ -> worker.execute(completion)));
        });
  }

  /**
   * A write that was predicted to fail has lost nothing, and a reason may name the winner itself.
   */
  private List<ChangeWindow> listWindows(Catalog catalog, ExceptionEntry entry) {
    Write write = entry.write();
    Verdict verdict = entry.verdict();
    if (!entry.isReadable()
        || entry.getPredictedOutcome() == Outcome.CONFLICT
        || !write.differsFromPrediction(verdict.outcome(), verdict.detail())) {
      return List.of();
    }
    Set<RecordKey> keys = new LinkedHashSet<>();
    if (verdict.outcome() == Outcome.CONFLICT) {
      Map<?, ?> details = entry.getReasonDetails();
      if (details.get("site") instanceof String
          || !(details.get("partition") instanceof String partition)
          || !(details.get("key") instanceof String key)) {
        return List.of();
      }
      Stream.ofNullable(ContestedRecords.findKey(partition, key)).forEach(keys::add);
    }
    keys.addAll(contestedRecords.listKeys(catalog, write));
    return keys.stream()
        .map(key -> new ChangeWindow(key, write.getAcceptedCsn(), verdict.csn()))
        .toList();
  }

  private void cacheChanges(List<ChangeWindow> windows, List<List<SiteChange>> changes) {
    for (int index = 0; index < Math.min(windows.size(), changes.size()); index++) {
      changesByWindow.put(windows.get(index), changes.get(index));
    }
    while (changesByWindow.size() > MAX_CACHED_WINDOW_COUNT) {
      changesByWindow.pollFirstEntry();
    }
  }

  private Map<Long, List<CompetingWrite>> collectCompetitors(
      List<ExceptionEntry> entries, List<List<ChangeWindow>> windows) {
    Map<Long, List<CompetingWrite>> competitorsByCsn = new HashMap<>();
    for (int index = 0; index < entries.size(); index++) {
      // Some of an entry's windows alone could show one site as the winner, where several competed.
      if (changesByWindow.keySet().containsAll(windows.get(index))) {
        ExceptionEntry entry = entries.get(index);
        competitorsByCsn.putIfAbsent(
            entry.listed().getCsn(), listCompetitors(entry.write().getSite(), windows.get(index)));
      }
    }
    return competitorsByCsn;
  }

  private List<CompetingWrite> listCompetitors(String ownSite, List<ChangeWindow> windows) {
    Map<String, CompetingWrite> competitorsBySite = new LinkedHashMap<>();
    for (ChangeWindow window : windows) {
      for (SiteChange change : changesByWindow.getOrDefault(window, List.of())) {
        competitorsBySite.putIfAbsent(change.site(), new CompetingWrite(window.key(), change));
      }
    }
    competitorsBySite.remove(ownSite);
    return List.copyOf(competitorsBySite.values());
  }
}
