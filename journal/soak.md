# An hour under faults, and twelve shards on one machine
