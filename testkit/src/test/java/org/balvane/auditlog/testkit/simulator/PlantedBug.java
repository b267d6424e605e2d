package org.balvane.auditlog.testkit.simulator;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.BitSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A change to one production method, applied to its class file when a test loads it. */
enum PlantedBug {
    /** 2f + 1 for six members, where q is 5. */
    TEXTBOOK_QUORUM(
            "format.Configuration",
            "getQuorum",
            replaceBody(code -> code.iconst_3().ireturn())),
    BLOCK_COUNTS_AS_DURABLE_BEFORE_ITS_SYNC(
            "consensus.safety.BlockValidator", "persist", MethodTransform.transformingCode(new CodeTransform() {
                @Override
                public void atStart(CodeBuilder code) {
                    code.aload(1)
                            .iconst_1()
                            .putfield(
                                    ClassDesc.of(PACKAGE + "consensus.safety.PendingBlock"),
                                    "durable",
                                    ConstantDescs.CD_boolean);
                }

                @Override
                public void accept(CodeBuilder code, CodeElement element) {
                    code.with(element);
                }
            })),
    COMMIT_VOTE_BEFORE_THE_LOCK_IS_SYNCED(
            "consensus.safety.VoteJournal", "getDurable", redirectField("durable", "current")),
    LOCK_FALLS_IN_A_NEW_TERM("consensus.safety.VoteState", "withProof", readFieldAsNull("lock")),
    BUNDLE_SIGNATURES_UNCHECKED("format.SignatureVerifier", "findInvalid", replaceBody(code -> {
        ClassDesc bitSet = ClassDesc.of(BitSet.class.getName());
        code.new_(bitSet)
                .dup()
                .invokespecial(bitSet, ConstantDescs.INIT_NAME, ConstantDescs.MTD_void)
                .areturn();
    })),
    READ_WITHOUT_CONFIRMATION(
            "consensus.replica.Replica",
            "confirmFreshness",
            replaceBody(code -> code.aload(1)
                    .getstatic(ConstantDescs.CD_Boolean, "TRUE", ConstantDescs.CD_Boolean)
                    .invokeinterface(
                            ClassDesc.of(Consumer.class.getName()),
                            "accept",
                            MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_Object))
                    .return_())),
    EVIDENCE_IGNORED("consensus.safety.Convictions", "accept", replaceBody(CodeBuilder::return_)),
    APPENDS_ACCEPTED_WITHOUT_A_QUORUM("consensus.replica.Replica", "isAvailable", returnBoolean(true)),
    TIMEOUTS_NEVER_EXPIRE("consensus.pacemaker.Pacemaker", "hasExpired", returnBoolean(false)),
    SNAPSHOTS_IGNORED("consensus.sync.SnapshotSync", "onSnapshot", replaceBody(CodeBuilder::return_)),
    BOOT_ID_REUSED(
            "consensus.ReplicaConfig",
            "bootId",
            replaceBody(code -> code.lconst_1().lreturn())),
    INCLUSION_TIMER_NEVER_CANCELLED(
            "consensus.mempool.CensorshipDetector$OpenEscalation", "isOpen", returnBoolean(true)),
    VOTES_NEVER_RELEASED("consensus.safety.SignatureTally", "removeThrough", replaceBody(CodeBuilder::return_));

    static final String PACKAGE = "org.balvane.auditlog.";

    final String className;
    final String methodName;

    @SuppressWarnings("ImmutableEnumChecker") // The transforms are stateless.
    final MethodTransform transform;

    PlantedBug(String className, String methodName, MethodTransform transform) {
        this.className = PACKAGE + className;
        this.methodName = methodName;
        this.transform = transform;
    }

    private static MethodTransform replaceBody(Consumer<CodeBuilder> body) {
        return (method, element) -> {
            if (element instanceof CodeModel) {
                method.withCode(body);
            } else {
                method.with(element);
            }
        };
    }

    private static MethodTransform returnBoolean(boolean value) {
        return replaceBody(code -> code.loadConstant(value ? 1 : 0).ireturn());
    }

    private static MethodTransform readFieldAsNull(String fieldName) {
        return replaceFieldRead(fieldName, (code, field) -> code.pop().aconst_null());
    }

    private static MethodTransform redirectField(String fieldName, String otherFieldName) {
        return replaceFieldRead(
                fieldName,
                (code, field) -> code.getfield(field.owner().asSymbol(), otherFieldName, field.typeSymbol()));
    }

    private static MethodTransform replaceFieldRead(
            String fieldName, BiConsumer<CodeBuilder, FieldInstruction> replacement) {
        return MethodTransform.transformingCode((code, element) -> {
            if (element instanceof FieldInstruction field && field.name().equalsString(fieldName)) {
                replacement.accept(code, field);
            } else {
                code.with(element);
            }
        });
    }
}
