package org.balvane.auditlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Auditor;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.tls.CertificateAuthority;
import org.balvane.auditlog.transport.tls.Credentials;

/** A configuration with real TLS authorities and free loopback ports, and an event loop for its endpoints. */
public final class TestNetwork implements AutoCloseable {
    public static final String AUDITOR_NAME = "regulator";

    public final List<CertificateAuthority> authorities = new ArrayList<>();
    public final CertificateAuthority auditorAuthority = CertificateAuthority.create(AUDITOR_NAME);
    public final TestCluster keys;
    public final ConfigurationChain chain;

    private final EventLoopGroup eventLoops = Sockets.createEventLoops("test", 1);
    private final List<Endpoint> endpoints = new ArrayList<>();

    public TestNetwork(int memberCount, int shardCount) {
        this(memberCount, shardCount, findFreeAddresses(memberCount * shardCount));
    }

    public TestNetwork(int memberCount, int shardCount, List<String> nodeAddresses) {
        keys = new TestCluster(memberCount, shardCount);
        Iterator<String> addresses = nodeAddresses.iterator();
        List<Member> members = new ArrayList<>();
        for (Member member : keys.chain.getNewest().members()) {
            authorities.add(CertificateAuthority.create(member.name()));
            members.add(new Member(
                    member.name(),
                    member.adminKey(),
                    member.signingKey(),
                    authorities.getLast().getEncodedCertificate(),
                    Stream.generate(addresses::next).limit(shardCount).toList()));
        }
        chain = ConfigurationChain.fromGenesis(new Configuration(
                0,
                Hash.ZERO,
                shardCount,
                members,
                List.of(new Auditor(AUDITOR_NAME, auditorAuthority.getEncodedCertificate())),
                List.of()));
    }

    public static List<String> findFreeAddresses(int count) {
        return Stream.generate(() -> "127.0.0.1:" + PortAllocator.allocatePort())
                .limit(count)
                .toList();
    }

    public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        while (!condition.call()) {
            assertThat(deadline - System.nanoTime())
                    .as("time left to wait until " + description)
                    .isPositive();
            Thread.sleep(10);
        }
    }

    public static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
        return Objects.requireNonNull(queue.poll(30, TimeUnit.SECONDS), "no event arrived within 30 s");
    }

    public static Bytes createRandomBytes(int length) {
        byte[] array = new byte[length];
        new Random(length).nextBytes(array);
        return Bytes.wrap(array);
    }

    public EventLoop getEventLoop() {
        return eventLoops.next();
    }

    public <T> T callOnLoop(Callable<T> task) throws Exception {
        return getEventLoop().submit(task).get();
    }

    public void runOnLoop(Runnable task) throws Exception {
        getEventLoop().submit(task).get();
    }

    public Endpoint createEndpoint(Credentials credentials) throws IOException {
        return createEndpoint(chain, credentials);
    }

    public Endpoint createEndpoint(ConfigurationChain configurations, Credentials credentials) throws IOException {
        endpoints.add(new Endpoint(getEventLoop(), configurations, credentials, endpoints.size() + 1));
        return endpoints.getLast();
    }

    /** Returns the chain with an epoch 1 that has the given members and revocations. */
    public ConfigurationChain createSuccessor(List<Member> members, List<ClientId> revokedClients)
            throws VerificationException {
        Configuration genesis = chain.getNewest();
        Configuration next = new Configuration(
                1, chain.getNewestHash(), genesis.shardCount(), members, genesis.auditors(), revokedClients);
        return chain.extend(new SignedConfiguration(
                next,
                new MemberSignatures(
                        MemberSet.ofAll(members.size()),
                        keys.adminKeys.stream()
                                .map(key -> key.sign(next.getSignedMessage()))
                                .toList())));
    }

    @Override
    public void close() {
        endpoints.forEach(Endpoint::close);
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
