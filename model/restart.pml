/*
 * The restart after a disaster, for four members of which one lies. docs/model.md describes the abstraction.
 *
 * The shard decides between two rival blocks of one height. At any time all nodes stop, the honest ones in LOST lose
 * their disks, and the others report. The liar has signed everything, may report any certificate, and keeps those of
 * the lost terms for ever. Sets of honest members are bit masks.
 */

#ifndef LOST
#define LOST 1
#endif

#define HONEST_COUNT 3
#define TERM_COUNT 4
/* The terms before the disaster are below this one. */
#define RESTART_TERM 2

#define ALL 7
#define BIT(member) (1 << (member))
#define HAS(set, member) (((set) >> (member)) & 1)
/* With the liar, two honest members are a quorum. */
#define IS_QUORUM(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) >= 2)

/* All quorums count as one state. */
#define SEND(votes) votes = (IS_QUORUM(votes | BIT(_pid)) -> ALL : votes | BIT(_pid))

/* A lock is 0 for none, and otherwise names a term and a block. */
#define LOCK(term, block) (1 + 2 * (term) + (block))
#define LOCK_COUNT LOCK(TERM_COUNT, 0)
#define RANK(lock) (((lock) + 1) / 2)
#define BLOCK(lock) (((lock) + 1) % 2)

/* The honest senders of each vote. Commit votes count anew after the disaster, since only new receipts must agree. */
byte prepared[LOCK_COUNT], committed[LOCK_COUNT];
byte term[HONEST_COUNT], lock[HONEST_COUNT], has_prepared;
/* One more than the rank of the lock in each member's term vote, or 0 if it has sent none. */
byte ballot_rank[TERM_COUNT * HONEST_COUNT];
/* Two terms can follow the start, and two the restart. */
byte end_term = RESTART_TERM;

#define IS_CERTIFIED(lock) IS_QUORUM(prepared[lock])
#define IS_COMMITTED_IN(term, block) IS_QUORUM(committed[LOCK(term, block)])
#define IS_COMMITTED(block) \
  (IS_COMMITTED_IN(0, block) || IS_COMMITTED_IN(1, block) || IS_COMMITTED_IN(2, block) || IS_COMMITTED_IN(3, block))

/* A leader may propose a block with a certificate that no lock of a quorum's term votes outranks. */
#define BALLOT(term, member) ballot_rank[(term) * HONEST_COUNT + (member)]
#define ADMITS(term, member, rank) (BALLOT(term, member) > 0 && BALLOT(term, member) <= (rank) + 1)
#define IS_ADMITTED(term, rank) (ADMITS(term, 0, rank) + ADMITS(term, 1, rank) + ADMITS(term, 2, rank) >= 2)
#define IS_JUSTIFIED(term, earlier, block) \
  ((earlier) < (term) && IS_CERTIFIED(LOCK(earlier, block)) && IS_ADMITTED(term, (earlier) + 1))
#define IS_ELECTABLE(term, block) ((term) == 0 || IS_ADMITTED(term, 0) \
  || IS_JUSTIFIED(term, 0, block) || IS_JUSTIFIED(term, 1, block) || IS_JUSTIFIED(term, 2, block))

hidden byte agreement, retention, no_final_commit, point, slot;
/* One more than the block that was committed before the disaster and must be kept, or 0. */
byte kept;

inline check_properties() {
  agreement = !(IS_COMMITTED(0) && IS_COMMITTED(1));
  assert(agreement);
  retention = kept == 0 || !IS_COMMITTED(2 - kept);
  assert(retention);
#ifdef WITNESS_COMMIT
  no_final_commit = !(kept > 0 && IS_COMMITTED_IN(3, kept - 1));
  assert(no_final_commit);
#endif
}

inline enter_next_term(member) {
  term[member]++;
  has_prepared = has_prepared & ~BIT(member);
  BALLOT(term[member], member) = RANK(lock[member]) + 1
}

#define STEPS(block) \
  :: d_step { !HAS(has_prepared, _pid) && IS_ELECTABLE(term[_pid], block) -> \
      has_prepared = has_prepared | BIT(_pid); \
      SEND(prepared[LOCK(term[_pid], block)]) } \
  :: d_step { RANK(lock[_pid]) <= term[_pid] && IS_CERTIFIED(LOCK(term[_pid], block)) -> \
      lock[_pid] = LOCK(term[_pid], block); \
      SEND(committed[lock[_pid]]); \
      check_properties() }

active [HONEST_COUNT] proctype node() {
end:
  do
  STEPS(0)
  STEPS(1)
  :: d_step { term[_pid] + 1 < end_term -> enter_next_term(_pid) }
  od
}

#ifdef BUG_NO_TERM_GAP
#define FIRST_TERM(point) RANK(point)
#else
#define FIRST_TERM(point) RESTART_TERM
#endif

inline restart_from(reported) {
  point = reported;
  for (slot : 0 .. HONEST_COUNT - 1) {
    point = (!HAS(LOST, slot) && RANK(lock[slot]) > RANK(point) -> lock[slot] : point)
  }
#ifndef ALLOWS_LOSS
  kept = (IS_COMMITTED(0) -> 1 : (IS_COMMITTED(1) -> 2 : 0));
#endif
  for (slot : 0 .. LOCK_COUNT - 1) {
    committed[slot] = 0;
    /* Nobody votes in a lost term again, so only whole certificates matter. */
    prepared[slot] = (IS_CERTIFIED(slot) -> ALL : 0)
  }
  for (slot : 0 .. TERM_COUNT * HONEST_COUNT - 1) {
    ballot_rank[slot] = 0
  }
  for (slot : 0 .. HONEST_COUNT - 1) {
    lock[slot] = point;
    term[slot] = FIRST_TERM(point);
    BALLOT(term[slot], slot) = RANK(point) + 1
  }
  has_prepared = 0;
  end_term = FIRST_TERM(point) + 2
}

active proctype disaster() {
end:
  if
  :: d_step { restart_from(0) }
  :: d_step { IS_CERTIFIED(LOCK(0, 0)) -> restart_from(LOCK(0, 0)) }
  :: d_step { IS_CERTIFIED(LOCK(0, 1)) -> restart_from(LOCK(0, 1)) }
  :: d_step { IS_CERTIFIED(LOCK(1, 0)) -> restart_from(LOCK(1, 0)) }
  :: d_step { IS_CERTIFIED(LOCK(1, 1)) -> restart_from(LOCK(1, 1)) }
  fi
}
