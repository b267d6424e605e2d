package org.balvane.auditlog.client;

import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Ed25519;

/** A client's private key and its member's certificate for it. */
record ProducerCredential(ClientCertificate certificate, Ed25519 key) {}
