package io.oxbow.commit;

import static io.oxbow.commit.CommitRulesTest.createReceipt;
import static io.oxbow.commit.WriteLogTest.addReceipts;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.LogFilter;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.Entry;
import io.oxbow.replication.Verdict;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.service.ChangePage;
import io.oxbow.service.ChangeWindow;
import io.oxbow.service.HistoryPage;
import io.oxbow.service.HistoryRequest;
import io.oxbow.service.LogPage;
import io.oxbow.service.LogRequest;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionToken;
import io.oxbow.service.SiteChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages of the write log, as a member serves them. */
final class LogReadsTest {
  private static final LogFilter SITE_FILTER = new LogFilter(null, "site-1", null);

  private static final RecordKey STOCK = RecordKey.of("global", "stock/A");

  private final TestSettings settings = new TestSettings();

  @Test
  void pagesListEachExecutedWriteOnceAtAnyMember() {
    TestGroup group = new TestGroup(1, settings);
    ScriptedSite site = group.addSite("site-1");
    addReceipts(group, site, 1, 60);
    ByteWriter entry = new ByteWriter(64);
    entry.writeBytes(createReceipt(site, 60, 1).getEncoded());
    entry.writeBytes(new byte[] {9, 9});
    entry.writeBytes(createReceipt(site, 61, 1).getEncoded());
    site.addEntry(
        new Entry(
            site.originId, site.entries.size() + 1L, 3, entry.getBuffer(), 0, entry.getLength()));
    site.waitUntilDrained();
    group.waitUntilReady();

    List<Verdict> verdicts = new ArrayList<>();
    LogPage page = new LogPage(0, 0, 1, List.of());
    for (int index = 0; page.toCsn() < page.nodeCsn(); index++) {
      page =
          readLog(
                  group,
                  TestGroup.MEMBERS.get(index % 5),
                  new LogRequest(page.toCsn(), 7, 0, SITE_FILTER))
              .value();
      assertThat(page.writes()).hasSizeLessThanOrEqualTo(7);
      page.writes().forEach(logged -> verdicts.add(logged.verdict()));
    }

    assertThat(verdicts).hasSize(61).usingRecursiveComparison().isEqualTo(site.listVerdicts("s"));
  }

  @Test
  void rangesEndAtTheirLastCsnWithoutWaiting() {
    TestGroup group = new TestGroup(1, settings);
    ScriptedSite site = group.addSite("site-1");
    addReceipts(group, site, 1, 60);
    group.waitUntilReady();
    long endCsn = site.listVerdicts("s").getLast().csn();
    long startMillis = group.simulation.getNowMillis();

    List<Verdict> verdicts = new ArrayList<>();
    for (long csn = 0; csn < endCsn; csn += 3) {
      long throughCsn = Math.min(endCsn, csn + 3);
      LogPage page =
          readLog(group, "hq-2", new LogRequest(csn, throughCsn, 100, 30_000, SITE_FILTER)).value();
      assertThat(page.toCsn()).isEqualTo(throughCsn);
      page.writes().forEach(logged -> verdicts.add(logged.verdict()));
    }

    assertThat(verdicts).usingRecursiveComparison().isEqualTo(site.listVerdicts("s"));
    assertThat(group.simulation.getNowMillis() - startMillis).isLessThan(30_000);
  }

  @Test
  void waitEndsWithTheFirstMatchingWrite() {
    TestGroup group = new TestGroup(2, settings);
    ScriptedSite site = group.addSite("site-1");
    long startMillis = group.simulation.getNowMillis();
    site.addEntry(createReceipt(site, 1, 1));

    assertThat(
            readLog(
                    group,
                    "hq-2",
                    new LogRequest(0, 10, 5_000, new LogFilter("global", null, "ana")))
                .value()
                .writes())
        .hasSize(1);
    assertThat(group.simulation.getNowMillis() - startMillis).isLessThan(2_000);
    for (LogFilter filter :
        List.of(new LogFilter("site-1", null, null), new LogFilter(null, null, "ben"))) {
      LogPage page = readLog(group, "hq-2", new LogRequest(0, 10, 500, filter)).value();
      assertThat(page.writes()).isEmpty();
      assertThat(page.toCsn()).isEqualTo(site.position.getCsn());
    }
  }

  @Test
  void unknownPartitionOrSiteIsAnError() {
    TestGroup group = new TestGroup(3, settings);
    group.addSite("site-1");
    RequestContext context = new RequestContext(TestGroup.ADMIN, SessionToken.EMPTY);

    assertThat(
            List.of(
                readLog(
                    group, "hq-1", new LogRequest(0, 10, 0, new LogFilter("globl", null, null))),
                readLog(
                    group, "hq-1", new LogRequest(0, 10, 0, new LogFilter(null, "site-9", null))),
                readHistory(group, "hq-1", new HistoryRequest(RecordKey.of("globl", "k"), 9, 1)),
                group.<ChangePage>call(
                    responder ->
                        group
                            .getMember("hq-1")
                            .listChanges(context, "globl", 0, 10, 0, responder))))
        .allSatisfy(reply -> assertThat(reply.refusal().code()).isEqualTo(ErrorCode.NOT_FOUND));
  }

  @Test
  void siteChangesAreEachSitesLastInsideTheWindow() {
    TestGroup group = new TestGroup(3, settings);
    ScriptedSite site = group.addSite("site-1");
    group.runAdminWrite("receive_stock", Map.of("partition", "global", "sku", "A", "quantity", 1));
    addReceipts(group, site, 1, 50);
    group.waitUntilReady();
    List<Long> csns =
        readHistory(group, "hq-1", new HistoryRequest(STOCK, Long.MAX_VALUE, 100))
            .value()
            .writes()
            .stream()
            .map(logged -> logged.verdict().csn())
            .toList();
    SiteChange headquarters = new SiteChange("hq", "receive_stock", csns.getLast());
    List<ChangeWindow> windows =
        List.of(
            new ChangeWindow(STOCK, 0, csns.getFirst()),
            new ChangeWindow(STOCK, csns.getLast(), csns.getFirst()),
            new ChangeWindow(STOCK, 0, csns.getLast()));
    RequestContext context = new RequestContext(TestGroup.ADMIN, SessionToken.EMPTY);

    List<List<SiteChange>> changes =
        group
            .<List<List<SiteChange>>>call(
                responder -> group.getMember("hq-2").listSiteChanges(context, windows, responder))
            .value();

    SiteChange last = new SiteChange("site-1", "receive_stock", csns.get(1));
    assertThat(changes).containsExactly(List.of(last, headquarters), List.of(last), List.of());
  }

  @Test
  void changesOfPeerSitesInOneBlockNameBothSites() {
    TestGroup group = new TestGroup(5, settings);
    ScriptedSite site = group.addSite("site-1");
    List<String> partitions = List.of("site-1", "global");
    group.runAdminWrite(
        "put_site",
        Map.of(
            "site",
            "site-2",
            "replica_set",
            "site-1",
            "subscriptions",
            partitions,
            "writable_partitions",
            partitions));
    group.waitUntilReady();
    Map<String, ?> receipt = Map.of("partition", "global", "sku", "A", "quantity", 1);
    site.addEntry(
        Write.create(
            WriteRequest.createCall("p", 1, "receive_stock", receipt).withVersion(1),
            TestGroup.SCANNER,
            "site-2",
            0),
        site.createWrite("s", 1, "receive_stock", receipt));
    site.waitUntilDrained();

    assertThat(listChangingSites(group, site)).containsExactly("site-1", "site-2");
  }

  @Test
  void siteIsNamedAfterThousandsOfSeparateChanges() {
    TestGroup group = new TestGroup(6, settings);
    ScriptedSite site = group.addSite("site-1");
    addReceipts(group, site, 1, 1);
    for (int count = 0; count < 2_001; count++) {
      group.runAdminWrite(
          "receive_stock", Map.of("partition", "global", "sku", "A", "quantity", 1));
    }

    List<String> sites = listChangingSites(group, site);

    assertThat(sites).containsExactly("hq", "site-1");
  }

  private static List<String> listChangingSites(TestGroup group, ScriptedSite site) {
    group.simulation.runFor(2_000);
    List<ChangeWindow> windows = List.of(new ChangeWindow(STOCK, 0, site.position.getCsn() + 1));
    group.runAdminWrite("noop", Map.of());
    RequestContext context = new RequestContext(TestGroup.ADMIN, SessionToken.EMPTY);
    return group
        .<List<List<SiteChange>>>call(
            responder -> group.getMember("hq-2").listSiteChanges(context, windows, responder))
        .value()
        .getFirst()
        .stream()
        .map(SiteChange::site)
        .toList();
  }

  /** A blocked simulated disk stalls only syncs, which the read does not wait for. */
  @Test
  void historyReadEndsAtAMemberWhoseFlushStalls() {
    TestGroup group = new TestGroup(8, settings);
    group.addSite("site-1");
    group.waitUntilReady();
    group.runAdminWrite("receive_stock", Map.of("partition", "global", "sku", "A", "quantity", 1));
    List<Object> replies = new ArrayList<>();
    group
        .getMember("hq-2")
        .readHistory(
            new RequestContext(TestGroup.ADMIN, SessionToken.EMPTY),
            new HistoryRequest(STOCK, Long.MAX_VALUE, 10),
            page -> page,
            Responders.create((page, _) -> replies.add(page), replies::add));
    group.simulation.runFor(20);
    assertThat(replies).isEmpty();

    group.simulation.getNode("hq-2").setBackgroundDelayMillis(600_000);
    group.simulation.runFor(120_000);

    assertThat(replies)
        .singleElement()
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.NOT_READY));
  }

  @Test
  void cursorBeforeTheRetainedLogHasExpired() {
    settings.writeLog = new WriteLogSettings(Long.MAX_VALUE, 1_000, 0);
    TestGroup group = new TestGroup(4, settings);
    ScriptedSite site = group.addSite("site-1");
    addReceipts(group, site, 1, 1_000);
    group.simulation.runFor(8_000);

    assertThat(readLog(group, "hq-1", new LogRequest(1, 10, 0, SITE_FILTER)).refusal().code())
        .isEqualTo(ErrorCode.EXPIRED);
    LogPage oldest = readLog(group, "hq-1", new LogRequest(0, 1_000, 0, SITE_FILTER)).value();
    assertThat(oldest.writes().getFirst().verdict().csn()).isEqualTo(oldest.fromCsn() + 1);
    assertThat(oldest.writes().getLast().verdict().sequence()).isEqualTo(1_000);
    HistoryPage history =
        readHistory(group, "hq-1", new HistoryRequest(STOCK, Long.MAX_VALUE, 1_000)).value();
    assertThat(history.hasMore()).isFalse();
    assertThat(history.writes().getLast().verdict().csn())
        .isGreaterThan(oldest.fromCsn())
        .isLessThan(history.logStartCsn() + 3);
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 6, 7})
  void historyListsTheCommittedChangesAtEveryMember(long seed) {
    TestGroup group = new TestGroup(seed, settings);
    ScriptedSite site = group.addSite("site-1");
    addReceipts(group, site, 1, 200);
    group.runAdminWrite(
        "receive_stock", Map.of("partition", "global", "sku", "other", "quantity", 1));
    group.waitUntilReady();
    List<Long> expectedCsns =
        site.listVerdicts("s").stream()
            .filter(verdict -> verdict.outcome() != Outcome.CONFLICT)
            .map(Verdict::csn)
            .toList()
            .reversed();

    for (String member : TestGroup.MEMBERS) {
      List<Long> csns = new ArrayList<>();
      HistoryPage page;
      do {
        page =
            readHistory(
                    group,
                    member,
                    new HistoryRequest(STOCK, csns.isEmpty() ? Long.MAX_VALUE : csns.getLast(), 43))
                .value();
        assertThat(page.writes()).isNotEmpty();
        page.writes().forEach(logged -> csns.add(logged.verdict().csn()));
      } while (page.hasMore());
      assertThat(csns).isEqualTo(expectedCsns);
    }
  }

  private static TestGroup.Reply<HistoryPage> readHistory(
      TestGroup group, String member, HistoryRequest request) {
    RequestContext context = new RequestContext(TestGroup.ADMIN, SessionToken.EMPTY);
    return group.call(
        responder ->
            group.getMember(member).readHistory(context, request, page -> page, responder));
  }

  private static TestGroup.Reply<LogPage> readLog(
      TestGroup group, String member, LogRequest request) {
    RequestContext context = new RequestContext(TestGroup.ADMIN, SessionToken.EMPTY);
    return group.call(
        responder -> group.getMember(member).readLog(context, request, page -> page, responder));
  }
}
