# `prune`, `archive` and the scrubber verified cached pages

- **Found by:** an independent tester (a model), as a lead. A developer (a model) reproduced it on an ext4 image.
- **Symptom:** A byte of an archived segment changed on the device while its pages were cached. `archive` confirmed the copy, and `prune` deleted the node's intact one. The scrubber passed such a segment too.
- **Cause:** A file that was just written or read is read back from memory.
- **Fix:** Each check first drops the file's pages with `posix_fadvise`; an archived file is synced before that. `O_DIRECT` was rejected, since an archive's file system need not support it.
- **Test:** `CachedPagesIT`.
- **Cost:** Those checks read the device every time. The caches of a file server or a disk controller are out of reach.
