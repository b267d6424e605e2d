# Records behind a symbolic link were lost without a gap entry

**Found by** an independent tester (a model). A followed name was a link to a file in another directory, which rotated six times in 200 ms. 200 of 300 records were missing, with no gap entry.

**Cause.** A scan follows the link, but only the source's own directory was watched for files that come and go between two scans.

**Fix.** `LinkTargets` watches each name on the way from a link to its file, with the detector that the source's directory has. The gap entry for such a file now also starts one scan earlier,
since a file that leaves during a scan is reported only by the next.

Reading the target's rotated files was rejected. They are outside the source's directory and pattern, and an upgraded gateway would have saved again all whose cursors had expired.

**Cost.** One `lstat` per matching name and poll, and watches for each target's directory and its ancestors.

**Test.** `UnscannedFilesIT.reportsTheTargetOfALinkThatRotatesTwice`.
