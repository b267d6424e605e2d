/*
 * A change of the voters. consensus.pml covers the rules within one epoch; this model covers how two epochs with
 * different quorums join. docs/model.md describes the abstraction.
 *
 * At one height, the old epoch decides between CLOSING, which activates the new one, and its rival. The new epoch
 * decides between two rival children of CLOSING. Liars have signed everything, and sent votes stay available for ever.
 * Sets of members are bit masks.
 */

#ifndef OLD_VOTERS
#define OLD_VOTERS 15
#endif
#ifndef NEW_VOTERS
#define NEW_VOTERS 31
#endif
#ifndef LIARS
#define LIARS 1
#endif
#ifndef TERM_COUNT
#define TERM_COUNT 2
#endif

#define SLOT_COUNT 7
#define BIT(member) (1 << (member))
#define HAS(set, member) (((set) >> (member)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5) + HAS(set, 6))
#define QUORUM(voters) (2 * SIZE(voters) / 3 + 1)

#ifdef BUG_LEARNER_VOTES
#define OLD_COUNTED (OLD_VOTERS | NEW_VOTERS)
#else
#define OLD_COUNTED OLD_VOTERS
#endif
#ifdef BUG_RETIRED_VOTES
#define NEW_COUNTED (OLD_VOTERS | NEW_VOTERS)
#else
#define NEW_COUNTED NEW_VOTERS
#endif
#ifdef BUG_GENESIS_QUORUM
#define NEW_QUORUM QUORUM(OLD_VOTERS)
#else
#define NEW_QUORUM QUORUM(NEW_VOTERS)
#endif
#define IS_OLD_QUORUM(set) (SIZE(((set) | LIARS) & OLD_COUNTED) >= QUORUM(OLD_VOTERS))
#define IS_NEW_QUORUM(set) (SIZE(((set) | LIARS) & NEW_COUNTED) >= NEW_QUORUM)

#define CLOSING 0
#define RIVAL 1
#define VOTE(term, block) (2 * (term) + (block))

/* The honest senders of each vote of the old epoch. A commit vote is also its sender's lock. */
byte prepared[4], committed[4];
/* The honest nodes in the old epoch's second term, and in the new epoch. */
byte in_second_term, in_new_epoch;
byte new_prepared[2], new_committed[2];

#define IS_COMMITTED(block) (IS_OLD_QUORUM(committed[VOTE(0, block)]) || IS_OLD_QUORUM(committed[VOTE(1, block)]))
#define IS_NEW_COMMITTED(block) IS_NEW_QUORUM(new_committed[block])
#define HAS_NEW_COMMIT (IS_NEW_COMMITTED(0) || IS_NEW_COMMITTED(1))
#define HAS_VOTED(votes, first, member) HAS(votes[first] | votes[first + 1], member)

#ifdef BUG_EARLY_EPOCH
#define MAY_ENTER_NEW_EPOCH IS_OLD_QUORUM(prepared[VOTE(0, CLOSING)])
#else
#define MAY_ENTER_NEW_EPOCH IS_COMMITTED(CLOSING)
#endif

/* The second term may propose a block if a quorum's term votes name no lock on the other one. */
#define IS_ELECTABLE(block) IS_OLD_QUORUM(in_second_term & ~committed[VOTE(0, 1 - (block))])

/* The nodes that answer from the old epoch, and those of them without a lock on CLOSING. */
#define OLD_ANSWERERS (~in_new_epoch & 127)
#define UNLOCKED_ANSWERERS (OLD_ANSWERERS & ~(committed[VOTE(0, CLOSING)] | committed[VOTE(1, CLOSING)]))

/* A read is confirmed before CLOSING by answers without a lock on it. A lost disk must wait at such a lock too. */
#define MAY_READ_IN_OLD_EPOCH IS_OLD_QUORUM(UNLOCKED_ANSWERERS)
#ifdef BUG_RECOVERY_IN_CLOSED_EPOCH
#define MAY_RECOVER_IN_OLD_EPOCH IS_OLD_QUORUM(OLD_ANSWERERS)
#else
#define MAY_RECOVER_IN_OLD_EPOCH IS_OLD_QUORUM(UNLOCKED_ANSWERERS)
#endif

hidden byte agreement, freshness, recovery, no_final_commit;

inline check_properties() {
  agreement = !(IS_COMMITTED(RIVAL) && (IS_COMMITTED(CLOSING) || HAS_NEW_COMMIT)) &&
      !(IS_NEW_COMMITTED(0) && IS_NEW_COMMITTED(1));
  assert(agreement);
  freshness = !(HAS_NEW_COMMIT && MAY_READ_IN_OLD_EPOCH);
#ifndef BUG_EARLY_EPOCH
  assert(freshness);
  recovery = !(HAS_NEW_COMMIT && MAY_RECOVER_IN_OLD_EPOCH);
  assert(recovery);
#endif
#ifdef WITNESS_COMMIT
  no_final_commit = !(HAS_NEW_COMMIT && IS_OLD_QUORUM(committed[VOTE(1, CLOSING)]));
  assert(no_final_commit);
#endif
}

#define TERM HAS(in_second_term, _pid)
#define VOTES_IN_OLD_EPOCH (HAS(OLD_COUNTED, _pid) && !HAS(in_new_epoch, _pid))
#define VOTES_IN_NEW_EPOCH (HAS(NEW_COUNTED, _pid) && HAS(in_new_epoch, _pid))
#define SEND(votes) votes = votes | BIT(_pid); check_properties()

#define STEPS(block) \
  :: d_step { VOTES_IN_OLD_EPOCH && !HAS_VOTED(prepared, VOTE(TERM, 0), _pid) && (TERM == 0 || IS_ELECTABLE(block)) \
      -> SEND(prepared[VOTE(TERM, block)]) } \
  :: d_step { VOTES_IN_OLD_EPOCH && !HAS_VOTED(committed, VOTE(TERM, 0), _pid) \
      && IS_OLD_QUORUM(prepared[VOTE(TERM, block)]) -> SEND(committed[VOTE(TERM, block)]) } \
  :: d_step { VOTES_IN_NEW_EPOCH && !HAS_VOTED(new_prepared, 0, _pid) -> SEND(new_prepared[block]) } \
  :: d_step { VOTES_IN_NEW_EPOCH && !HAS_VOTED(new_committed, 0, _pid) && IS_NEW_QUORUM(new_prepared[block]) \
      -> SEND(new_committed[block]) }

active [SLOT_COUNT] proctype node() {
end:
  HAS((OLD_VOTERS | NEW_VOTERS) & ~LIARS, _pid);
end_loop:
  do
  STEPS(0)
  STEPS(1)
  :: d_step { TERM_COUNT > 1 && VOTES_IN_OLD_EPOCH && TERM == 0 -> SEND(in_second_term) }
  :: d_step { !HAS(in_new_epoch, _pid) && MAY_ENTER_NEW_EPOCH -> SEND(in_new_epoch) }
  od
}
