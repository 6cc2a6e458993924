package io.oxbow.systemtests.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.LocalCopy;
import io.oxbow.client.LocalRead;
import io.oxbow.client.OutboxEntry;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.RefusedException;
import io.oxbow.client.Session;
import io.oxbow.client.SessionListener;
import io.oxbow.client.SubmittedWrite;
import io.oxbow.client.View;
import io.oxbow.fleet.Polling;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** The Java client's side of the protocol of {@link ClientDriver}. */
final class JavaDriver {
  private final Path directory;
  private EventRecorder recorder;
  private volatile String token;
  private OxbowClient client;
  private String sessionName;
  private Session session;
  private LocalCopy copy;
  private SubmittedWrite lastWrite;

  private JavaDriver(Path directory) {
    this.directory = directory;
  }

  static void main(String[] arguments) throws IOException, InterruptedException {
    JavaDriver driver = new JavaDriver(Path.of(arguments[0]));
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      System.out.write(ApiJson.MAPPER.writeValueAsBytes(driver.handleLine(line)));
      System.out.println();
    }
  }

  private Map<String, ?> handleLine(String line) throws InterruptedException {
    try {
      return Collections.singletonMap("result", runCommand(ApiJson.MAPPER.readTree(line)));
    } catch (IOException | RuntimeException e) {
      return Map.of("error", formatError(e));
    }
  }

  private Object runCommand(JsonNode command) throws IOException, InterruptedException {
    String partition = command.path("partition").asText();
    String key = command.path("key").asText();
    View view = View.valueOf(command.path("view").asText("tentative").toUpperCase(Locale.ROOT));
    return switch (command.path("command").asText()) {
      case "open" -> openSession(command);
      case "load-outboxes" -> {
        for (JsonNode name : command.path("sessions")) {
          client.openSession(name.asText(), directory.resolve(name.asText()), recorder).close();
        }
        yield null;
      }
      case "submit" -> submitWrites(command).getSequence();
      case "acknowledge" -> lastWrite.awaitAcknowledgement(ClientDriver.TIMEOUT);
      case "write" -> submitWrites(command).awaitAcknowledgement(ClientDriver.TIMEOUT);
      case "commit" -> submitWrites(command).awaitVerdict(ClientDriver.TIMEOUT);
      case "look-up" ->
          client.getWrite(sessionName, lastWrite.getSequence(), Duration.ZERO).orElseThrow();
      case "drain" ->
          session.awaitVerdicts(ClientDriver.TIMEOUT) ? recorder.events : List.of("timeout");
      case "events" -> recorder.events;
      case "errors" -> recorder.errors;
      case "fail-callbacks" ->
          recorder.failingCallbackCount.getAndSet(command.path("count").asInt());
      case "list" -> session.listPendingWrites().stream().map(JavaDriver::formatEntry).toList();
      case "abandon" -> {
        session.abandonWrite(command.path("sequence").asLong());
        yield null;
      }
      case "set-token" -> {
        token = command.path("token").asText();
        yield null;
      }
      case "export" -> Files.readString(getOutboxFile(command));
      case "import" -> {
        importOutbox(command);
        yield null;
      }
      case "read" -> client.getRecord(partition, key, view).orElse(null);
      case "scan" -> client.scanRecords(partition, key, view).toList();
      case "open-copy" -> {
        copy = session.openCopy(partition, key, () -> {});
        yield null;
      }
      case "refresh-copy" -> copy.awaitRefresh(ClientDriver.TIMEOUT);
      case "read-copy" -> formatRead(copy.getRecord(key, view));
      case "scan-copy" -> formatRead(copy.scanRecords(key, null, Integer.MAX_VALUE, view));
      case "await-key" -> Polling.waitUntil(ClientDriver.TIMEOUT, session::hasCertifiedKey);
      case "sign-out" -> {
        session.signOut();
        yield null;
      }
      case "unsent" ->
          session.listPendingWrites().stream().filter(entry -> !entry.acknowledged()).count();
      case "measure" -> measureCommand(command.path("measured"), command.path("count").asInt());
      case "close" -> {
        closeSession();
        yield null;
      }
      default -> throw new IllegalArgumentException("unknown command " + command);
    };
  }

  private int openSession(JsonNode command) throws IOException {
    closeSession();
    List<URI> urls =
        command.path("node_urls").valueStream().map(url -> URI.create(url.asText())).toList();
    token = command.path("token").asText();
    client =
        new OxbowClient(
            new ClientOptions(urls, () -> token)
                .setFailoverTimeout(Duration.ofMillis(command.path("failover_ms").asLong()))
                .setRequestTimeout(Duration.ofMillis(command.path("timeout_ms").asLong())));
    recorder = new EventRecorder();
    sessionName = command.path("session").asText();
    session = client.openSession(sessionName, getOutboxFile(command), recorder);
    return session.getPendingCount();
  }

  private Path getOutboxFile(JsonNode command) {
    return directory.resolve(command.path("session").asText());
  }

  private void importOutbox(JsonNode command) throws IOException {
    closeSession();
    Files.deleteIfExists(getOutboxFile(command));
    if (command.has("content")) {
      Files.writeString(getOutboxFile(command), command.path("content").asText());
    }
  }

  private void closeSession() throws IOException {
    if (session != null) {
      session.close();
    }
  }

  private SubmittedWrite submitWrites(JsonNode command) {
    List<ProcedureCall> calls = new ArrayList<>();
    for (JsonNode body : command.path("calls")) {
      ProcedureCall call = ProcedureCall.of(body.path("procedure").asText(), body.path("args"));
      for (JsonNode sequence : body.path("requires")) {
        call = call.withDependency(sequence.asLong());
      }
      calls.add(body.has("version") ? call.withVersion(body.path("version").asInt()) : call);
    }
    lastWrite = session.submitWrites(calls).getLast();
    return lastWrite;
  }

  private double[] measureCommand(JsonNode command, int count)
      throws IOException, InterruptedException {
    double[] durationsMillis = new double[count];
    for (int index = 0; index < count; index++) {
      long startNanos = System.nanoTime();
      runCommand(command);
      durationsMillis[index] = (System.nanoTime() - startNanos) / 1e6;
    }
    return durationsMillis;
  }

  private static Map<String, ?> formatRead(LocalRead read) {
    return Map.of(
        "records",
        read.getRecords(),
        "age_ms",
        read.getAge().toMillis(),
        "pending_count",
        read.listPendingWrites().size());
  }

  private static String formatEntry(OutboxEntry entry) {
    String state = entry.blockingProblem() == null ? "pending" : entry.blockingProblem().code();
    return entry.principal() + " " + entry.write().sequence() + " " + state;
  }

  private static String formatError(Exception error) {
    return error instanceof RefusedException refused
        ? refused.getProblem().code()
        : error + ", cause: " + error.getCause();
  }

  private static final class EventRecorder implements SessionListener {
    final Queue<String> events = new ConcurrentLinkedQueue<>();
    final Set<String> errors = ConcurrentHashMap.newKeySet();
    final AtomicInteger failingCallbackCount = new AtomicInteger();

    @Override
    public void onVerdict(WriteBody write, WriteReply verdict) {
      if (failingCallbackCount.getAndDecrement() > 0) {
        throw new IllegalStateException("callback failure");
      }
      addEvent(
          write,
          verdict.status().name()
              + (verdict.changed() ? " after " + verdict.predicted().result() : ""));
    }

    @Override
    public void onOutcomeUnknown(WriteBody write, Problem problem) {
      addEvent(write, "unknown");
    }

    @Override
    public void onError(RuntimeException failure) {
      errors.add(formatError(failure));
    }

    @Override
    public void onRefusal(WriteBody write, Problem problem) {
      addEvent(write, problem.code());
    }

    @Override
    public void onPredictionChanged(WriteBody write, WriteReply prediction) {
      addEvent(write, "predicted " + prediction.outcome());
    }

    private void addEvent(WriteBody write, String description) {
      events.add(write.sequence() + " " + description.toLowerCase(Locale.ROOT));
    }
  }
}
