/*
 * Votes, locks, term changes, restarts and reads of one shard in one epoch. docs/model.md describes the abstraction,
 * and model/checks.txt lists the configurations.
 *
 * Only honest nodes are processes. Liars are assumed to have signed everything, so a quorum is HONEST_QUORUM honest
 * votes, and every leader is an adversary. A sent vote stays available for ever, which covers loss, delay, duplication
 * and reordering.
 */

#ifndef MEMBER_COUNT
#define MEMBER_COUNT 4
#endif
#ifndef LIAR_COUNT
#define LIAR_COUNT 1
#endif
#ifndef TERM_COUNT
#define TERM_COUNT 2
#endif
/* Blocks per term: slots 0 and 1 are conflicting term-start blocks, and slots 2 and 3 conflicting children of slot 0. */
#ifndef SLOT_COUNT
#define SLOT_COUNT 4
#endif
#ifndef ROLLBACK_COUNT
#define ROLLBACK_COUNT 0
#endif

#ifdef BUG_SMALL_QUORUM
#define QUORUM (2 * MEMBER_COUNT / 3)
#else
#define QUORUM (2 * MEMBER_COUNT / 3 + 1)
#endif
#define HONEST_COUNT (MEMBER_COUNT - LIAR_COUNT)
#if HONEST_COUNT > 4 || TERM_COUNT > 4 || SLOT_COUNT > 4
#error HONEST_COUNT, TERM_COUNT and SLOT_COUNT must each be at most 4
#endif
#define HONEST_QUORUM (QUORUM - LIAR_COUNT)
/* Liars and rolled-back nodes together must not fill the intersection of two quorums. */
#ifndef FAULT_LIMIT
#define FAULT_LIMIT (2 * QUORUM - MEMBER_COUNT - 1)
#endif

#define GENESIS 0
#define NONE 255
#define BLOCK_COUNT (TERM_COUNT * SLOT_COUNT + 1)
#define BLOCK(term, slot) (((term) - 1) * SLOT_COUNT + (slot) + 1)
#define TERM_OF(block) (((block) + SLOT_COUNT - 1) / SLOT_COUNT)
/* Orders blocks by (term, height). */
#define RANK(block) ((block) == GENESIS -> 0 : 2 * TERM_OF(block) + ((block) - 1) % SLOT_COUNT / 2)

/* Sets of nodes and of blocks are bit masks. */
#define BIT(index) (1 << (index))
#define CONTAINS(set, index) ((((set) >> (index)) & 1) == 1)
#define SIZE(nodes) (((nodes) & 1) + ((nodes) >> 1 & 1) + ((nodes) >> 2 & 1) + ((nodes) >> 3 & 1))
#define ALL_NODES (BIT(HONEST_COUNT) - 1)

#define EXTENDS(block, ancestor) CONTAINS(chain[block], ancestor)
#define IS_CERTIFIED(block) ((block) == GENESIS || prepare_votes[block] == ALL_NODES)
#define IS_CHAIN_VALID(block) ((chain[block] & invalid_blocks) == 0)
#define TERM_VOTE(term, node) term_votes[((term) - 1) * HONEST_COUNT + (node)]

typedef VoteState {
    byte current_term;
    byte prepared; /* the newest block prepared in this term, or GENESIS */
    byte lock
}

VoteState memory[HONEST_COUNT];
VoteState disk[HONEST_COUNT];

int chain[BLOCK_COUNT];          /* the block and its ancestors; 0 until it is proposed */
int invalid_blocks;              /* an invalid payload, or one that the leader withholds for ever */
byte prepare_votes[BLOCK_COUNT]; /* a set that reaches a quorum becomes ALL_NODES, which merges equivalent states */
byte commit_votes[BLOCK_COUNT];
byte term_votes[TERM_COUNT * HONEST_COUNT] = NONE; /* the rank of the vote's lock */
byte proven_term = 1;            /* the highest term that a quorum of suspicions opens */
byte suspecting_nodes;           /* those that have entered proven_term, and so may suspect its leader */
byte committed;                  /* the highest committed block; a receipt for it may exist */
#ifdef ESCROW
byte readable;                   /* the highest block about whose escrowed signatures the liars learn anything */
#endif

byte rollback_count;
byte rolled_back_nodes;            /* those that still count as faulty */
byte recovered_term[HONEST_COUNT];

byte answered_nodes; /* those that have answered the read */

#ifdef ORDERED_TERMS
#if defined(RESTARTS) || defined(READS) || ROLLBACK_COUNT > 0
#error ORDERED_TERMS excludes RESTARTS, READS and ROLLBACK_COUNT, whose steps read later terms
#endif
/* A step reads nothing from a later term, so any run can be reordered to finish each term before the next begins. */
byte active_term;
#else
#define active_term 0
#endif

/* Scratch variables of deterministic steps; not part of the state. */
hidden byte i, j, lowest_term, swapped;
hidden byte agreement, validity, freshness, availability, secrecy, no_final_commit;

/* Asserts through a variable, so that Spin's message names the property. */
inline check_property(property, condition) {
    property = condition;
    assert(property)
}

inline add_vote(votes, node) {
    votes = votes | BIT(node);
    votes = (SIZE(votes) >= HONEST_QUORUM -> ALL_NODES : votes)
}

inline sync_vote_state(node) {
#ifndef BUG_TRUSTED_ANCESTORS
    /* A candidate or a recovering node can fetch and validate every honest lock, so honest answers always suffice. */
    check_property(availability, IS_CHAIN_VALID(memory[node].lock));
#endif
    disk[node].current_term = memory[node].current_term;
#ifndef BUG_UNSYNCED_PREPARE
    disk[node].prepared = memory[node].prepared;
#endif
#ifndef BUG_UNSYNCED_LOCK
    disk[node].lock = memory[node].lock;
#endif
}

/* Erases the votes of terms to which no node can return. No later step reads them. */
inline erase_unreachable_votes() {
    lowest_term = (rollback_count < ROLLBACK_COUNT -> 0 : TERM_COUNT);
    for (i : 0 .. HONEST_COUNT - 1) {
        lowest_term = (disk[i].current_term < lowest_term -> disk[i].current_term : lowest_term)
    }
#ifdef ORDERED_TERMS
    lowest_term = active_term;
    for (i : 0 .. HONEST_COUNT - 1) {
        if
        :: disk[i].current_term < active_term ->
            memory[i].current_term = 0;
            memory[i].prepared = GENESIS;
            sync_vote_state(i)
        :: else
        fi
    }
#endif
    for (i : 1 .. BLOCK_COUNT - 1) {
        if
        :: TERM_OF(i) < lowest_term ->
            for (j : 0 .. HONEST_COUNT - 1) {
                TERM_VOTE(TERM_OF(i), j) = NONE
            }
#ifndef BUG_MIXED_COMMIT_TERMS
            commit_votes[i] = 0;
#endif
            if
            :: !IS_CERTIFIED(i) -> prepare_votes[i] = 0; chain[i] = 0; invalid_blocks = invalid_blocks & ~BIT(i)
            :: else
            fi
        :: else
        fi
    }
}

inline swap_values(first, second) {
    swapped = first;
    first = second;
    second = swapped
}

inline swap_vote_states(first, second) {
    swap_values(first.current_term, second.current_term);
    swap_values(first.prepared, second.prepared);
    swap_values(first.lock, second.lock)
}

#define SWAP_BITS(nodes, node) nodes = nodes ^ ((((nodes >> node) ^ (nodes >> (node + 1))) & 1) * 3 << node)
#define SORT_KEY(node) (memory[node].current_term << 26 | memory[node].prepared << 21 | memory[node].lock << 16 | \
    TERM_VOTE(TERM_COUNT, node) << 8 | TERM_VOTE(1, node) / NONE << 2 | \
    (answered_nodes >> (node) & 1) << 1 | rolled_back_nodes >> (node) & 1)

/* Symmetry reduction: honest nodes are interchangeable, so their numbers are permuted into ascending key order. */
inline sort_nodes() {
    i = 0;
    do
    :: i < HONEST_COUNT - 1 && SORT_KEY(i) > SORT_KEY(i + 1) ->
        swap_vote_states(memory[i], memory[i + 1]);
        swap_vote_states(disk[i], disk[i + 1]);
        swap_values(recovered_term[i], recovered_term[i + 1]);
        for (j : 1 .. TERM_COUNT) {
            swap_values(TERM_VOTE(j, i), TERM_VOTE(j, i + 1))
        }
        for (j : 1 .. BLOCK_COUNT - 1) {
            SWAP_BITS(prepare_votes[j], i);
            SWAP_BITS(commit_votes[j], i)
        }
        SWAP_BITS(suspecting_nodes, i);
        SWAP_BITS(rolled_back_nodes, i);
        SWAP_BITS(answered_nodes, i);
        i = 0
    :: i < HONEST_COUNT - 1 && SORT_KEY(i) <= SORT_KEY(i + 1) -> i++
    :: else -> break
    od;
    skip
}

inline enter_term(node, new_term) {
    memory[node].current_term = new_term;
    memory[node].prepared = GENESIS;
#ifdef ORDERED_TERMS
    active_term = new_term;
#endif
    if
    :: new_term == proven_term && proven_term < TERM_COUNT ->
        add_vote(suspecting_nodes, node);
        if
        :: suspecting_nodes == ALL_NODES -> proven_term++; suspecting_nodes = 0
        :: else
        fi
    :: else
    fi
}

/* After a rollback a node may vote twice in a term; the adversary keeps the vote with the lower lock. */
inline send_term_vote(node, new_term) {
    enter_term(node, new_term);
    sync_vote_state(node);
    if
    :: RANK(memory[node].lock) < TERM_VOTE(new_term, node) -> TERM_VOTE(new_term, node) = RANK(memory[node].lock)
    :: else
    fi;
    erase_unreachable_votes()
}

/* An election is valid with any certificate of an earlier term that is at or above the locks of a quorum of votes. */
#define IS_COVERED(term, node, parent) ((node) < HONEST_COUNT && TERM_VOTE(term, node) <= RANK(parent))
#define HAS_ELECTION(term, parent) (IS_CERTIFIED(parent) && HONEST_QUORUM <= \
    IS_COVERED(term, 0, parent) + IS_COVERED(term, 1, parent) + IS_COVERED(term, 2, parent) + IS_COVERED(term, 3, parent))

#ifdef BUG_TRUSTED_ANCESTORS
/* Skips the validation of ancestors from earlier terms, because the election holds a certificate for them. */
#define HAS_VALIDATED(block, term) ((chain[block] & invalid_blocks) >> BLOCK(term, 0) == 0)
#else
#define HAS_VALIDATED(block, term) IS_CHAIN_VALID(block)
#endif

/*
 * The leader proposes a block just before its first honest vote. Only a block that can get that vote is created: a
 * term-start block is validated first, together with its ancestors, and any other block is prepared on its header.
 */
inline propose_block(term, slot, parent) {
    if
    :: slot < 2 -> select (parent : GENESIS .. BLOCK(term, 0) - 1)
    :: else -> parent = BLOCK(term, 0)
    fi;
    if
    :: slot >= 2 || (HAS_ELECTION(term, parent) && HAS_VALIDATED(parent, term)) ->
        chain[BLOCK(term, slot)] = chain[parent] | BIT(BLOCK(term, slot))
    :: slot == 3 -> /* Slots 2 and 3 are symmetric, and an invalid block has no child. */
        chain[BLOCK(term, slot)] = chain[parent] | BIT(BLOCK(term, slot));
        invalid_blocks = invalid_blocks | BIT(BLOCK(term, slot))
    :: else
    fi;
    parent = 0
}

#define OWN_BLOCK(node, slot) BLOCK(memory[node].current_term, slot)

/* One chain per term. */
#define CAN_PREPARE(node, slot) (slot < SLOT_COUNT && memory[node].current_term > 0 && \
    memory[node].prepared == (slot < 2 -> GENESIS : OWN_BLOCK(node, 0)))

inline send_prepare(node, slot, parent) {
    if
    :: chain[OWN_BLOCK(node, slot)] == 0 -> propose_block(memory[node].current_term, slot, parent)
    :: else
    fi;
    d_step {
        if
        :: chain[OWN_BLOCK(node, slot)] != 0 ->
            memory[node].prepared = OWN_BLOCK(node, slot);
            sync_vote_state(node);
            add_vote(prepare_votes[memory[node].prepared], node)
        :: else
        fi
    }
}

#ifdef BUG_FALLING_LOCK
#define CAN_LOCK(node, block) true
#else
#define CAN_LOCK(node, block) (RANK(block) >= RANK(memory[node].lock))
#endif

#define CAN_COMMIT(node, slot) (slot < SLOT_COUNT && memory[node].current_term > 0 && IS_CERTIFIED(OWN_BLOCK(node, slot)) && \
    CAN_LOCK(node, OWN_BLOCK(node, slot)) && HAS_VALIDATED(OWN_BLOCK(node, slot), memory[node].current_term) && \
    (memory[node].lock != OWN_BLOCK(node, slot) || !CONTAINS(commit_votes[OWN_BLOCK(node, slot)], node)))

#ifdef BUG_MIXED_COMMIT_TERMS
#define COUNTS_FOR(block, ancestor) EXTENDS(block, ancestor)
#else
#define COUNTS_FOR(block, ancestor) (EXTENDS(block, ancestor) && TERM_OF(block) == TERM_OF(ancestor))
#endif

/* A quorum of checkpoint signatures, plain or escrowed, takes a quorum of commit votes, so no receipt precedes that. */
#ifdef BUG_TENTATIVE_AS_FINAL
/* Signs the checkpoint with the commit vote. Peers take f + 1 signatures, one of them honest, for proof of a commit. */
#define IS_COMMITTED_BY(votes) ((votes) != 0)
#else
#define IS_COMMITTED_BY(votes) ((votes) == ALL_NODES)
#endif

inline commit_block(block) {
    check_property(agreement, (EXTENDS(block, committed) || EXTENDS(committed, block)));
    check_property(validity, IS_CHAIN_VALID(block));
    committed = (EXTENDS(block, committed) -> block : committed);
#ifdef WITNESS_COMMIT
    check_property(no_final_commit, (TERM_OF(committed) < TERM_COUNT || rollback_count < ROLLBACK_COUNT));
#endif
    for (j : 0 .. HONEST_COUNT - 1) {
        if
        :: TERM_OF(committed) > recovered_term[j] ->
            rolled_back_nodes = rolled_back_nodes & ~BIT(j);
            recovered_term[j] = 0
        :: else
        fi
    }
}

#ifdef ESCROW
/* A commit vote reveals its sender's pads, and the liars know their own. An escrow key stays secret up to this many. */
#ifdef BUG_SHORT_ESCROW_KEY
#define SECRET_PAD_COUNT (MEMBER_COUNT - QUORUM + (MEMBER_COUNT - 1) / 3 - 1)
#else
#define SECRET_PAD_COUNT (MEMBER_COUNT - QUORUM + (MEMBER_COUNT - 1) / 3)
#endif

/* A committed block is readable too, so no readable block is ever replaced. */
inline reveal_pads(block) {
    if
    :: SIZE(commit_votes[block]) + LIAR_COUNT > SECRET_PAD_COUNT ->
        check_property(secrecy, (EXTENDS(block, readable) || EXTENDS(readable, block)));
        readable = (EXTENDS(block, readable) -> block : readable)
    :: else
    fi
}
#endif

inline send_commit(node, slot) {
    memory[node].lock = OWN_BLOCK(node, slot);
    sync_vote_state(node);
    for (i : 1 .. BLOCK_COUNT - 1) {
        if
        :: COUNTS_FOR(memory[node].lock, i) ->
            add_vote(commit_votes[i], node);
#ifdef ESCROW
            reveal_pads(i);
#endif
            if
            :: IS_COMMITTED_BY(commit_votes[i]) -> commit_block(i)
            :: else
            fi
        :: else
        fi
    }
}

#define CAN_ANSWER(peer) (peer < HONEST_COUNT && peer != node && !CONTAINS(peers, peer) && SIZE(peers) < HONEST_QUORUM - 1)

/*
 * Loads the disk, then adopts the highest term and lock among a quorum of answers, its own included. Liars answer with
 * genesis; an answer whose lock cannot be validated does not count. No peer returns the node's own votes, which is the worst case.
 */
inline recover(node, peers) {
    do
    :: CAN_ANSWER(0) -> peers = peers | BIT(0)
    :: CAN_ANSWER(1) -> peers = peers | BIT(1)
    :: CAN_ANSWER(2) -> peers = peers | BIT(2)
    :: CAN_ANSWER(3) -> peers = peers | BIT(3)
    :: else -> break
    od;
    skip; /* Spin does not allow a break to jump to a d_step. */
    d_step {
        memory[node].current_term = disk[node].current_term;
        memory[node].prepared = disk[node].prepared;
        memory[node].lock = disk[node].lock;
#ifndef BUG_NO_RECOVERY
        for (j : 0 .. HONEST_COUNT - 1) {
            if
            :: CONTAINS(peers, j) && disk[j].current_term > memory[node].current_term -> enter_term(node, disk[j].current_term)
            :: else
            fi;
            if
            :: CONTAINS(peers, j) && RANK(disk[j].lock) > RANK(memory[node].lock) ->
                memory[node].lock = disk[j].lock
            :: else
            fi
        }
#endif
#ifdef BUG_ADOPT_ANY_CERTIFICATE
        for (j : 1 .. BLOCK_COUNT - 1) {
            if
            :: IS_CERTIFIED(j) && RANK(j) > RANK(memory[node].lock) -> memory[node].lock = j
            :: else
            fi
        }
#endif
        sync_vote_state(node);
        erase_unreachable_votes();
        peers = 0
    }
}

#define CAN_ROLL_BACK(node) (rollback_count < ROLLBACK_COUNT && disk[node].current_term > 0 && \
    LIAR_COUNT + SIZE(rolled_back_nodes | BIT(node)) <= FAULT_LIMIT)

/* Restores the oldest disk, which the node cannot tell from a current one. */
inline roll_back(node, peers) {
    rollback_count++;
    disk[node].current_term = 0;
    disk[node].prepared = GENESIS;
    disk[node].lock = GENESIS;
    recover(node, peers);
    rolled_back_nodes = rolled_back_nodes | BIT(node);
    recovered_term[node] = memory[node].current_term
}

#define CAN_ENTER(node, term) (memory[node].current_term < term && active_term <= term && term <= proven_term)

#define TERM_STEP(term) d_step { CAN_ENTER(node, term) -> send_term_vote(node, term); skip }
#define PREPARE_STEP(slot) CAN_PREPARE(node, slot) -> send_prepare(node, slot, choice)
#define COMMIT_STEP(slot) d_step { CAN_COMMIT(node, slot) -> send_commit(node, slot); skip }

proctype Node(byte node) {
    byte choice;
end:
    do
    :: atomic {
        if
        :: TERM_STEP(1) :: TERM_STEP(2) :: TERM_STEP(3) :: TERM_STEP(4)
        :: PREPARE_STEP(0) :: PREPARE_STEP(1) :: PREPARE_STEP(2) :: PREPARE_STEP(3)
        :: COMMIT_STEP(0) :: COMMIT_STEP(1) :: COMMIT_STEP(2) :: COMMIT_STEP(3)
#ifdef RESTARTS
        :: recover(node, choice)
#endif
#if ROLLBACK_COUNT > 0
        :: CAN_ROLL_BACK(node) -> roll_back(node, choice)
#endif
        fi;
        d_step { sort_nodes() }
    }
    od
}

#ifdef READS
#ifdef BUG_UNCONFIRMED_READ
#define ANSWER_QUORUM 0
#else
#define ANSWER_QUORUM HONEST_QUORUM
#endif

/* An answer is max(lock, checkpoint), without proof. The node's checkpoint is at most the committed block. */
inline receive_answer(node) {
    answered_nodes = answered_nodes | BIT(node);
    highest_rank = (RANK(memory[node].lock) > highest_rank -> RANK(memory[node].lock) : highest_rank);
    if
    :: RANK(committed) > highest_rank -> highest_rank = RANK(committed)
    :: true
    fi
}

#define ANSWER_STEP(node) atomic { node < HONEST_COUNT && SIZE(answered_nodes) < ANSWER_QUORUM && \
    !CONTAINS(answered_nodes, node) -> receive_answer(node) }

/* One read at any time, at a node whose checkpoint is any committed block. */
proctype Reader() {
    byte receipted, highest_rank;
    receipted = committed;
end:
    do
    :: ANSWER_STEP(0) :: ANSWER_STEP(1) :: ANSWER_STEP(2) :: ANSWER_STEP(3)
    :: d_step {
        SIZE(answered_nodes) == ANSWER_QUORUM ->
        for (i : GENESIS .. BLOCK_COUNT - 1) {
            check_property(freshness, (!EXTENDS(committed, i) || RANK(i) < highest_rank || EXTENDS(i, receipted)))
        }
        skip
    }
    od
}
#endif

init {
    byte node;
    atomic {
        chain[GENESIS] = BIT(GENESIS);
        for (node : 0 .. HONEST_COUNT - 1) {
            run Node(node)
        }
#ifdef READS
        run Reader()
#endif
    }
}
