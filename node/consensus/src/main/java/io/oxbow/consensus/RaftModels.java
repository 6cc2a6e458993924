package io.oxbow.consensus;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import io.oxbow.consensus.wire.AppendRequest;
import io.oxbow.consensus.wire.AppendResponse;
import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.Metadata;
import io.oxbow.consensus.wire.VoteRequest;
import io.oxbow.consensus.wire.VoteResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts between Oxbow's messages and records and MicroRaft's model objects. */
final class RaftModels {
  static final String GROUP_ID = "commit";

  /** Stands for every command in MicroRaft's heap log. The bytes are in {@link EntryLog}. */
  static final String COMMAND_PLACEHOLDER = "command";

  private static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

  record Endpoint(String name) implements RaftEndpoint {
    @Override
    public Object getId() {
      return name;
    }
  }

  private RaftModels() {}

  static String getName(RaftEndpoint endpoint) {
    return ((Endpoint) endpoint).name();
  }

  /** Returns the members that vote, and then those that do not. */
  static List<String> listMembers(Membership membership) {
    return Stream.concat(membership.getVotersList().stream(), membership.getLearnersList().stream())
        .toList();
  }

  /** Presents the committed prefix of {@code log} as a snapshot, and the rest as entries. */
  static RestoredRaftState createRestoredState(String name, Metadata metadata, EntryLog log) {
    long markerIndex = log.getRecoveredCommitIndex();
    Membership membership = log.getMembership(markerIndex);
    SnapshotEntry marker =
        FACTORY
            .createSnapshotEntryBuilder()
            .setIndex(markerIndex)
            .setTerm(log.getTerm(markerIndex))
            .setSnapshotChunks(List.of())
            .setGroupMembersView(createMembersView(membership, membership.getIndex()))
            .build();
    List<LogEntry> entries = new ArrayList<>();
    for (long index = markerIndex + 1; index <= log.getLastIndex(); index++) {
      Membership latest = log.getMembership(index);
      entries.add(
          createEntry(index, log.getTerm(index), latest.getIndex() == index ? latest : null));
    }
    String votedFor = metadata.getVotedFor();
    return new RestoredRaftState(
        FACTORY
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new Endpoint(name))
            .setVoting(membership.getVotersList().contains(name))
            .build(),
        createMembersView(membership, 0),
        FACTORY
            .createRaftTermPersistentStateBuilder()
            .setTerm(metadata.getTerm())
            .setVotedFor(votedFor.isEmpty() ? null : new Endpoint(votedFor))
            .build(),
        marker,
        entries);
  }

  /** Returns the successor of {@code previous} that {@code entry} establishes, if any. */
  static @Nullable Membership extractMembership(LogEntry entry, Membership previous) {
    if (!(entry.getOperation() instanceof UpdateRaftGroupMembersOp change)) {
      return null;
    }
    Membership.Builder membership =
        Membership.newBuilder()
            .setIndex(entry.getIndex())
            .setChangedMember(getName(change.getEndpoint()))
            .addAllRetired(previous.getRetiredList());
    if (change.getMode() == MembershipChangeMode.REMOVE_MEMBER) {
      membership.addRetired(membership.getChangedMember());
    }
    for (RaftEndpoint member : change.getMembers()) {
      if (change.getVotingMembers().contains(member)) {
        membership.addVoters(getName(member));
      } else {
        membership.addLearners(getName(member));
      }
    }
    return membership.build();
  }

  static RaftMessage convertAppendRequest(
      String sender, AppendRequest request, List<LogRecord> records) {
    List<LogEntry> entries = new ArrayList<>(records.size());
    for (LogRecord record : records) {
      entries.add(createEntry(record.index(), record.term(), record.membership()));
    }
    return FACTORY
        .createAppendEntriesRequestBuilder()
        .setGroupId(GROUP_ID)
        .setSender(new Endpoint(sender))
        .setTerm(request.getTerm())
        .setPreviousLogIndex(request.getPreviousIndex())
        .setPreviousLogTerm(request.getPreviousTerm())
        .setCommitIndex(request.getCommitIndex())
        .setLogEntries(entries)
        .build();
  }

  /** Leaves out flow control and the index to retry, which {@link LogSender} handles. */
  static RaftMessage convertAppendResponse(String sender, AppendResponse response) {
    if (!response.getAccepted()) {
      return FACTORY
          .createAppendEntriesFailureResponseBuilder()
          .setGroupId(GROUP_ID)
          .setSender(new Endpoint(sender))
          .setTerm(response.getTerm())
          .setQuerySequenceNumber(response.getReadRound())
          .build();
    }
    return FACTORY
        .createAppendEntriesSuccessResponseBuilder()
        .setGroupId(GROUP_ID)
        .setSender(new Endpoint(sender))
        .setTerm(response.getTerm())
        .setLastLogIndex(response.getDurableIndex())
        .setQuerySequenceNumber(response.getReadRound())
        .build();
  }

  static RaftMessage convertVoteRequest(String sender, VoteRequest request) {
    if (request.getIsPreVote()) {
      return FACTORY
          .createPreVoteRequestBuilder()
          .setGroupId(GROUP_ID)
          .setSender(new Endpoint(sender))
          .setTerm(request.getTerm())
          .setLastLogTerm(request.getLastTerm())
          .setLastLogIndex(request.getLastIndex())
          .build();
    }
    return FACTORY
        .createVoteRequestBuilder()
        .setGroupId(GROUP_ID)
        .setSender(new Endpoint(sender))
        .setTerm(request.getTerm())
        .setLastLogTerm(request.getLastTerm())
        .setLastLogIndex(request.getLastIndex())
        .setSticky(true)
        .build();
  }

  static RaftMessage convertVoteResponse(String sender, VoteResponse response) {
    if (response.getIsPreVote()) {
      return FACTORY
          .createPreVoteResponseBuilder()
          .setGroupId(GROUP_ID)
          .setSender(new Endpoint(sender))
          .setTerm(response.getTerm())
          .setGranted(response.getGranted())
          .build();
    }
    return FACTORY
        .createVoteResponseBuilder()
        .setGroupId(GROUP_ID)
        .setSender(new Endpoint(sender))
        .setTerm(response.getTerm())
        .setGranted(response.getGranted())
        .build();
  }

  private static LogEntry createEntry(long index, int term, @Nullable Membership membership) {
    return FACTORY
        .createLogEntryBuilder()
        .setIndex(index)
        .setTerm(term)
        .setOperation(membership == null ? COMMAND_PLACEHOLDER : createChange(membership))
        .build();
  }

  private static UpdateRaftGroupMembersOp createChange(Membership membership) {
    String member = membership.getChangedMember();
    MembershipChangeMode mode = MembershipChangeMode.REMOVE_MEMBER;
    if (membership.getVotersList().contains(member)) {
      mode = MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
    } else if (membership.getLearnersList().contains(member)) {
      mode = MembershipChangeMode.ADD_LEARNER;
    }
    return FACTORY
        .createUpdateRaftGroupMembersOpBuilder()
        .setMembers(createEndpoints(listMembers(membership)))
        .setVotingMembers(createEndpoints(membership.getVotersList()))
        .setEndpoint(new Endpoint(member))
        .setMode(mode)
        .build();
  }

  private static RaftGroupMembersView createMembersView(Membership membership, long index) {
    return FACTORY
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(index)
        .setMembers(createEndpoints(listMembers(membership)))
        .setVotingMembers(createEndpoints(membership.getVotersList()))
        .build();
  }

  private static List<RaftEndpoint> createEndpoints(List<String> names) {
    return names.stream().<RaftEndpoint>map(Endpoint::new).toList();
  }
}
