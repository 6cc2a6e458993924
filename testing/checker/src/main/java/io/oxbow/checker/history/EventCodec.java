package io.oxbow.checker.history;

import io.oxbow.checker.history.HistoryEvent.Acknowledgement;
import io.oxbow.checker.history.HistoryEvent.Change;
import io.oxbow.checker.history.HistoryEvent.DiskLoss;
import io.oxbow.checker.history.HistoryEvent.ExactDigest;
import io.oxbow.checker.history.HistoryEvent.Extent;
import io.oxbow.checker.history.HistoryEvent.FailedRequest;
import io.oxbow.checker.history.HistoryEvent.FinalGoods;
import io.oxbow.checker.history.HistoryEvent.FinalStatus;
import io.oxbow.checker.history.HistoryEvent.Link;
import io.oxbow.checker.history.HistoryEvent.MissingVerdict;
import io.oxbow.checker.history.HistoryEvent.MissingWrite;
import io.oxbow.checker.history.HistoryEvent.PredictedSuccess;
import io.oxbow.checker.history.HistoryEvent.Read;
import io.oxbow.checker.history.HistoryEvent.ReadRecord;
import io.oxbow.checker.history.HistoryEvent.Refusal;
import io.oxbow.checker.history.HistoryEvent.ReplicaDigest;
import io.oxbow.checker.history.HistoryEvent.Requirement;
import io.oxbow.checker.history.HistoryEvent.SessionContext;
import io.oxbow.checker.history.HistoryEvent.SessionSite;
import io.oxbow.checker.history.HistoryEvent.SiteOutage;
import io.oxbow.checker.history.HistoryEvent.Skip;
import io.oxbow.checker.history.HistoryEvent.Stall;
import io.oxbow.checker.history.HistoryEvent.Submission;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.HistoryEvent.Write;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The binary form of events: a type byte, then the record's components in order. An event depends
 * on no other, so encoded events can be sorted as opaque bytes.
 */
public final class EventCodec {
  private static final int WRITE = 1;
  private static final int ACKNOWLEDGEMENT = 2;
  private static final int VERDICT = 3;
  private static final int READ = 4;
  private static final int REFUSAL = 5;
  private static final int STALL = 6;
  private static final int MISSING_WRITE = 7;
  private static final int SITE_OUTAGE = 8;
  private static final int DISK_LOSS = 9;
  private static final int REPLICA_DIGEST = 10;
  private static final int FINAL_STATUS = 11;
  private static final int VERSION_1_MISSING_VERDICT = 12;
  private static final int MISSING_VERDICT = 13;
  private static final int FAILED_REQUEST = 14;
  private static final int LINK = 15;
  private static final int REQUIREMENT = 16;
  private static final int SKIP = 17;
  private static final int SESSION_SITE = 18;
  private static final int SUBMISSION = 19;
  private static final int PREDICTED_SUCCESS = 20;
  private static final int FINAL_GOODS = 21;
  private static final int EXACT_DIGEST = 22;
  private static final int RESEND = 23;
  private static final int SUBMISSION_CSN = 24;
  private static final int FORBIDDEN_ATTEMPT = 25;
  private static final int PREDICTION = 30;
  private static final int VERDICT_WITH_CHANGE = 31;
  private static final int RESTORE = 40;
  private static final int LISTED_WRITE = 41;
  private static final int LATE_WRITE = 44;
  private static final List<RecordedOutcome> OUTCOMES =
      List.of(
          RecordedOutcome.APPLIED,
          RecordedOutcome.MERGED,
          RecordedOutcome.CONFLICT,
          RecordedOutcome.DEFERRED);
  private static final List<Extent> EXTENTS = List.of(Extent.KEY, Extent.PREFIX, Extent.PAGE);

  private EventCodec() {}

  public static void writeEvent(ByteWriter output, HistoryEvent event) {
    switch (event) {
      case Write write -> {
        writeHeader(output, WRITE, write.session(), write.sequence());
        ValueCodec.writeValue(output, write.operation().procedure());
        ValueCodec.writeMap(output, write.operation().arguments());
        output.writeVarint(write.requires().size());
        write.requires().forEach(output::writeVarint);
        writeFlag(output, write.isExclusive());
      }
      case Link(String session, long sequence, String previousSession, long previousSequence) -> {
        writeHeader(output, LINK, session, sequence);
        output.writeString(previousSession);
        output.writeVarint(previousSequence);
      }
      case Requirement requirement -> {
        writeHeader(output, REQUIREMENT, requirement.session(), requirement.sequence());
        output.writeString(requirement.requiredSession());
        output.writeVarint(requirement.requiredSequence());
      }
      case HistoryEvent.ForbiddenAttempt(String session, long sequence) ->
          writeHeader(output, FORBIDDEN_ATTEMPT, session, sequence);
      case Skip(String session, long sequence) -> writeHeader(output, SKIP, session, sequence);
      case Acknowledgement(String session, long sequence) ->
          writeHeader(output, ACKNOWLEDGEMENT, session, sequence);
      case Verdict verdict -> {
        Change change = verdict.change();
        writeHeader(
            output,
            change == null ? VERDICT : VERDICT_WITH_CHANGE,
            verdict.session(),
            verdict.sequence());
        output.writeVarint(verdict.csn());
        writeFlag(output, verdict.isCommitted());
        output.writeByte(OUTCOMES.indexOf(verdict.outcome()));
        ValueCodec.writeMap(output, verdict.detail());
        writeFlag(output, verdict.isRetryResponse());
        if (change != null) {
          writeChange(output, change);
        }
      }
      case HistoryEvent.Prediction prediction -> {
        writeHeader(output, PREDICTION, prediction.session(), prediction.sequence());
        output.writeByte(OUTCOMES.indexOf(prediction.outcome()));
        ValueCodec.writeMap(output, prediction.result());
      }
      case SessionSite(String session, String site, boolean isSupervisor) ->
          writeHeader(output, SESSION_SITE, session, site, isSupervisor ? 1 : 0);
      case Submission(String session, long sequence, long micros) -> {
        writeHeader(output, SUBMISSION, session, sequence);
        output.writeVarint(micros);
      }
      case HistoryEvent.SubmissionCsn(String session, long sequence, long csn) -> {
        writeHeader(output, SUBMISSION_CSN, session, sequence);
        output.writeVarint(csn);
      }
      case PredictedSuccess(String session, long sequence, long micros) -> {
        writeHeader(output, PREDICTED_SUCCESS, session, sequence);
        output.writeVarint(micros);
      }
      case FinalGoods(String partition, Map<String, Object> counts) -> {
        output.writeByte(FINAL_GOODS);
        output.writeString(partition);
        ValueCodec.writeMap(output, counts);
      }
      case Read read -> writeRead(output, read);
      case Refusal refusal -> {
        writeHeader(output, REFUSAL, refusal.node(), refusal.session(), refusal.sequence());
        output.writeString(refusal.code());
      }
      case Stall stall -> {
        writeHeader(output, STALL, stall.site(), stall.session(), stall.sequence());
        output.writeVarint(stall.startMicros());
        output.writeVarint(stall.endMicros());
      }
      case MissingWrite missing -> {
        writeHeader(output, MISSING_WRITE, missing.site(), missing.session(), missing.sequence());
        writeFlag(output, missing.wasReplicated());
      }
      case MissingVerdict(String node, String session, long sequence, String cause) -> {
        writeHeader(output, MISSING_VERDICT, node, session, sequence);
        output.writeString(cause);
      }
      case FailedRequest(String node, String path, String cause) -> {
        output.writeByte(FAILED_REQUEST);
        output.writeString(node);
        output.writeString(path);
        output.writeString(cause);
      }
      case SiteOutage(String site, long startMicros, long endMicros) -> {
        writeHeader(output, SITE_OUTAGE, site, startMicros);
        output.writeVarint(endMicros);
      }
      case DiskLoss(String site) -> {
        output.writeByte(DISK_LOSS);
        output.writeString(site);
      }
      case ReplicaDigest digest -> {
        writeHeader(output, REPLICA_DIGEST, digest.node(), digest.partition(), digest.csn());
        output.writeVarint(digest.recordCount());
        output.writeLong(digest.digest());
      }
      case ExactDigest digest -> {
        writeHeader(output, EXACT_DIGEST, digest.node(), digest.partition(), digest.csn());
        output.writeLong(digest.digest());
      }
      case HistoryEvent.Restore restore -> {
        writeHeader(output, RESTORE, "", restore.forkCsn());
        output.writeVarint(restore.startCsn());
      }
      case HistoryEvent.Resend resend -> {
        writeHeader(output, RESEND, resend.session(), resend.sequence());
        writeFlag(output, resend.hasObservations());
        writeFlag(output, resend.followsConflict());
      }
      case HistoryEvent.LateWrite write ->
          writeHeader(output, LATE_WRITE, write.session(), write.sequence());

      case HistoryEvent.ListedWrite write ->
          writeHeader(output, LISTED_WRITE, write.session(), write.sequence());
      case FinalStatus status -> {
        output.writeByte(FINAL_STATUS);
        output.writeString(status.node());
        writeFlag(output, status.isReady());
        output.writeVarint(status.csn());
        output.writeVarint(status.tentativeCount());
      }
    }
  }

  /** Reads one event, or throws {@link MalformedDataException}. */
  public static HistoryEvent readEvent(ByteReader input) {
    int type = input.readByte();
    String name = input.readString();
    return switch (type) {
      case WRITE ->
          new Write(
              name,
              input.readVarint(),
              new Operation(ValueCodec.readText(input), ValueCodec.readMap(input)),
              readList(input, ByteReader::readVarint),
              readFlag(input));
      case LINK -> new Link(name, input.readVarint(), input.readString(), input.readVarint());
      case REQUIREMENT ->
          new Requirement(name, input.readVarint(), input.readString(), input.readVarint());
      case RESTORE -> new HistoryEvent.Restore(input.readVarint(), input.readVarint());
      case LATE_WRITE -> new HistoryEvent.LateWrite(name, input.readVarint());

      case RESEND ->
          new HistoryEvent.Resend(name, input.readVarint(), readFlag(input), readFlag(input));
      case LISTED_WRITE -> new HistoryEvent.ListedWrite(name, input.readVarint());
      case FORBIDDEN_ATTEMPT -> new HistoryEvent.ForbiddenAttempt(name, input.readVarint());
      case SKIP -> new Skip(name, input.readVarint());
      case ACKNOWLEDGEMENT -> new Acknowledgement(name, input.readVarint());
      case PREDICTION ->
          new HistoryEvent.Prediction(
              name, input.readVarint(), readConstant(input, OUTCOMES), ValueCodec.readMap(input));
      case VERDICT, VERDICT_WITH_CHANGE ->
          new Verdict(
              name,
              input.readVarint(),
              input.readVarint(),
              readFlag(input),
              readConstant(input, OUTCOMES),
              ValueCodec.readMap(input),
              readFlag(input),
              type == VERDICT ? null : readChange(input));
      case SESSION_SITE -> new SessionSite(name, input.readString(), readFlag(input));
      case SUBMISSION -> new Submission(name, input.readVarint(), input.readVarint());
      case SUBMISSION_CSN ->
          new HistoryEvent.SubmissionCsn(name, input.readVarint(), input.readVarint());
      case PREDICTED_SUCCESS -> new PredictedSuccess(name, input.readVarint(), input.readVarint());
      case FINAL_GOODS -> new FinalGoods(name, ValueCodec.readMap(input));
      case READ -> readRead(name, input);
      case REFUSAL -> new Refusal(name, input.readString(), input.readVarint(), input.readString());
      case STALL ->
          new Stall(
              name, input.readString(), input.readVarint(), input.readVarint(), input.readVarint());
      case MISSING_WRITE ->
          new MissingWrite(name, input.readString(), input.readVarint(), readFlag(input));
      case VERSION_1_MISSING_VERDICT ->
          new MissingVerdict(name, input.readString(), input.readVarint(), "not recorded");
      case MISSING_VERDICT ->
          new MissingVerdict(name, input.readString(), input.readVarint(), input.readString());
      case FAILED_REQUEST -> new FailedRequest(name, input.readString(), input.readString());
      case SITE_OUTAGE -> new SiteOutage(name, input.readVarint(), input.readVarint());
      case DISK_LOSS -> new DiskLoss(name);
      case REPLICA_DIGEST ->
          new ReplicaDigest(
              name, input.readString(), input.readVarint(), input.readVarint(), input.readLong());
      case EXACT_DIGEST ->
          new ExactDigest(name, input.readString(), input.readVarint(), input.readLong());
      case FINAL_STATUS ->
          new FinalStatus(name, readFlag(input), input.readVarint(), input.readVarint());
      default -> throw new MalformedDataException("history has unknown event type " + type);
    };
  }

  private static void writeChange(ByteWriter output, Change change) {
    writeFlag(output, change.predictedOutcome() != null);
    if (change.predictedOutcome() != null) {
      output.writeByte(OUTCOMES.indexOf(change.predictedOutcome()));
      ValueCodec.writeMap(output, change.predictedResult());
    }
  }

  private static Change readChange(ByteReader input) {
    return readFlag(input)
        ? new Change(readConstant(input, OUTCOMES), ValueCodec.readMap(input))
        : Change.NONE;
  }

  private static void writeRead(ByteWriter output, Read read) {
    output.writeByte(READ);
    output.writeString(read.node());
    writeFlag(output, read.isTentativeView());
    output.writeString(read.partition());
    output.writeString(read.key());
    output.writeByte(EXTENTS.indexOf(read.extent()));
    output.writeVarint(read.csn());
    output.writeVarint(read.records().size());
    for (ReadRecord record : read.records()) {
      output.writeString(record.key());
      ValueCodec.writeMap(output, record.value());
      output.writeVarint(record.version());
      writeFlag(output, record.isTentative());
    }
    SessionContext context = read.context();
    output.writeString(context.session());
    output.writeVarint(context.minimumCsn());
    output.writeVarint(context.writtenSequence());
    output.writeVarint(context.issuedSequence());
    writeFlag(output, context.isExclusive());
    output.writeVarint(context.startMicros());
    output.writeVarint(context.endMicros());
  }

  private static Read readRead(String node, ByteReader input) {
    return new Read(
        node,
        readFlag(input),
        input.readString(),
        input.readString(),
        readConstant(input, EXTENTS),
        input.readVarint(),
        readList(input, EventCodec::readRecord),
        new SessionContext(
            input.readString(),
            input.readVarint(),
            input.readVarint(),
            input.readVarint(),
            readFlag(input),
            input.readVarint(),
            input.readVarint()));
  }

  private static ReadRecord readRecord(ByteReader input) {
    return new ReadRecord(
        input.readString(), ValueCodec.readMap(input), input.readVarint(), readFlag(input));
  }

  private static void writeHeader(ByteWriter output, int type, String name, long number) {
    output.writeByte(type);
    output.writeString(name);
    output.writeVarint(number);
  }

  private static void writeHeader(
      ByteWriter output, int type, String firstName, String secondName, long number) {
    output.writeByte(type);
    output.writeString(firstName);
    output.writeString(secondName);
    output.writeVarint(number);
  }

  private static void writeFlag(ByteWriter output, boolean flag) {
    output.writeByte(flag ? 1 : 0);
  }

  private static boolean readFlag(ByteReader input) {
    return input.readByte() != 0;
  }

  private static <T> T readConstant(ByteReader input, List<T> constants) {
    int index = input.readByte();
    if (index >= constants.size()) {
      throw new MalformedDataException("history has index " + index + " outside " + constants);
    }
    return constants.get(index);
  }

  private static <T> List<T> readList(ByteReader input, Function<ByteReader, T> elementReader) {
    List<T> list = new ArrayList<>();
    for (int remaining = input.readLength(); remaining > 0; remaining--) {
      list.add(elementReader.apply(input));
    }
    return list;
  }
}
