import java.nio.file.Path;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.LogReader;
import org.balvane.auditlog.client.ReadOptions;
import org.balvane.auditlog.client.seal.EntryView;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.receipt.Receipt;

/**
 * Seals and appends one entry, and reads it back.
 *
 * <p>Run: {@code java --enable-native-access=ALL-UNNAMED -cp 'lib/*:examples' AppendAndRead client.toml}
 */
public final class AppendAndRead {
    private AppendAndRead() {}

    public static void main(String[] arguments) throws Exception {
        if (arguments.length != 1) {
            System.err.println("usage: AppendAndRead CLIENT_TOML");
            System.exit(2);
        }
        try (AuditLogClient client = AuditLogClient.open(Path.of(arguments[0]))) {
            Entry entry = new Entry(Bytes.fromUtf8("patient-17"), Bytes.fromUtf8("nurse-4 read the chart"));

            Receipt receipt = client.append(entry).get().getReceipt();
            System.out.println("saved in shard " + receipt.getShard() + " at index " + receipt.index());

            try (LogReader reader = client.read(receipt.getShard(), ReadOptions.from(receipt.index()))) {
                EntryView view = client.openEntry(reader.readNext().getFirst());
                System.out.println(
                        view.isReadable()
                                ? "read back: " + view.data().toUtf8()
                                : "this client can seal, but has no identity to open entries");
            }
        }
    }
}
