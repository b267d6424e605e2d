# Readers accepted forgeries under retired keys

- **Found by:** an independent tester (a model).
- **Symptom:** One node with a quorum's retired keys made `read` print a forged log, and `lookup --complete` miss an entry.
- **Cause:** A reader kept only the size of the confirmed checkpoint, and accepted headers of any epoch.
- **Fix:** The first page must extend the confirmed checkpoint. A consistency proof would not protect old headers, since a forger can put a false time beside a true root. So `RetiredKeyCheck` has f+1 nodes confirm each page and time boundary that has at most f signatures by current keys.
- **Test:** `RetiredKeyTest`.
- **Cost:** Once most signers of a block have rotated their keys, each page of it takes f+1 connections, and f+1 nodes must still hold it. Other history costs nothing more.
