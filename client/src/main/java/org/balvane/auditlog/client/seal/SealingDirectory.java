package org.balvane.auditlog.client.seal;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.format.json.TextFiles;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.jspecify.annotations.Nullable;

/**
 * A directory of sealing keys. Entries are sealed for every {@code NAME.recipient}, any {@code NAME.identity} opens the
 * entries sealed for its recipient, and {@code tag.secret} turns routing keys into tags.
 *
 * @param author the member that appends what is sealed here; with null, the directory cannot seal
 */
public record SealingDirectory(Path path, @Nullable Author author) {
    private static final String RECIPIENT = "recipient";
    private static final String IDENTITY = "identity";
    private static final String SECRET = "secret";
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    public SealingDirectory(Path path) {
        this(path, null);
    }

    /** Fails if {@code target} would seal with another member's keys. With this directory's tag secret, it may have more recipients. */
    public void checkCopyTarget(SealingDirectory target) throws IOException {
        for (Path file : target.listSealingKeys()) {
            Path own = path.resolve(file.getFileName());
            boolean isForeign =
                    Files.exists(own) ? Files.mismatch(own, file) >= 0 : !(hasTagSecret() && target.hasTagSecret());
            if (isForeign) {
                throw new FormatException(file + " is not a key of " + path
                        + ", so the client would seal with another member's keys; move " + target.path()
                        + " away, and keep its identities");
            }
        }
    }

    /** Gives {@code target} the tag secret and the recipients, with which it can seal but not open. Its own files stay. */
    public void copySealingKeys(SealingDirectory target) throws IOException {
        Files.createDirectories(target.path());
        for (Path file : listSealingKeys()) {
            Path copy = target.path().resolve(file.getFileName());
            if (Files.notExists(copy)) {
                AtomicFiles.writePrivate(copy, Files.readString(file));
            }
        }
    }

    /** Creates {@code name.identity} and {@code name.recipient}. */
    public void createKeys(String name) throws IOException {
        if (!NAME.matcher(name).matches()) {
            throw new FormatException("name is '" + name + "'; expected a match of " + NAME);
        }
        for (Path file : List.of(getFile(name, IDENTITY), getRecipientFile(name))) {
            if (Files.exists(file)) {
                throw new FileAlreadyExistsException(file.toString());
            }
        }
        Files.createDirectories(path);
        Bytes seed = Primitives.generateRandom(Primitives.KEY_LENGTH);
        AtomicFiles.writePrivate(getFile(name, IDENTITY), formatKey(IDENTITY, seed));
        AtomicFiles.write(getRecipientFile(name), formatKey(RECIPIENT, Opener.getPublicKey(deriveKeyPair(seed))));
    }

    /** Creates the member's only tag secret. All of its clients need the same one, or their tags differ. */
    public void createTagSecret() throws IOException {
        if (hasTagSecret()) {
            throw new FileAlreadyExistsException(getTagFile().toString());
        }
        Files.createDirectories(path);
        AtomicFiles.writePrivate(getTagFile(), formatKey(SECRET, Primitives.generateRandom(Primitives.KEY_LENGTH)));
    }

    public Path getRecipientFile(String name) {
        return getFile(name, RECIPIENT);
    }

    /** Returns a sealer that follows this directory's recipients. It needs an author, but no identity. */
    public Sealer createSealer(int shardCount) throws IOException {
        var _ = readRecipients();
        Sealer sealer = new Sealer(this, createTagger(shardCount));
        var _ = sealer.loadRecipients();
        return sealer;
    }

    Bytes encodeAuthorId() {
        if (author == null) {
            throw new FormatException(path + ": cannot seal without an author, or another member's copy of an entry"
                    + " would open too; take the directory from ClientConfig.getSealingDirectory() of a client");
        }
        return author.computeId();
    }

    List<Bytes> readRecipients() throws IOException {
        List<Bytes> recipients = readKeys(RECIPIENT);
        if (recipients.isEmpty()) {
            throw new FormatException(
                    path
                            + " has no *.recipient file to seal entries for; copy the member's *.recipient and tag.secret files there");
        }
        FormatException.checkRange("recipient count of " + path, recipients.size(), 1, SealedData.MAX_RECIPIENT_COUNT);
        return recipients;
    }

    public KeyTagger createTagger(int shardCount) throws IOException {
        return new KeyTagger(readKey(getTagFile(), SECRET), shardCount);
    }

    public boolean hasTagSecret() {
        return Files.exists(getTagFile());
    }

    /** Returns the names of the recipient files. */
    public List<String> listRecipients() throws IOException {
        return listFiles(RECIPIENT).stream()
                .map(file -> String.valueOf(file.getFileName()))
                .toList();
    }

    /** Loads every identity. A missing directory has none. */
    public Opener createOpener() throws IOException {
        return new Opener(readKeyPairs());
    }

    public boolean hasIdentity() throws IOException {
        return !listFiles(IDENTITY).isEmpty();
    }

    List<AsymmetricCipherKeyPair> readKeyPairs() throws IOException {
        return readKeys(IDENTITY).stream().map(SealingDirectory::deriveKeyPair).toList();
    }

    private List<Path> listSealingKeys() throws IOException {
        return Stream.concat(listFiles(RECIPIENT).stream(), listFiles(SECRET).stream())
                .toList();
    }

    private Path getTagFile() {
        return getFile("tag", SECRET);
    }

    private Path getFile(String name, String kind) {
        return path.resolve(name + "." + kind);
    }

    private List<Path> listFiles(String kind) throws IOException {
        if (Files.notExists(path)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(path)) {
            return files.filter(file -> file.toString().endsWith("." + kind))
                    .sorted()
                    .toList();
        }
    }

    private List<Bytes> readKeys(String kind) throws IOException {
        List<Bytes> keys = new ArrayList<>();
        for (Path file : listFiles(kind)) {
            keys.add(readKey(file, kind));
        }
        return keys;
    }

    private static AsymmetricCipherKeyPair deriveKeyPair(Bytes seed) {
        return Primitives.createHpke().deriveKeyPair(seed.toByteArray());
    }

    private static String getLabel(String kind) {
        return "auditlog-seal-" + kind + "-v" + Domain.FORMAT_VERSION + " ";
    }

    private static String formatKey(String kind, Bytes key) {
        return getLabel(kind) + key.toBase64() + "\n";
    }

    private static Bytes readKey(Path file, String kind) throws IOException {
        String text = TextFiles.read(file).toUtf8().strip();
        try {
            if (!text.startsWith(getLabel(kind))) {
                throw new FormatException("expected a line that starts with '" + getLabel(kind) + "'");
            }
            Bytes key = Bytes.fromBase64(text.substring(getLabel(kind).length()));
            FormatException.checkRange("key length", key.length(), Primitives.KEY_LENGTH, Primitives.KEY_LENGTH);
            return key;
        } catch (FormatException e) {
            throw new FormatException(file + ": " + e.getMessage(), e);
        }
    }
}
