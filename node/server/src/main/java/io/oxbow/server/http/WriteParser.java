package io.oxbow.server.http;

import static io.oxbow.server.http.ProblemException.createInvalid;
import static io.oxbow.server.http.ProblemException.quoteText;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Protocol;
import io.oxbow.api.WriteReference;
import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.service.ConflictPolicy;
import io.oxbow.service.Refusal;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteSubmission;
import io.oxbow.service.WriteSubmission.Attempt;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Parses one write. A bad field refuses only that write: the parser reads on to the end of its
 * object, so that a batch continues and knows the refused write's session.
 */
final class WriteParser {
  private static final byte[] NO_ARGS = Values.fromJava(Map.of());
  private static final Map<String, Field> FIELDS_BY_NAME = new HashMap<>();

  static {
    for (Field field : Field.values()) {
      FIELDS_BY_NAME.put(field.name().toLowerCase(Locale.ROOT), field);
    }
  }

  private final JsonParser parser;
  private final Exchange exchange;
  private final UnaryOperator<String> interner;
  private final Set<Field> seenFields = EnumSet.noneOf(Field.class);
  private @Nullable Refusal refusal;
  private @Nullable String session;
  private long sequence;
  private @Nullable String procedure;
  private int version = WriteRequest.LATEST_VERSION;
  private byte @Nullable [] args;
  private @Nullable Map<String, @Nullable Object> inlineBody;
  private List<WriteReference> requires = List.of();
  private boolean isFirst;
  private @Nullable WriteReference previous;
  private List<WriteReference> skipped = List.of();
  private boolean rejectOnPredictedConflict;
  private ConflictPolicy conflictPolicy = ConflictPolicy.BINDING;
  private Attempt attempt = Attempt.UNKNOWN;
  private boolean submitsOnRefusal;
  private long resendAgeMillis;
  private @Nullable String submitterId;
  private int minCopies = 1;
  private long acknowledgedSequence;
  private boolean writesFollowReads;
  private @Nullable List<SessionToken> readTokens;
  private @Nullable FirstAcceptance firstAcceptance;

  /** The fields of a write, named in JSON in lower case. */
  enum Field {
    SESSION,
    SEQUENCE,
    PROCEDURE,
    VERSION,
    ARGS,
    LET,
    CHECK,
    UPDATE,
    MERGE,
    REQUIRES,
    ON_PREDICTED_CONFLICT,
    ON_REFUSAL,
    ATTEMPT,
    MIN_COPIES,
    ACKNOWLEDGED_SEQUENCE,
    WRITES_FOLLOW_READS,
    OBSERVATIONS,
    RESEND_AGE_MS,
    SUBMITTED_WITH,
    READ_TOKEN,
    FIRST,
    PREVIOUS,
    SKIP
  }

  /** A write with either its submission or its refusal, and as much of its id as was valid. */
  record ParsedWrite(
      @Nullable String session,
      long sequence,
      @Nullable WriteSubmission submission,
      @Nullable Refusal refusal) {
    ParsedWrite withRefusal(Refusal newRefusal) {
      return new ParsedWrite(session, sequence, null, newRefusal);
    }

    static ParsedWrite fromSubmission(WriteSubmission submission) {
      WriteRequest request = submission.request();
      return new ParsedWrite(request.session(), request.sequence(), submission, null);
    }
  }

  private WriteParser(JsonParser parser, Exchange exchange, UnaryOperator<String> interner) {
    this.exchange = exchange;
    this.parser = parser;
    this.interner = interner;
  }

  /** Reads the value at the parser's current token as a write. */
  static ParsedWrite readWrite(JsonParser parser, Exchange exchange) throws IOException {
    return readWrite(parser, exchange, UnaryOperator.identity());
  }

  private static ParsedWrite readWrite(
      JsonParser parser, Exchange exchange, UnaryOperator<String> interner) throws IOException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      parser.skipChildren();
      return new ParsedWrite(
          null, 0, null, new Refusal(ErrorCode.INVALID, "a write must be a JSON object"));
    }
    return new WriteParser(parser, exchange, interner).readFields();
  }

  /** Reads {@code {"writes": [...]}}. */
  static List<ParsedWrite> readBatch(JsonParser parser, Exchange exchange) throws IOException {
    String errorMessage = "the body must be {\"writes\": [...]}";
    if (!"writes".equals(parser.nextFieldName()) || parser.nextToken() != JsonToken.START_ARRAY) {
      throw createInvalid("writes", errorMessage);
    }
    List<ParsedWrite> writes = new ArrayList<>();
    // A batch outlives a young collection or two, each of which copies all its objects.
    Map<String, String> names = new HashMap<>();
    UnaryOperator<String> interner = name -> names.computeIfAbsent(name, UnaryOperator.identity());
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (writes.size() == Protocol.MAX_BATCH_WRITES) {
        throw new ProblemException(
            ErrorCode.TOO_LARGE, "writes", "a batch holds at most " + writes.size() + " writes");
      }
      writes.add(readWrite(parser, exchange, interner));
    }
    if (parser.nextToken() != JsonToken.END_OBJECT) {
      throw createInvalid(parser.currentName(), errorMessage);
    }
    return writes;
  }

  private ParsedWrite readFields() throws IOException {
    int depth = parser.getParsingContext().getNestingDepth();
    for (String name; (name = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      try {
        readField(name);
      } catch (ProblemException e) {
        recordRefusal(e);
      } catch (MalformedDataException e) {
        String path =
            parser.currentToken().isNumeric()
                ? formatPath(parser.getParsingContext(), depth)
                : name;
        recordRefusal(createInvalid(path, path + ": " + e.getMessage()));
      }
      while (parser.getParsingContext().getNestingDepth() > depth) {
        parser.nextToken();
      }
    }
    if (refusal == null) {
      try {
        return ParsedWrite.fromSubmission(createSubmission());
      } catch (ProblemException e) {
        recordRefusal(e);
      } catch (MalformedDataException e) {
        recordRefusal(createInvalid(null, String.valueOf(e.getMessage())));
      }
    }
    return new ParsedWrite(session, sequence, null, refusal);
  }

  /** Returns the path of the current value within the write, such as {@code args.lines[0].sku}. */
  private static String formatPath(JsonStreamContext context, int writeDepth) {
    if (context.getNestingDepth() == writeDepth) {
      return context.getCurrentName();
    }
    return formatPath(context.getParent(), writeDepth)
        + (context.inArray()
            ? "[" + context.getCurrentIndex() + "]"
            : "." + context.getCurrentName());
  }

  private void recordRefusal(ProblemException cause) {
    if (refusal == null) {
      refusal = cause.getRefusal();
    }
  }

  private void readField(String name) throws IOException {
    Field field = FIELDS_BY_NAME.get(name);
    if (field == null) {
      throw createInvalid(name, "unknown field " + quoteText(name));
    }
    if (!seenFields.add(field)) {
      throw createInvalid(name, "field " + name + " appears twice");
    }
    if (parser.currentToken() == JsonToken.VALUE_NULL) {
      return;
    }
    switch (field) {
      case SESSION -> session = interner.apply(SessionEndpoints.checkSessionName(readString(name)));
      case SEQUENCE -> sequence = readInteger(name, 1, SessionEndpoints.MAX_SEQUENCE);
      case PROCEDURE -> procedure = interner.apply(readProcedureName(name));
      case VERSION -> version = (int) readInteger(name, 1, Integer.MAX_VALUE);
      case ARGS -> {
        expectToken(JsonToken.START_OBJECT, name, "an object");
        args = Values.readJson(parser);
      }
      case LET, CHECK, UPDATE, MERGE -> {
        inlineBody = inlineBody == null ? new HashMap<>() : inlineBody;
        inlineBody.put(name, Values.toJava(Values.readJson(parser)));
      }
      case REQUIRES -> requires = readReferences(name);
      case FIRST -> isFirst = readBoolean(name);
      case PREVIOUS -> previous = readReference(name);
      case SKIP -> skipped = readReferences(name);
      case ON_PREDICTED_CONFLICT -> {
        String text = readString(name);
        ConflictPolicy policy = ConflictPolicy.parse(text);
        if (policy == null) {
          throw createInvalid(name, name + " must be \"list\", \"submit\" or \"reject\"");
        }
        conflictPolicy = policy;
        rejectOnPredictedConflict = text.equals("reject");
      }
      case ON_REFUSAL ->
          submitsOnRefusal =
              switch (readString(name)) {
                case "submit" -> true;
                case "refuse" -> false;
                default -> throw createInvalid(name, name + " must be \"refuse\" or \"submit\"");
              };
      case ATTEMPT ->
          attempt =
              switch (readString(name)) {
                case "first" -> Attempt.FIRST;
                case "after_conflict" -> Attempt.AFTER_CONFLICT;
                default ->
                    throw createInvalid(name, name + " must be \"first\" or \"after_conflict\"");
              };
      case MIN_COPIES -> minCopies = (int) readInteger(name, 1, 2);
      case ACKNOWLEDGED_SEQUENCE ->
          acknowledgedSequence = readInteger(name, 0, SessionEndpoints.MAX_SEQUENCE);
      case WRITES_FOLLOW_READS -> writesFollowReads = readBoolean(name);
      case RESEND_AGE_MS -> resendAgeMillis = readInteger(name, 0, SessionEndpoints.MAX_SEQUENCE);
      case SUBMITTED_WITH -> submitterId = readCredentialId(name);
      case OBSERVATIONS -> firstAcceptance = FirstAcceptance.decode(readString(name));
      case READ_TOKEN -> readTokens = decodeSessionTokens(readString(name));
    }
  }

  private WriteSubmission createSubmission() {
    if ((session == null) != (sequence == 0)) {
      String missing = session == null ? "session" : "sequence";
      throw createInvalid(missing, missing + " is missing; send both session and sequence");
    }
    if (inlineBody == null && procedure == null) {
      throw createInvalid("procedure", "procedure is missing");
    }
    if (inlineBody != null
        && (procedure != null || args != null || version != WriteRequest.LATEST_VERSION)) {
      throw createInvalid(
          "procedure", "a write has either procedure and args, or check, update and merge");
    }
    if (attempt == Attempt.AFTER_CONFLICT
        && conflictPolicy == ConflictPolicy.EXPLICIT
        && !rejectOnPredictedConflict) {
      throw createInvalid(
          "attempt",
          "attempt \"after_conflict\" contradicts \"on_predicted_conflict\": \"submit\"");
    }
    byte[] body = inlineBody != null ? Values.fromJava(inlineBody) : args;
    List<Long> requiredSequences = new ArrayList<>(requires.size());
    List<WriteId> requiredIds = new ArrayList<>();
    for (WriteReference reference : requires) {
      if (reference.session() == null || reference.session().equals(session)) {
        requiredSequences.add(reference.sequence());
      } else {
        requiredIds.add(resolveReference("requires", reference));
      }
    }
    return new WriteSubmission(
        new WriteRequest(
            session == null ? SessionAssigner.assignSession(exchange) : session,
            session == null ? 1 : sequence,
            procedure,
            version,
            body == null ? NO_ARGS : body,
            List.copyOf(requiredSequences),
            List.copyOf(requiredIds),
            rejectOnPredictedConflict,
            acknowledgedSequence,
            createLink(),
            0,
            0,
            null,
            null),
        minCopies,
        writesFollowReads,
        session == null && attempt == Attempt.UNKNOWN ? Attempt.FIRST : attempt,
        readTokens,
        firstAcceptance,
        submitsOnRefusal,
        resendAgeMillis,
        conflictPolicy,
        submitterId);
  }

  private @Nullable WriteLink createLink() {
    if (isFirst && previous != null) {
      throw createInvalid("first", "a write has either first or previous");
    }
    if (!isFirst && previous == null) {
      if (!skipped.isEmpty()) {
        throw createInvalid("skip", "skip needs first or previous");
      }
      return null;
    }
    return new WriteLink(
        previous == null ? null : resolveReference("previous", previous),
        skipped.stream().map(reference -> resolveReference("skip", reference)).toList());
  }

  private WriteId resolveReference(String name, WriteReference reference) {
    if (session == null || reference.sequence() >= sequence) {
      throw createInvalid(
          name,
          name
              + " names sequence "
              + reference.sequence()
              + ", which is not below the write's own");
    }
    return new WriteId(
        Objects.requireNonNullElse(reference.session(), session), reference.sequence());
  }

  private String readProcedureName(String name) throws IOException {
    String text = readString(name);
    if (text.isEmpty() || text.length() > SessionKey.MAX_NAME_BYTES) {
      throw new ProblemException(
          ErrorCode.UNKNOWN_PROCEDURE, name, "unknown procedure " + quoteText(text));
    }
    return text;
  }

  private String readCredentialId(String name) throws IOException {
    String text = readString(name);
    if (text.isEmpty() || text.length() > SessionKey.MAX_NAME_BYTES) {
      throw createInvalid(
          name, name + " must have 1 to " + SessionKey.MAX_NAME_BYTES + " characters");
    }
    return text;
  }

  private List<WriteReference> readReferences(String name) throws IOException {
    expectToken(JsonToken.START_ARRAY, name, "an array of sequences or write ids");
    List<WriteReference> references = new ArrayList<>(2);
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (references.size() == Protocol.MAX_WRITE_REFERENCES) {
        throw createInvalid(name, name + " lists more than " + references.size() + " writes");
      }
      references.add(readReference(name));
    }
    return references;
  }

  /** Reads a sequence of the write's own session, or an object with a session and a sequence. */
  private WriteReference readReference(String name) throws IOException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      return new WriteReference(null, readInteger(name, 1, SessionEndpoints.MAX_SEQUENCE));
    }
    String namedSession = null;
    long namedSequence = 0;
    String member;
    while ((member = parser.nextFieldName()) != null) {
      parser.nextToken();
      if (member.equals("session") && namedSession == null) {
        namedSession = readString(name);
      } else if (member.equals("sequence") && namedSequence == 0) {
        namedSequence = readInteger(name, 1, SessionEndpoints.MAX_SEQUENCE);
      } else {
        throw createInvalid(
            name, name + " has the unknown or repeated member " + quoteText(member));
      }
    }
    if (namedSession == null || !SessionKey.isValidSession(namedSession) || namedSequence == 0) {
      throw createInvalid(
          name, name + " needs a sequence, and a session of " + SessionKey.SESSION_DESCRIPTION);
    }
    return new WriteReference(namedSession, namedSequence);
  }

  static List<SessionToken> decodeSessionTokens(String text) {
    return Arrays.stream(text.split(","))
        .filter(token -> !token.isBlank())
        .map(token -> SessionToken.decode(token.strip()))
        .toList();
  }

  private boolean readBoolean(String name) throws IOException {
    if (!parser.currentToken().isBoolean()) {
      throw createInvalid(name, name + " must be true or false");
    }
    return parser.getBooleanValue();
  }

  private String readString(String name) throws IOException {
    expectToken(JsonToken.VALUE_STRING, name, "a string");
    return parser.getText();
  }

  private long readInteger(String name, long minimum, long maximum) throws IOException {
    if (parser.currentToken() == JsonToken.VALUE_NUMBER_INT
        && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
      long value = parser.getLongValue();
      if (value >= minimum && value <= maximum) {
        return value;
      }
    }
    throw QueryParameters.createRangeError(name, minimum, maximum);
  }

  private void expectToken(JsonToken expected, String name, String description) {
    if (parser.currentToken() != expected) {
      throw createInvalid(name, name + " must be " + description);
    }
  }
}
