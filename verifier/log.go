package main

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"sort"
)

// logError is a failure with the first index of the log that is not proved.
type logError struct {
	firstBadIndex uint64
	cause         error
}

func (e logError) Error() string {
	return fmt.Sprintf("first bad index %d: %v", e.firstBadIndex, e.cause)
}

// verifyLog verifies all segments of one shard under directory, and returns the last header. If the
// segments start after genesis, it also returns the expiry record from which they continue.
func verifyLog(genesis configurationChain, directory string) (blockHeader, *expiry) {
	var records []expiry
	var segments []segmentResult
	var startErr error
	requireNoError(filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && filepath.Ext(path) == ".expired" {
			err := catchFailure(func() { records = append(records, verifyExpiry(genesis, path)) })
			require(err == nil, "%s: %w", path, err)
		}
		if err != nil || entry.IsDir() || filepath.Ext(path) != ".segment" {
			return err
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
		return nil
	}))
	require(len(segments) > 0 || startErr != nil, "%s has no .segment file", directory)
	sort.SliceStable(segments, func(i, j int) bool { return segments[i].startHeight < segments[j].startHeight })

	var expired *expiry
	if len(segments) > 0 && segments[0].startHeight > 0 {
		expired = findExpiry(records, segments[0].startHeight)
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
