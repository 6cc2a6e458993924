package io.oxbow.cli.local;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.oxbow.api.RecordReply;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Output;
import io.oxbow.cli.data.WriteText;
import io.oxbow.client.Freight;
import io.oxbow.client.Freight.DockSlot;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.Session;
import io.oxbow.client.SubmittedWrite;
import io.oxbow.client.View;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.fleet.CatalogAdmin;
import io.oxbow.fleet.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** The demo's steps and checks, on a running cluster of three sites. Single-threaded. */
final class DemoScenario {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String PARTITION = "region-01";
  private static final Freight FREIGHT = new Freight(PARTITION);
  private static final String PALLET = "P-100";
  private static final String PALLET_KEY = "pallet/" + PALLET;
  private static final DockSlot FIRST_SLOT = createSlot("2030-03-01T09:00:00Z");
  private static final DockSlot SECOND_SLOT = createSlot("2030-03-01T10:00:00Z");

  record Summary(int passedCount, int failedCount) {}

  private record Scanner(String user, String site, OxbowClient client, Session session)
      implements Closeable {
    @Override
    public void close() throws IOException {
      session.close();
    }
  }

  private record Attempt(Scanner scanner, SubmittedWrite claim, SubmittedWrite booking) {}

  private final LocalCluster cluster;
  private final Output output;
  private int stepCount;
  private int passedCount;
  private int failedCount;

  DemoScenario(LocalCluster cluster, Output output) {
    this.cluster = cluster;
    this.output = output;
  }

  Summary runScenario() throws IOException {
    createPallet();
    try (Scanner ana = openScanner("ana", "site-001");
        Scanner ben = openScanner("ben", "site-002")) {
      printStep("The uplinks of site-001 and site-002 are cut. Both sites keep working.");
      cluster.cut(ana.site());
      cluster.cut(ben.site());
      Attempt first = attemptWrites(ana);
      Attempt second = attemptWrites(ben);
      JsonNode pallet = readPallet(createClient("carla", "site-003"), View.LATEST);
      checkCondition(pallet.path("holder").isNull(), "site-003 sees that nothing has committed");

      printStep("The links return. The commit group puts the four writes in one order.");
      cluster.heal(List.of(ana.site(), ben.site()));
      printVerdicts(first);
      printVerdicts(second);
      checkClaims(first, second);
      checkBookings(first, second);
      checkConvergence(List.of(first, second));
    }
    return new Summary(passedCount, failedCount);
  }

  private void createPallet() {
    printStep("Headquarters registers the region's last free pallet, " + PALLET + ".");
    WriteReply verdict =
        new CatalogAdmin(cluster.createAdminClient())
            .commitCalls(List.of(FREIGHT.createPallet(PALLET, "yard")))
            .getFirst();
    printWrite("hq", "create " + PALLET, verdict);
    waitForCsn(Objects.requireNonNull(verdict.csn()));
  }

  private Attempt attemptWrites(Scanner scanner) {
    Attempt attempt =
        new Attempt(
            scanner,
            scanner.session().submitWrite(FREIGHT.claimPallet(PALLET, scanner.user())),
            scanner
                .session()
                .submitWrite(FREIGHT.bookDock(getBookingId(scanner), FIRST_SLOT, SECOND_SLOT)));
    WriteReply claim = attempt.claim().awaitAcknowledgement(TIMEOUT);
    WriteReply booking = attempt.booking().awaitAcknowledgement(TIMEOUT);
    printWrites(scanner, claim, booking);
    JsonNode pallet = readPallet(scanner.client(), View.TENTATIVE);
    checkCondition(
        isTentativeWin(claim)
            && isTentativeWin(booking)
            && pallet.path("holder").asText().equals(scanner.user()),
        scanner.user() + " tentatively has the pallet and the 09:00 slot, and reads that back");
    return attempt;
  }

  private void printVerdicts(Attempt attempt) {
    printWrites(attempt.scanner(), getVerdict(attempt.claim()), getVerdict(attempt.booking()));
  }

  private void checkClaims(Attempt first, Attempt second) {
    boolean firstWon = getVerdict(first.claim()).status() == WriteReply.Status.COMMITTED;
    Attempt winner = firstWon ? first : second;
    Attempt loser = firstWon ? second : first;
    WriteReply lost = getVerdict(loser.claim());
    JsonNode details = lost.reason() == null ? null : lost.reason().details();
    checkCondition(
        getVerdict(winner.claim()).status() == WriteReply.Status.COMMITTED
            && lost.status() == WriteReply.Status.REJECTED
            && details != null
            && details.path("holder").asText().equals(winner.scanner().user()),
        "only %s holds the pallet, and %s's rejection names the holder"
            .formatted(winner.scanner().user(), loser.scanner().user()));
    JsonNode pallet = readPallet(loser.scanner().client(), View.TENTATIVE);
    checkCondition(
        pallet.path("holder").asText().equals(winner.scanner().user()),
        loser.scanner().site() + " has rolled its tentative claim back");
  }

  private void checkBookings(Attempt first, Attempt second) {
    Set<String> grants =
        List.of(getVerdict(first.booking()), getVerdict(second.booking())).stream()
            .filter(verdict -> verdict.status() == WriteReply.Status.COMMITTED)
            .map(verdict -> verdict.outcome() + " " + getResult(verdict).path("start").asText())
            .collect(Collectors.toSet());
    checkCondition(
        grants.equals(Set.of("APPLIED " + FIRST_SLOT.start(), "MERGED " + SECOND_SLOT.start())),
        "one booking keeps 09:00, and the other is merged to its alternative, 10:00");
  }

  private void checkConvergence(List<Attempt> attempts) {
    printStep("Every node holds the same committed records.");
    for (Attempt attempt : attempts) {
      waitForCsn(Objects.requireNonNull(getVerdict(attempt.booking()).csn()));
    }
    List<List<String>> states = cluster.getNodes().stream().map(this::readState).toList();
    states.getFirst().forEach(line -> output.printLine("   " + line));
    checkCondition(
        states.stream().distinct().count() == 1,
        "all " + states.size() + " nodes return identical records");
  }

  private List<String> readState(ClusterNode node) {
    return new OxbowClient(cluster.createClientOptions(node.name(), cluster.getAdminToken()))
        .scanRecords(PARTITION, "", View.COMMITTED)
        .map(record -> "%-19s %s".formatted(record.key(), record.value()))
        .toList();
  }

  private void waitForCsn(long csn) {
    if (!Polling.waitUntil(
        TIMEOUT, () -> cluster.getStatus().stream().allMatch(status -> status.csn() >= csn))) {
      throw new CommandException(
          "not all nodes reached CSN %d; their logs are in %s"
              .formatted(csn, cluster.getDirectory()));
    }
  }

  private Scanner openScanner(String user, String site) throws IOException {
    OxbowClient client = createClient(user, site);
    Session session =
        client.openSession(
            "scanner-" + user, cluster.getDirectory().resolve(user + ".outbox"), (_, _) -> {});
    return new Scanner(user, site, client, session);
  }

  private OxbowClient createClient(String user, String site) {
    return new OxbowClient(
        cluster
            .createClientOptions(site, cluster.issueToken(user, site))
            .setRequestTimeout(TIMEOUT));
  }

  private void printWrites(Scanner scanner, WriteReply claim, WriteReply booking) {
    String actor = scanner.user() + " at " + scanner.site();
    printWrite(actor, "claim " + PALLET, claim);
    printWrite(actor, "book D1 09:00, else 10:00", booking);
  }

  private void printWrite(String actor, String action, WriteReply reply) {
    output.printLine(
        "   %s: %s%n      %s".formatted(actor, action, WriteText.describeStatus(reply)));
  }

  private void printStep(String title) {
    output.printLine("%n%d. %s".formatted(++stepCount, title));
  }

  private void checkCondition(boolean holds, String description) {
    passedCount += holds ? 1 : 0;
    failedCount += holds ? 0 : 1;
    output.printLine((holds ? "   [ok] " : "   [FAILED] ") + description);
  }

  private static JsonNode readPallet(OxbowClient client, View view) {
    return client
        .getRecord(PARTITION, PALLET_KEY, view)
        .map(RecordReply::value)
        .orElse(MissingNode.getInstance());
  }

  private static WriteReply getVerdict(SubmittedWrite write) {
    return write.awaitVerdict(TIMEOUT);
  }

  private static JsonNode getResult(WriteReply reply) {
    return Objects.requireNonNullElse(reply.result(), MissingNode.getInstance());
  }

  private static boolean isTentativeWin(WriteReply reply) {
    return !reply.hasVerdict() && reply.outcome() == WriteReply.Outcome.APPLIED;
  }

  private static String getBookingId(Scanner scanner) {
    return "truck-" + scanner.user();
  }

  private static DockSlot createSlot(String start) {
    return new DockSlot("D1", Instant.parse(start), Instant.parse(start).plus(Duration.ofHours(1)));
  }
}
