package io.oxbow.consensus;

import com.google.errorprone.annotations.FormatMethod;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.consensus.wire.AppendRequest;
import io.oxbow.consensus.wire.AppendResponse;
import io.oxbow.consensus.wire.Envelope;
import io.oxbow.consensus.wire.Incarnation;
import io.oxbow.consensus.wire.Manifest;
import io.oxbow.consensus.wire.ManifestFile;
import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.Report;
import io.oxbow.consensus.wire.TransferMessage;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.MalformedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Encodes messages, and decodes and validates them. A message is a version byte and a protobuf. */
final class WireFormat {
  private static final int PROTOCOL_VERSION = 2;
  private static final int MAX_INCARNATION_COUNT = 1_024;

  /** Leaves room to count upwards from any accepted index or incarnation. */
  private static final long MAX_COUNTER = 1L << 62;

  private static final Pattern FILE_NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]{0,254}");

  private WireFormat() {}

  static byte[] encodeMessage(MessageLite message) {
    byte[] bytes = new byte[1 + message.getSerializedSize()];
    bytes[0] = PROTOCOL_VERSION;
    try {
      message.writeTo(CodedOutputStream.newInstance(bytes, 1, bytes.length - 1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }

  static Envelope decodeEnvelope(byte[] bytes) {
    Envelope envelope = decodeMessage(Envelope.parser(), bytes);
    checkRange("incarnation count", envelope.getIncarnationsCount(), MAX_INCARNATION_COUNT);
    for (Incarnation incarnation : envelope.getIncarnationsList()) {
      checkIndex(incarnation.getNumber());
    }
    switch (envelope.getBodyCase()) {
      case REPORT -> checkReport(envelope.getReport());
      case APPEND_REQUEST -> {
        AppendRequest request = envelope.getAppendRequest();
        checkTerm(request.getTerm());
        checkRange("previous_term", request.getPreviousTerm(), request.getTerm());
        checkIndex(request.getPreviousIndex());
        checkIndex(request.getCommitIndex());
        checkIndex(request.getGate().getReleasedIndex());
        checkIndex(request.getGate().getWitnessedIndex());
      }
      case APPEND_RESPONSE -> {
        AppendResponse response = envelope.getAppendResponse();
        checkTerm(response.getTerm());
        checkIndex(response.getMatchIndex());
        checkRange("durable_index", response.getDurableIndex(), response.getMatchIndex());
      }
      case VOTE_REQUEST -> checkTerm(envelope.getVoteRequest().getTerm());
      case VOTE_RESPONSE -> checkTerm(envelope.getVoteResponse().getTerm());
      case READ_INDEX_RESPONSE -> checkIndex(envelope.getReadIndexResponse().getIndex());
      case READ_INDEX_REQUEST, JOIN_REQUEST, PROBE, PROBE_REPLY, BODY_NOT_SET -> {}
    }
    return envelope;
  }

  /** Returns the records of {@code request}, which must continue its previous entry. */
  static List<LogRecord> decodeRecords(AppendRequest request) {
    List<LogRecord> records = new ArrayList<>(request.getRecordsCount());
    long index = request.getPreviousIndex();
    int term = request.getPreviousTerm();
    for (ByteString bytes : request.getRecordsList()) {
      LogRecord record = LogRecord.decode(bytes.toByteArray());
      check(
          record.index() == index + 1
              && record.term() >= term
              && record.term() <= request.getTerm(),
          "entry %d of term %d cannot follow entry %d of term %d",
          record.index(),
          record.term(),
          index,
          term);
      index = record.index();
      term = record.term();
      records.add(record);
    }
    return records;
  }

  static TransferMessage decodeTransferMessage(byte[] bytes) {
    TransferMessage message = decodeMessage(TransferMessage.parser(), bytes);
    if (message.hasManifest()) {
      Manifest manifest = message.getManifest();
      checkIndex(manifest.getBase().getIndex());
      checkTerm(manifest.getBase().getTerm());
      checkMembership(manifest.getBase().getMembership());
      for (ManifestFile file : manifest.getFilesList()) {
        check(FILE_NAME.matcher(file.getName()).matches(), "manifest has an invalid file name");
        checkIndex(file.getSizeBytes());
      }
    }
    return message;
  }

  /** Parses from {@code offset} on. Byte fields of the result alias {@code bytes}. */
  static <T> T parse(Parser<T> parser, byte[] bytes, int offset) {
    CodedInputStream input =
        UnsafeByteOperations.unsafeWrap(bytes, offset, bytes.length - offset).newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("invalid consensus protobuf: " + e.getMessage(), e);
    }
  }

  static void checkMembership(Membership membership) {
    checkIndex(membership.getIndex());
    check(membership.getVotersCount() > 0, "membership %d has no voter", membership.getIndex());
  }

  static void checkIndex(long index) {
    checkRange("index", index, MAX_COUNTER);
  }

  static void checkTerm(long term) {
    checkRange("term", term, Integer.MAX_VALUE - 1);
  }

  static void checkRange(String fieldName, long value, long maximum) {
    if (value < 0 || value > maximum) {
      throw new MalformedDataException(fieldName + " is " + value + ", expected 0 to " + maximum);
    }
  }

  @FormatMethod
  private static void check(boolean condition, String template, Object... values) {
    if (!condition) {
      throw new MalformedDataException(String.format(template, values));
    }
  }

  private static <T> T decodeMessage(Parser<T> parser, byte[] bytes) {
    new ByteReader(bytes).expectVersion(PROTOCOL_VERSION, "consensus message");
    return parse(parser, bytes, 1);
  }

  private static void checkReport(Report report) {
    check(
        report.getGroup().getHistoryId() != 0 && report.getGroup().getFoundersCount() > 0,
        "report has no history id or no founder");
    checkIndex(report.getGroup().getBaseIndex());
    checkTerm(report.getTerm());
    checkTerm(report.getLastTerm());
    checkIndex(report.getLastIndex());
    checkIndex(report.getNeededAfterIndex());
    checkMembership(report.getLatestMembership());
    checkMembership(report.getCommittedMembership());
  }
}
