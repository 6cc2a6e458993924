/*
 * Five Raft members decide the first log entry, while member 0 may restart with an old or empty
 * disk. testing/model/check runs this with and without each part of the restart rule. empty_disk/ extends
 * the model to restarts of every member, and to the flag that an empty disk sets.
 *
 * A log is described by the term of its last entry. Every leader appends an entry of its own term,
 * so the logs that end in term t all start with first_entry[t].
 *
 * An append request stays deliverable for ever, and any request or reply may be lost. A reply is
 * counted as it is sent, but winning and committing are later steps. That covers a delayed reply:
 * one that arrives after its receiver has learned of a newer incarnation is dropped, which has the
 * same effect as counting it and then discarding it. Counting a reply only enables more steps, so
 * its loss is explored only where it could have announced a newer incarnation.
 *
 * Members 1 to 4 are interchangeable. No state refers to one of them by number, and they are sorted
 * after each step, which divides the number of states by up to 24.
 */
#ifndef MAX_ELECTIONS
#define MAX_ELECTIONS 2
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 1
#endif
#ifndef OLD_DISK /* 0: a restart forgets nothing that was durable. */
#define OLD_DISK 1
#endif

/* The parts of the rule. */
#ifndef REPORT_COUNT /* 0 is plain Raft. */
#define REPORT_COUNT 3
#endif
#ifndef FORBID_TERM
#define FORBID_TERM 1
#endif
#ifndef ENFORCE_FLOOR
#define ENFORCE_FLOOR 1
#endif
#ifndef DISCARD_REPLIES
#define DISCARD_REPLIES 1
#endif

#define MEMBER_COUNT 5
#define MAX_TERM 3
#define MAJORITY 3
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Member {
  unsigned term : 2;
  unsigned last_term : 2;
  unsigned role : 2;
  unsigned incarnation : 2; /* The highest incarnation of member 0 that this one has recorded. */
  unsigned reply_count : 3; /* Votes or acknowledgements in this term from members 1 to 4. */
  bit has_reply_of_0;
  bit voted;
  bit acknowledged;         /* The leader of this term has counted this member's copy. */
  bit reported              /* This member's report is in the set that member 0 is collecting. */
}

Member members[MEMBER_COUNT];

/* The append request of each term. A first entry is named by the term that created it. */
byte first_entry[MAX_TERM + 1];
bit sent_by_0[MAX_TERM + 1];
byte sent_incarnation[MAX_TERM + 1];

/* Member 0's state under the rule. */
bit admitted = 1;
byte floor;
byte report_count;
byte reported_term;
byte reported_position;

byte election_count;
byte committed_entry;

hidden byte i, j;
hidden int swapped;

#define self members[_pid]
#define IS_ADMITTED (_pid != 0 || admitted)
#define PERMITS_VOTE(position) (_pid != 0 || (admitted && position >= floor))
#define HAS_MAJORITY (self.reply_count + self.has_reply_of_0 >= MAJORITY)
#define SORT_KEY(m) \
  (m.term << 13 | m.last_term << 11 | m.role << 9 | m.incarnation << 7 | m.reply_count << 4 \
   | m.has_reply_of_0 << 3 | m.voted << 2 | m.acknowledged << 1 | m.reported)
#define SWAP(field) \
  swapped = members[i].field; members[i].field = members[j].field; members[j].field = swapped

inline sort_members() {
  for (i : 1 .. MEMBER_COUNT - 2) {
    for (j : i + 1 .. MEMBER_COUNT - 1) {
      if
      :: SORT_KEY(members[i]) > SORT_KEY(members[j]) ->
        SWAP(term); SWAP(last_term); SWAP(role); SWAP(incarnation); SWAP(reply_count);
        SWAP(has_reply_of_0); SWAP(voted); SWAP(acknowledged); SWAP(reported)
      :: else
      fi
    }
  }
  skip
}

inline enter_role(m, new_role) {
  m.role = new_role; m.reply_count = 0; m.has_reply_of_0 = 0
}

inline raise_term(m, new_term) {
  if
  :: new_term > m.term -> m.term = new_term; m.voted = 0; m.acknowledged = 0; enter_role(m, FOLLOWER)
  :: else
  fi
}

inline record_incarnation(m, number) {
  if
  :: REPORT_COUNT > 0 && number > m.incarnation ->
    m.incarnation = number;
    if
    :: DISCARD_REPLIES && m.role == CANDIDATE -> enter_role(m, FOLLOWER)
    :: DISCARD_REPLIES && m.role == LEADER -> m.has_reply_of_0 = 0
    :: else
    fi
  :: else
  fi
}

/* The requester handles the incarnations that a reply carries before the reply itself. */
inline deliver_reply(requester) {
  record_incarnation(requester, self.incarnation);
  if
  :: requester.role != FOLLOWER && _pid == 0 -> requester.has_reply_of_0 = 1
  :: requester.role != FOLLOWER && _pid != 0 -> requester.reply_count++
  :: else
  fi
}

inline grant_vote(candidate, is_reply_lost) {
  d_step {
    (candidate.role == CANDIDATE && PERMITS_VOTE(candidate.last_term) &&
        (candidate.term > self.term || (candidate.term == self.term && !self.voted)) &&
        candidate.last_term >= self.last_term &&
        (!is_reply_lost || self.incarnation > candidate.incarnation));
    record_incarnation(self, candidate.incarnation);
    raise_term(self, candidate.term);
    self.voted = 1;
    if
    :: !is_reply_lost -> deliver_reply(candidate)
    :: else
    fi;
    sort_members()
  }
}

inline append_entries(t, is_reply_lost) {
  d_step {
    (t <= MAX_TERM && first_entry[t] != 0 && t >= self.term && IS_ADMITTED &&
        !(sent_by_0[t] && sent_incarnation[t] < self.incarnation) &&
        (!is_reply_lost || self.incarnation > sent_incarnation[t]));
    record_incarnation(self, sent_incarnation[t]);
    raise_term(self, t);
    if
    :: self.role == CANDIDATE -> enter_role(self, FOLLOWER)
    :: else
    fi;
    self.last_term = t;
    for (i : 0 .. MEMBER_COUNT - 1) {
      if
      :: !is_reply_lost && !self.acknowledged && members[i].role == LEADER && members[i].term == t ->
        self.acknowledged = (_pid != 0);
        deliver_reply(members[i])
      :: else
      fi
    }
    sort_members()
  }
}

inline clear_reports() {
  report_count = 0; reported_term = 0; reported_position = 0;
  members[1].reported = 0; members[2].reported = 0; members[3].reported = 0; members[4].reported = 0
}

active [MEMBER_COUNT] proctype member() {
end:
  do
  :: d_step { /* Start an election. */
      election_count < MAX_ELECTIONS && self.term < MAX_TERM && PERMITS_VOTE(self.last_term);
      election_count++;
      raise_term(self, self.term + 1);
      self.voted = 1;
      self.role = CANDIDATE;
      deliver_reply(self);
      sort_members()
    }
  :: grant_vote(members[0], 0) :: grant_vote(members[0], 1)
  :: grant_vote(members[1], 0) :: grant_vote(members[1], 1)
  :: grant_vote(members[2], 0) :: grant_vote(members[2], 1)
  :: grant_vote(members[3], 0) :: grant_vote(members[3], 1)
  :: grant_vote(members[4], 0) :: grant_vote(members[4], 1)
  :: d_step { /* Win it. The leader's own copy counts once it appends like any other member. */
      self.role == CANDIDATE && HAS_MAJORITY;
      assert(first_entry[self.term] == 0); /* A term has at most one leader. */
      first_entry[self.term] = (self.last_term == 0 -> self.term : first_entry[self.last_term]);
      sent_by_0[self.term] = (_pid == 0);
      sent_incarnation[self.term] = self.incarnation;
      enter_role(self, LEADER);
      sort_members()
    }
  :: append_entries(1, 0) :: append_entries(1, 1)
  :: append_entries(2, 0) :: append_entries(2, 1)
  :: append_entries(3, 0) :: append_entries(3, 1)
  :: d_step { /* Commit. */
      self.role == LEADER && HAS_MAJORITY;
      assert(committed_entry == 0 || committed_entry == first_entry[self.term]);
      committed_entry = first_entry[self.term]
    }
  :: d_step { /* Record member 0's incarnation and report to it. Each full set replaces the floor. */
      _pid != 0 && !self.reported && (!admitted || floor > 0);
      record_incarnation(self, members[0].incarnation);
      self.reported = 1;
      report_count++;
      reported_term = MAX(reported_term, (admitted -> 0 : self.term));
      reported_position = MAX(reported_position, self.last_term);
      if
      :: report_count == REPORT_COUNT ->
        if
        :: FORBID_TERM && !admitted ->
          raise_term(members[0], reported_term);
          members[0].voted = members[0].voted || members[0].term == reported_term
        :: else
        fi;
        floor = (ENFORCE_FLOOR -> reported_position : 0);
        admitted = 1;
        clear_reports()
      :: else
      fi;
      sort_members()
    }
  :: atomic { /* Restart, perhaps with the log of any earlier term and without any vote. */
      _pid == 0 && self.incarnation < MAX_RESTARTS;
      self.incarnation++;
      enter_role(self, FOLLOWER);
      admitted = (REPORT_COUNT == 0);
      floor = 0;
      clear_reports();
      if
      :: skip
      :: OLD_DISK ->
        do
        :: self.last_term > 0 -> self.last_term--
        :: self.last_term == 0 || first_entry[self.last_term] != 0 -> break
        od;
        self.term = self.last_term;
        self.voted = 0
      fi
    }
  od
}
