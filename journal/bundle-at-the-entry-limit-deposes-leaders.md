# A bundle at the entry limit deposed healthy leaders

- **Found by** an independent tester (a model). Beside a light load, bundles of 32,768 entries waited up to 22 s, and 27 leaders were deposed in 45 s.
- **Cause:** such a bundle fits only in a block's first position, which fair queueing gave to smaller bundles. The followers saw censorship.
- **Fix:** `BundlePool` begins a block with the member that was skipped for the entry count.
- **Test:** `HostileBundleTest.bundleAtTheEntryLimitIsLoggedBesideALightLoad`. In one run of the tester's script, 14 bundles waited up to 0.3 s, and no leader was deposed.
- **Cost:** such bundles can fill every second block, which delays the other members by a block.
