package org.balvane.auditlog.transport.tls;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.MemberSet;

/**
 * Selects the configuration under which a certificate counts. Shards activate a configuration at different times, so a
 * node can know one whose members are not yet its peers.
 *
 * @param peers names the nodes of this endpoint's shard, and the clients and operators of the members that {@code newest} removes
 * @param newest names clients, operators and auditors, and the nodes that have activated a later epoch than {@code peers}
 * @param adjacent name further nodes, of members that are joining or leaving
 */
public record EpochTrust(Configuration peers, Configuration newest, List<Configuration> adjacent) {
    /** Returns the configurations in which {@code member} votes, starting with {@code peers}. */
    public Stream<Configuration> streamConfigurationsOf(int member) {
        return streamConfigurations().filter(configuration -> configuration.isVoter(member));
    }

    /** Returns the members whose nodes may connect. */
    public MemberSet getNodeMembers() {
        return streamConfigurations().map(Configuration::getVoters).reduce(MemberSet.EMPTY, MemberSet::union);
    }

    /** Authenticates a holder whose active epoch is not known. */
    public Identity authenticate(X509Certificate certificate) throws CertificateException {
        return authenticate(certificate, newest.epoch());
    }

    public Identity authenticate(X509Certificate certificate, int holderEpoch) throws CertificateException {
        try {
            return authenticateMember(certificate, holderEpoch);
        } catch (CertificateException e) {
            for (Configuration configuration : adjacent) {
                if (new TrustStore(configuration).findIdentity(certificate) instanceof Identity.Node node
                        && !peers.isVoter(node.member())) {
                    return node;
                }
            }
            throw e;
        }
    }

    private Stream<Configuration> streamConfigurations() {
        return Stream.concat(Stream.of(peers, newest), adjacent.stream());
    }

    private Identity authenticateMember(X509Certificate certificate, int holderEpoch) throws CertificateException {
        if (peers.epoch() < newest.epoch()
                && TrustStore.parseSubject(certificate).role() == Subject.Role.NODE) {
            try {
                return new TrustStore(peers).authenticate(certificate);
            } catch (CertificateException e) {
                if (holderEpoch <= peers.epoch()) {
                    throw e;
                }
            }
        }
        try {
            return new TrustStore(newest).authenticate(certificate);
        } catch (CertificateException e) {
            // A member's rights end when its removal activates, but a revocation counts once it is signed.
            Identity identity = peers.epoch() < newest.epoch() ? new TrustStore(peers).findIdentity(certificate) : null;
            if (identity instanceof Identity.Operator
                    || (identity instanceof Identity.Client client
                            && !newest.revokedClients().contains(client.id()))) {
                return identity;
            }
            throw e;
        }
    }
}
