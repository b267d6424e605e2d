package org.balvane.auditlog.consensus.safety;

import java.util.IdentityHashMap;
import java.util.function.Supplier;

/** State that another package keeps for each pending block. An element is dropped when its block leaves the tree. */
public final class BlockTable<T> {
    private final IdentityHashMap<PendingBlock, T> elements = new IdentityHashMap<>();
    private final Supplier<T> factory;

    BlockTable(Supplier<T> factory) {
        this.factory = factory;
    }

    /** Returns the element of {@code block}, which it creates if needed. */
    public T get(PendingBlock block) {
        return block.removed ? factory.get() : elements.computeIfAbsent(block, _ -> factory.get());
    }

    public void remove(PendingBlock block) {
        elements.remove(block);
    }
}
