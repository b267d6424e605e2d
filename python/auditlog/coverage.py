"""Compares the records that a caller sent with the entries that the gateway proved."""

import json
from collections import Counter
from collections.abc import Iterator, Sequence
from functools import lru_cache

from .encoding import require


def _list_resources(value: object) -> Iterator[object]:
    if isinstance(value, dict) and value.get("resourceType") == "Bundle" and isinstance(value.get("entry"), list):
        for entry in value["entry"]:
            yield from _list_resources(entry.get("resource", entry) if isinstance(entry, dict) else entry)
    else:
        yield value


def _parse_resources(data: bytes) -> set[str]:
    """Returns the resources of a FHIR Bundle, or else the JSON value itself, in one spelling. Other data has none."""
    try:
        # FHIR distinguishes 1.0 from 1.00, and a float would lose digits.
        value = json.loads(data, parse_float=lambda text: {"\0decimal": text})
        return {json.dumps(resource) for resource in _list_resources(value)}
    except (ValueError, RecursionError):
        return set()


def _parse_stored_resources(entry: bytes) -> set[str]:
    """Like `_parse_resources`. A resource that no event refers to is stored inside its Bundle entry, which an event never is."""
    resources = _parse_resources(entry)
    match [json.loads(resource) for resource in resources]:
        case [{"resource": {"resourceType": str(resource_type)} as resource} as wrapper] if (
            "resourceType" not in wrapper and resource_type not in ("AuditEvent", "Bundle")
        ):
            return {json.dumps(resource)}
    return resources


def check_coverage(records: Sequence[bytes], entries: Sequence[bytes]) -> None:
    """Checks that each record has one of `entries` to itself.

    The gateway splits a Bundle, may wrap an event, and saves a repeated event once, so there each resource must be in some entry.
    """
    unused_counts = Counter(entries)
    saved_resources: set[str] | None = None
    for index, record in enumerate(records):
        if unused_counts[record] > 0:
            unused_counts[record] -= 1
            continue
        if saved_resources is None:
            saved_resources = {resource for entry in entries for resource in _parse_stored_resources(entry)}
        resources = _parse_resources(record) if b"AuditEvent" in record else set()
        require(resources and resources <= saved_resources, f"no entry that the gateway proved holds record {index}")


def check_order(records: Sequence[bytes], entries: Sequence[bytes]) -> None:
    """Checks that each of `entries` is a record or holds only resources of one, in the order of `records`."""
    parse_record = lru_cache(maxsize=1)(_parse_resources)
    record_index = 0
    for entry_index, entry in enumerate(entries):
        while True:
            require(record_index < len(records), f"entry {entry_index} that the gateway proved was not sent, or is out of order")
            if entry == records[record_index]:
                record_index += 1
                break
            if (resources := _parse_stored_resources(entry)) and resources <= parse_record(records[record_index]):
                break
            record_index += 1
