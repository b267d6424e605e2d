package org.balvane.auditlog.format;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.format.index.RunId;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.jspecify.annotations.Nullable;

/** Well-formed random values of any record or sealed type built from the format's types. Signatures are random bytes. */
public final class RandomValues {
    private final Random random;
    private final Map<Class<?>, Supplier<?>> generators;

    public RandomValues(Random random) {
        this.random = random;
        generators = Map.ofEntries(
                Map.entry(int.class, () -> random.nextInt(100)),
                Map.entry(long.class, () -> random.nextLong() >>> random.nextInt(2, 64)),
                Map.entry(Long.class, () -> createValue(long.class)),
                Map.entry(boolean.class, random::nextBoolean),
                Map.entry(String.class, () -> "name-" + random.nextInt(Integer.MAX_VALUE)),
                Map.entry(Bytes.class, () -> createBytes(random.nextInt(1, 40))),
                Map.entry(Hash.class, () -> Hash.fromBytes(createBytes(Hash.LENGTH))),
                Map.entry(PublicKey.class, () -> new PublicKey(createBytes(PublicKey.LENGTH))),
                Map.entry(Signature.class, () -> new Signature(createBytes(Signature.LENGTH))),
                Map.entry(VrfOutput.class, () -> new VrfOutput(random.nextLong(), createBytes(VrfOutput.PROOF_LENGTH))),
                Map.entry(MemberSignatures.class, this::createSignatures),
                Map.entry(
                        MerkleFrontier.class,
                        () -> MerkleFrontier.EMPTY.append(createBytes(random.nextInt(20) * Hash.LENGTH))),
                Map.entry(Member.class, this::createMember),
                Map.entry(Configuration.class, this::createConfiguration),
                Map.entry(RangeDescriptor.class, this::createRange),
                Map.entry(
                        Custody.class,
                        () -> new Custody(
                                createRange(),
                                random.nextInt(100),
                                create(CodeParameters.class),
                                random.nextInt(1, 1 << 30),
                                create(Hash.class))),
                Map.entry(CodeParameters.class, () -> new CodeParameters(random.nextInt(1, 45))),
                Map.entry(
                        CertificateHolder.class,
                        () -> CertificateHolder.ofNode(random.nextInt(100), random.nextInt(12))),
                Map.entry(
                        CertificateRevocation.class,
                        () -> new CertificateRevocation(
                                create(CertificateHolder.class),
                                random.nextLong(1L << 37),
                                create(PublicKey.class),
                                create(Signature.class))),
                Map.entry(
                        RunId.class,
                        () -> RunId.findEnclosing(random.nextInt(RunId.MAX_LEVEL + 1), random.nextLong(1L << 40))),
                Map.entry(
                        RecoveryPoint.class,
                        () -> new RecoveryPoint(
                                random.nextInt(100),
                                create(BlockId.class),
                                random.nextLong(1L << 40),
                                createMany(Hash.class, random.nextInt(1, 4)),
                                List.of(create(LogSpan.class)))),
                Map.entry(Bundle.class, this::createBundle),
                Map.entry(Block.class, this::createBlock));
    }

    public <T> T create(Class<T> type) {
        return type.cast(createValue(type));
    }

    private Object createValue(Type genericType) {
        if (genericType instanceof ParameterizedType listType) {
            return createList(listType.getActualTypeArguments()[0], random.nextInt(4));
        }
        Class<?> type = (Class<?>) genericType;
        if (generators.containsKey(type)) {
            return generators.get(type).get();
        }
        if (type.isEnum()) {
            return pickElement(type.getEnumConstants());
        }
        if (type.isSealed()) {
            return createValue(pickElement(type.getPermittedSubclasses()));
        }
        RecordComponent[] components = type.getRecordComponents();
        Object[] arguments = Arrays.stream(components)
                .map(component ->
                        component.getAnnotatedType().isAnnotationPresent(Nullable.class) && random.nextBoolean()
                                ? null
                                : createValue(component.getGenericType()))
                .toArray();
        try {
            return type.getConstructor(Arrays.stream(components)
                            .map(RecordComponent::getType)
                            .toArray(Class<?>[]::new))
                    .newInstance(arguments);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot construct " + type, e);
        }
    }

    private List<?> createList(Type elementType, int count) {
        return Stream.generate(() -> createValue(elementType)).limit(count).toList();
    }

    private <T> List<T> createMany(Class<T> type, int count) {
        return createList(type, count).stream().map(type::cast).toList();
    }

    private <T> T pickElement(T[] values) {
        return values[random.nextInt(values.length)];
    }

    private Bytes createBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return Bytes.wrap(bytes);
    }

    private MemberSignatures createSignatures() {
        MemberSet signers = MemberSet.of(random.ints(random.nextInt(4), 0, 100).toArray());
        return new MemberSignatures(signers, createMany(Signature.class, signers.size()));
    }

    private Member createMember() {
        return new Member(
                create(String.class),
                create(PublicKey.class),
                create(PublicKey.class),
                create(Bytes.class),
                Collections.nCopies(2, create(String.class) + ":" + random.nextInt(1, 65536)));
    }

    private Configuration createConfiguration() {
        return new Configuration(
                random.nextInt(100),
                create(Hash.class),
                2,
                createMany(Member.class, 4),
                createMany(Auditor.class, random.nextInt(3)),
                createMany(ClientId.class, random.nextInt(3)));
    }

    private RangeDescriptor createRange() {
        long firstHeight = random.nextLong(1L << 40);
        long firstIndex = random.nextLong(1L << 40);
        return new RangeDescriptor(
                random.nextLong(1L << 40),
                firstHeight,
                firstHeight + random.nextInt(RangeDescriptor.MAX_BLOCK_COUNT),
                firstIndex,
                firstIndex + random.nextInt(1 << 20),
                random.nextLong(1L << 40),
                create(Hash.class),
                create(Hash.class));
    }

    private Bundle createBundle() {
        Encoder encoder = new Encoder()
                .write(create(ProducerId.class))
                .write(create(ProducerState.class))
                .writeList(createMany(Entry.class, random.nextInt(1, 4)))
                .write(create(Signature.class));
        return Decoder.decode(encoder.toBytes(), Bundle::readFrom);
    }

    private Block createBlock() {
        Payload payload = create(Payload.class);
        BlockHeader header = new BlockHeader(
                create(Origin.class),
                create(Leadership.class),
                random.nextInt(1000),
                create(Hash.class),
                new PayloadDescriptor(payload.computeHash(), payload.encode().length(), 0, Hash.ZERO),
                create(LedgerSummary.class),
                create(Handover.class));
        return new Block(new SignedHeader(header, create(Signature.class)), payload, payload.encode());
    }
}
