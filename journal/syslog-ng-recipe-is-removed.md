# The syslog-ng recipe is removed

## Problem

The recipe was a second file follower: 170 lines of Python inside a documentation page, with 18 tests and ten journal entries on its losses. Two cases stayed open. A file that was
truncated and refilled with the same bytes lost its lines, within the last page or during a stop. A file that was compressed or moved during a stop was never shipped.

## Options

| Option | Result |
|---|---|
| More evidence of a truncation (private page markers, ext4 block addresses, inode generations) | Built earlier. Each narrowed the window, and none closed it: the two inputs have equal content |
| Gap entries from the recipe | Not built. HTTP callers cannot append them, and the recipe would need the gateway's inotify logic too |
| Remove it | Chosen. The gateway's own follower reports what it may have missed, and `key_pointer` gives it the keys that were the recipe's reason to exist |

A shipper is still safe if the writer states each record's id, since equal bytes are then one event. `id_pointer` and `record_pointer` stay for that, so a running recipe keeps working until it is replaced.
