package org.balvane.auditlog.testkit.liar;

/** The lying behaviors. Several can be on at once; an outgoing message passes them in this order. */
public enum Lie {
    /** As leader, sends half of the honest members a second, valid chain. */
    EQUIVOCATE,
    /** As leader, shows one honest member a conflicting header up to 20 s after the real one. */
    EQUIVOCATE_LATE,
    /** As leader, also proposes blocks of one-byte entries above a parent that does not exist. */
    ORPHAN_BLOCKS,
    /** As leader, sends chunks that verify and decode to garbage; as follower, relays corrupted chunks. */
    BAD_CODING,
    /**
     * As leader, gets early prepare votes for a block that nobody can decode. Presents their certificate as its lock in
     * elections and to recovering nodes.
     */
    CERTIFY_UNOBTAINABLE,

    /** Likewise, for a block with bundles that their producer did not sign. */
    CERTIFY_INVALID,

    /** Proposes, forwards and escalates bundles that their producer did not sign. */
    FORGE_BUNDLES,
    /** Sends every peer a prepare, commit and checkpoint vote for whatever that peer voted for. */
    VOTE_FOR_ALL,
    /** Hides its lock in elections, and as candidate prefers the votes with the lowest locks. */
    HIDE_LOCKS,
    /** Sends locks, elections and term proofs without a quorum's signatures. */
    FORGE_LOCKS,
    /** Answers catch-up, recovery and read requests with stale or corrupted data, and overstates its height. */
    FALSE_DATA,
    /** Reports honest members as lagging, the leader as slow, and a wrong time. */
    FALSE_REPORTS,
    /** Also reports that its own disk was rolled back, which nobody can check. */
    FALSE_ROLLBACK,
    /** Also claims heights, terms and epochs that nobody has reached, and the greatest delays and rates. */
    INFLATE_CLAIMS,
    /** Uses up its member's streams, forwards bundles of further streams, and then escalates a valid bundle. */
    REFUSED_BUNDLES,
    /** Offers the oldest unanchored checkpoint of each other shard every 3 s. */
    STALE_ANCHORS,
    /** Suspects every term. */
    FALSE_SUSPICIONS,
    /** Escalates one bundle and gives the leader another with the same sequence number. */
    CONFLICTING_ESCALATIONS,
    /** Ignores the victim's bundles and reports, and all evidence. */
    CENSOR,
    /** As candidate, stays connected and never announces its election. */
    STALL_BEFORE_ELECTION,
    /** As candidate, announces its election late and proposes nothing. */
    STALL_AFTER_ELECTION,
    /** As candidate, proposes its term-start block late and nothing after it. */
    STALL_AFTER_TERM_START,
    /** As candidate, also proposes a second block, with the waiting reports and without other nodes' entries. */
    STALL_AFTER_SECOND_BLOCK,
    /** Likewise, but that block has the bundles that were escalated to it, which ends their inclusion timers. */
    STALL_AFTER_ESCALATED_BUNDLES,
    /** Sends nothing but its status to a random half of the members, which changes every few seconds. */
    WITHHOLD,
    /** Sends nothing but its status. */
    SILENCE,
    /** Delays every message by as much as the progress timeout allows between idle blocks. */
    DELAY,
    /** Delays likewise, except to one honest member, which then measures slow votes and stretches its timeouts. */
    INFLATE_TIMEOUTS,
    /** Sends bursts of expensive requests, votes for unknown blocks and replays of old messages. */
    FLOOD,
    /** Sends the leader unrequested snapshots of 32 MB that take over a second to decode. */
    COSTLY_SNAPSHOTS,
    /** Offers unsigned configurations with the greatest number of addresses. */
    COSTLY_CONFIGURATIONS,
    /** Forwards bundles with the greatest number of entries, which the leader can never use. */
    COSTLY_FORWARDS,
    /** Also sends copies of its messages with random bytes changed and its own signatures renewed. */
    MUTATE;

    Behavior createBehavior(Liar liar) {
        return switch (this) {
            case EQUIVOCATE -> new Equivocation(liar);
            case EQUIVOCATE_LATE -> new LateEquivocation(liar);
            case ORPHAN_BLOCKS -> new OrphanBlocks(liar);
            case BAD_CODING -> new BadCoding(liar);
            case CERTIFY_UNOBTAINABLE -> new UnusableCertificates(liar, false);
            case CERTIFY_INVALID -> new UnusableCertificates(liar, true);
            case FORGE_BUNDLES -> new BundleForgery(liar);
            case VOTE_FOR_ALL -> new VoteEcho(liar);
            case HIDE_LOCKS -> new LockHiding(liar);
            case FORGE_LOCKS -> new LockForgery(liar);
            case FALSE_DATA -> new FalseData(liar);
            case FALSE_REPORTS -> new FalseReports(liar, false);
            case FALSE_ROLLBACK -> new FalseReports(liar, true);
            case INFLATE_CLAIMS -> new InflatedClaims(liar);
            case REFUSED_BUNDLES -> new RefusedBundles(liar);
            case STALE_ANCHORS -> new StaleAnchors(liar);
            case FALSE_SUSPICIONS -> new FalseSuspicions(liar);
            case CONFLICTING_ESCALATIONS -> new ConflictingEscalations(liar);
            case CENSOR -> new Censorship(liar);
            case STALL_BEFORE_ELECTION -> new Stalling(liar, Stalling.Stage.BEFORE_ELECTION);
            case STALL_AFTER_ELECTION -> new Stalling(liar, Stalling.Stage.AFTER_ELECTION);
            case STALL_AFTER_TERM_START -> new Stalling(liar, Stalling.Stage.AFTER_TERM_START);
            case STALL_AFTER_SECOND_BLOCK -> new Stalling(liar, Stalling.Stage.AFTER_SECOND_BLOCK);
            case STALL_AFTER_ESCALATED_BUNDLES -> new Stalling(liar, Stalling.Stage.AFTER_ESCALATED_BUNDLES);
            case WITHHOLD -> new Withholding(liar, liar.memberCount / 2);
            case SILENCE -> new Withholding(liar, liar.memberCount);
            case DELAY -> new Delaying(liar, 0);
            case INFLATE_TIMEOUTS -> new Delaying(liar, 1);
            case FLOOD -> new Flooding(liar);
            case COSTLY_SNAPSHOTS -> new CostlyMessages(liar, CostlyMessages.Kind.SNAPSHOT);
            case COSTLY_CONFIGURATIONS -> new CostlyMessages(liar, CostlyMessages.Kind.CONFIGURATION);
            case COSTLY_FORWARDS -> new CostlyMessages(liar, CostlyMessages.Kind.FORWARD);
            case MUTATE -> new Mutation(liar);
        };
    }
}
