import io.oxbow.api.Problem;
import io.oxbow.api.RecordReply;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.RecordWatch;
import io.oxbow.client.Session;
import io.oxbow.client.SessionListener;
import io.oxbow.client.View;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A warehouse terminal: commands on standard input, and a live view of the pallets. It works while
 * its site is cut off. docs/developers/tutorial.md takes two of them through an outage.
 */
public final class WarehouseTerminal implements SessionListener {
  private static final String USAGE =
      "usage: WarehouseTerminal URL[,URL...] TOKEN_FILE OUTBOX_FILE OWN_PARTITION SHARED_PARTITION"
          + " [CA_CERTIFICATE]";
  private static final String COMMANDS =
      """
      store PALLET SKU BIN | move PALLET FROM TO | bin BIN | reserve SKU ORDER | dock BOOKING TIME
      ship PALLET SHIPMENT TO_PARTITION | receive PALLET SHIPMENT BIN | unmatched
      Put "shared" before a command to run it in the shared partition.\
      """;

  private final OxbowClient client;
  private final String ownPartition;
  private final String sharedPartition;

  private WarehouseTerminal(OxbowClient client, String ownPartition, String sharedPartition) {
    this.client = client;
    this.ownPartition = ownPartition;
    this.sharedPartition = sharedPartition;
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length < 5) {
      System.err.println(USAGE);
      System.exit(2);
    }
    List<URI> nodeUrls = Arrays.stream(arguments[0].split(",")).map(URI::create).toList();
    ClientOptions options = new ClientOptions(nodeUrls, Files.readString(Path.of(arguments[1])));
    if (arguments.length > 5) {
      options.setCaCertificate(Path.of(arguments[5]));
    }
    OxbowClient client = new OxbowClient(options);
    WarehouseTerminal terminal = new WarehouseTerminal(client, arguments[3], arguments[4]);
    for (String partition : List.of(arguments[3], arguments[4])) {
      Thread screen = new Thread(() -> terminal.showPallets(partition));
      screen.setDaemon(true);
      screen.start();
    }
    System.out.println(COMMANDS);
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    try (Session session = client.openSession("terminal", Path.of(arguments[2]), terminal)) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        try {
          terminal.runCommand(session, List.of(line.trim().split("\\s+")));
        } catch (OxbowException | DateTimeParseException e) {
          System.out.println("error: " + e.getMessage());
        }
      }
    }
  }

  private void runCommand(Session session, List<String> line) {
    boolean isShared = line.size() > 1 && line.get(0).equals("shared");
    List<String> words = line.subList(isShared ? 1 : 0, line.size());
    String partition = isShared ? sharedPartition : ownPartition;
    Freight freight = new Freight(partition);
    switch (words.get(0) + "/" + (words.size() - 1)) {
      case "store/3" ->
          submitCall(session, freight.createPallet(words.get(1), words.get(3), words.get(2)));
      case "move/3" ->
          submitCall(session, freight.movePallet(words.get(1), words.get(2), words.get(3)));
      case "reserve/2" ->
          submitCall(session, freight.reserveOldestPallet(words.get(1), words.get(2)));
      case "dock/2" -> {
        Instant start = Instant.parse(words.get(2));
        Instant end = start.plus(Duration.ofHours(8));
        // Without docks, the procedure searches those that set_docks has listed.
        boolean hasDockList =
            client.getRecord(partition, "config/docks", View.TENTATIVE).isPresent();
        String[] docks = hasDockList ? new String[0] : new String[] {"D1", "D2"};
        submitCall(session, freight.bookNextSlot(words.get(1), start, end, 60, docks));
      }
      case "ship/3" ->
          submitCall(
              session,
              freight.shipPallet(words.get(1), words.get(2), words.get(3), sharedPartition));
      case "receive/3" ->
          submitCall(
              session,
              freight.receivePallet(words.get(1), words.get(2), words.get(3), sharedPartition));
      case "bin/1" ->
          printKeys(
              "bin " + words.get(1),
              client.lookUpRecords(
                  partition, "pallets_by_location", List.of(words.get(1)), View.TENTATIVE));
      case "unmatched/0" ->
          printKeys("unmatched", client.scanRecords(sharedPartition, "handover/", View.TENTATIVE));
      default -> System.out.println(COMMANDS);
    }
  }

  /** Prints the site's answer, and whether the worker can rely on it. */
  private static void submitCall(Session session, ProcedureCall call) {
    WriteReply reply = session.submitWrite(call).awaitAcknowledgement(Duration.ofSeconds(30));
    boolean isFirm = reply.hasVerdict() || reply.conflictScope() == WriteReply.ConflictScope.SITE;
    System.out.println((isFirm ? "firm: " : "provisional: ") + describeOutcome(reply));
  }

  /** Prints each change of the partition's pallets, rollbacks included. */
  private void showPallets(String partition) {
    RecordWatch watch = client.watchRecords(partition, "pallet/", View.TENTATIVE);
    while (true) {
      try {
        watch
            .awaitUpdate(Duration.ofMinutes(1))
            .ifPresent(update -> printUpdate(partition, update));
      } catch (OxbowException e) {
        System.out.println("screen: " + partition + " is stale: " + e.getMessage());
        try {
          Thread.sleep(5000);
        } catch (InterruptedException interrupt) {
          return;
        }
      }
    }
  }

  private static void printUpdate(String partition, RecordWatch.Update update) {
    for (RecordReply pallet : update.changed()) {
      System.out.printf(
          "screen: %s %s in %s, %s%s%n",
          partition,
          pallet.key(),
          pallet.value().path("location").asText(),
          pallet.value().path("holder").asText("free"),
          pallet.tentative() ? " (tentative)" : "");
    }
    update
        .deleted()
        .forEach(key -> System.out.println("screen: " + partition + " " + key + " is gone"));
  }

  private static void printKeys(String label, Stream<RecordReply> records) {
    System.out.println(label + ": " + records.map(RecordReply::key).toList());
  }

  private static String describeOutcome(WriteReply reply) {
    return reply.reason() != null
        ? reply.reason().code() + " (" + reply.reason().message() + ")"
        : reply.outcome() + " " + reply.result();
  }

  @Override
  public void onVerdict(WriteBody write, WriteReply verdict) {
    System.out.println("verdict: " + write.procedure() + " " + describeOutcome(verdict));
  }

  @Override
  public void onRefusal(WriteBody write, Problem problem) {
    System.out.println("refused: " + write.procedure() + ": " + problem.detail());
  }
}
