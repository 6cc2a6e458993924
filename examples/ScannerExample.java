import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.Freight;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.Session;
import io.oxbow.client.SessionListener;
import io.oxbow.client.SubmittedWrite;
import io.oxbow.client.View;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/**
 * A scanner that receives and reserves stock. Run it while its site is cut off, and again after the
 * link returns: the second run reports the first run's verdicts too.
 *
 * <p>Arguments: URL[,URL...] TOKEN_FILE OUTBOX_FILE [CA_CERTIFICATE]
 */
public final class ScannerExample {
  private static final String PARTITION = "region-01";

  public static void main(String[] arguments) throws Exception {
    if (arguments.length < 3) {
      System.err.println("usage: ScannerExample URL[,URL...] TOKEN_FILE OUTBOX_FILE [CA_CERTIFICATE]");
      System.exit(2);
    }
    List<URI> nodeUrls = Arrays.stream(arguments[0].split(",")).map(URI::create).toList();
    ClientOptions options = new ClientOptions(nodeUrls, Files.readString(Path.of(arguments[1])));
    if (arguments.length > 3) {
      options.setCaCertificate(Path.of(arguments[3]));
    }
    OxbowClient client = new OxbowClient(options);
    Freight freight = new Freight(PARTITION);

    try (Session session = client.openSession("example", Path.of(arguments[2]), new Printer())) {
      SubmittedWrite receipt = session.submitWrite(freight.receiveStock("EXAMPLE", 3));
      SubmittedWrite reservation =
          session.submitWrite(
              freight
                  .reserveStock("EXAMPLE", UUID.randomUUID().toString(), 5, 2)
                  .withDependency(receipt.getSequence()));

      WriteReply prediction = reservation.awaitAcknowledgement(Duration.ofSeconds(30));
      System.out.println("predicted: " + prediction.outcome() + " " + prediction.result());
      client
          .getRecord(PARTITION, "stock/EXAMPLE", View.TENTATIVE)
          .ifPresent(stock -> System.out.println("stock: " + stock.value()));

      if (!session.awaitVerdicts(Duration.ofSeconds(10))) {
        System.out.println(session.getPendingCount() + " writes wait in the outbox");
      }
    }
  }

  private static final class Printer implements SessionListener {
    @Override
    public void onVerdict(WriteBody write, WriteReply verdict) {
      Object detail = verdict.reason() == null ? verdict.result() : verdict.reason().message();
      System.out.println(write.procedure() + ": " + verdict.status() + " " + detail);
    }

    @Override
    public void onRefusal(WriteBody write, Problem problem) {
      System.out.println(write.procedure() + ": refused, " + problem.detail());
    }
  }
}
