package org.balvane.auditlog.client;

import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Signer;

/** A client's private key and its member's certificate for it. */
record ProducerCredential(ClientCertificate certificate, Signer key) {}
