package org.balvane.auditlog.ledger;

/**
 * One member's reputation in one shard.
 *
 * @param score from 0 to 100
 * @param strikes the number of depositions that have not expired
 * @param reason why the member is or is not eligible, for operators
 */
public record Standing(int score, boolean eligible, boolean banned, int strikes, String reason) {}
