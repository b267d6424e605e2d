package org.balvane.auditlog.format;

/** The inputs of one signature verification. */
public record SignatureCheck(PublicKey key, Bytes message, Signature signature) {}
