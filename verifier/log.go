package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sort"
	"strings"
)

// maxStartDistance is how many blocks after the expired ranges a rebuilt log may start.
const maxStartDistance = 384

// logError is a failure with the first index of the log that is not proved.
type logError struct {
	firstBadIndex uint64
	cause         error
}

func (e logError) Error() string {
	return fmt.Sprintf("first bad index %d: %v", e.firstBadIndex, e.cause)
}

// verifyLog verifies all segments of one shard under directory, and returns the last header. If an
// expiry record excuses missing segments, it also returns that record, from which the log continues.
// known is the newest configuration beside genesis, which may confirm that record.
func verifyLog(genesis configurationChain, known *configuration, directory string) (blockHeader, *expiry) {
	var records []expiry
	var segments []segmentResult
	var startErr error
	for _, path := range listFiles(directory) {
		if filepath.Ext(path) == ".expired" {
			err := catchFailure(func() { records = append(records, verifyExpiry(genesis, path)) })
			require(err == nil, "%s: %w", path, err)
		}
		if filepath.Ext(path) != ".segment" {
			continue
		}
		if err := catchFailure(func() {
			result := verifySegment(genesis, readFile(path))
			if result.err != nil {
				result.err = fmt.Errorf("%s: %w", path, result.err)
			}
			segments = append(segments, result)
		}); err != nil {
			startErr = fmt.Errorf("%s: %w", path, err)
		}
	}
	require(len(segments) > 0 || startErr != nil, "%s has no .segment file", directory)
	sort.SliceStable(segments, func(i, j int) bool { return segments[i].startHeight < segments[j].startHeight })

	var expired *expiry
	newest := genesis.getNewest()
	for _, result := range segments {
		if result.chain.getNewest().epoch > newest.epoch {
			newest = result.chain.getNewest()
		}
	}
	var coveredHeight uint64
	var retentionEnd *expiry
	// A gap after the start counts only if the ledger has expired its ranges, up to the first checkpoint after them.
	var maxGapHeight uint64
	for _, result := range segments {
		if result.expiredHeight > 0 && result.expiredHeight+maxStartDistance > maxGapHeight {
			maxGapHeight = result.expiredHeight + maxStartDistance
		}
	}
	for _, result := range segments {
		if result.startHeight > coveredHeight {
			if record := findExpiry(records, result.startHeight, newest); record != nil {
				expired = record
			}
			if len(result.headers) > 0 && (coveredHeight == 0 || result.startHeight <= maxGapHeight) &&
				hasRetentionEnded(result.headers[0], segments) {
				retentionEnd = &expiry{header: result.headers[0]}
			}
		}
		if count := len(result.headers); count > 0 && result.headers[count-1].height > coveredHeight {
			coveredHeight = result.headers[count-1].height
		}
	}
	if expired != nil {
		if newest.epoch > known.epoch {
			known = newest
		}
		expired.verifyPolicy(segments, known)
	}
	if retentionEnd != nil && (expired == nil || retentionEnd.header.height > expired.header.height) {
		expired = retentionEnd
	}
	var base blockHeader
	if expired != nil {
		base = expired.header
	}
	headers := []blockHeader{base} // Indexed by the height above base.
	failAt := func(index uint64, cause error) { requireNoError(logError{index, cause}) }
	for _, result := range segments {
		require(result.origin == segments[0].origin, "%s holds shards %d and %d, expected one", directory, segments[0].origin.shard, result.origin.shard)
		if last := headers[len(headers)-1]; result.startHeight > last.height {
			if startErr == nil {
				startErr = fmt.Errorf("no segment holds height %d", last.height+1)
			}
			break
		}
		var treeSize uint64
		for _, header := range result.headers {
			treeSize = header.treeSize
			if header.height < base.height {
				continue
			}
			if offset := header.height - base.height; offset == uint64(len(headers)) {
				headers = append(headers, header)
			} else if header.hash != headers[offset].hash {
				require(offset > 0, "the expiry record and the log differ at height %d", header.height)
				failAt(headers[offset-1].treeSize, fmt.Errorf("two segments differ at height %d", header.height))
			}
		}
		if result.err != nil {
			failAt(treeSize+result.damagedLeaf, result.err)
		}
	}
	last := headers[len(headers)-1]
	if startErr != nil {
		failAt(last.treeSize, startErr)
	}
	require(expired == nil || len(headers) > 1, "no segment continues from the expiry record at height %d", base.height)
	return last, expired
}

// listFiles returns the files at or below path, following symbolic links.
func listFiles(path string) (files []string) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil // Another process has renamed or deleted it since the listing.
	}
	info, err := os.Stat(path)
	requireNoError(err)
	if !info.IsDir() {
		return []string{path}
	}
	entries, err := os.ReadDir(path)
	if errors.Is(err, fs.ErrPermission) && info.Name() == "lost+found" {
		return nil
	}
	requireNoError(err)
	for _, entry := range entries {
		// File servers show deleted files under names like .snapshot, ~snapshot and #recycle. A node keeps the blocks
		// that a disaster recovery has removed from its log in lost-branches.
		if entry.IsDir() && (strings.ContainsAny(entry.Name()[:1], ".~#@$") || entry.Name() == "lost-branches") {
			continue
		}
		files = append(files, listFiles(filepath.Join(path, entry.Name()))...)
	}
	return files
}
