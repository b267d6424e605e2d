package org.balvane.auditlog.client.seal;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;

/** The identities and tag secrets of several sealing directories, usually one per member. */
public record KeyRing(List<SealingDirectory> directories) {
    public Opener createOpener() throws IOException {
        List<AsymmetricCipherKeyPair> keyPairs = new ArrayList<>();
        for (SealingDirectory directory : directories) {
            keyPairs.addAll(directory.readKeyPairs());
        }
        return new Opener(keyPairs);
    }

    public List<KeyTagger> createTaggers(int shardCount) throws IOException {
        List<KeyTagger> taggers = new ArrayList<>();
        for (SealingDirectory directory : directories) {
            if (directory.hasTagSecret()) {
                taggers.add(directory.createTagger(shardCount));
            }
        }
        return taggers;
    }
}
