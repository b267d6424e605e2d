"""Compares the records that a caller sent with the entries that the gateway proved."""

import json
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from functools import lru_cache

from .encoding import require

_DECODER = json.JSONDecoder()
_SEPARATORS = re.compile(r"[ \t\r\n,:]*")


def _split_container(text: str) -> Iterator[str]:
    """Returns the text of each element of the well-formed array `text`, or of each name and value of the object."""
    offset = 1
    while (separators := _SEPARATORS.match(text, offset)) and separators.end() < len(text) - 1:
        offset = _DECODER.raw_decode(text, separators.end())[1]
        yield text[separators.end() : offset]


def _split_object(text: str) -> dict[str, str]:
    """Returns the text of each value by that of its name. Readers disagree on a repeated name, so that gives no values."""
    parts = list(_split_container(text)) if text.startswith("{") else []
    names = parts[::2]
    return dict(zip(names, parts[1::2], strict=True)) if len(set(map(json.loads, names))) == len(names) else {}


def _list_resources(text: str) -> Iterator[str]:
    fields = _split_object(text)
    if fields.get('"resourceType"') == '"Bundle"' and fields.get('"entry"', "").startswith("["):
        for entry in _split_container(fields['"entry"']):
            resource = _split_object(entry).get('"resource"')
            # An entry without a resource must not pass for the resource that has the same text.
            yield from [f"[{entry}]"] if resource is None else _list_resources(resource)
    else:
        yield text


def _parse_resources(data: bytes) -> set[str]:
    """Returns the resources of a FHIR Bundle, or else the JSON value itself. Other data has none.

    They are the exact text, which the gateway keeps: texts that one parser finds equal may differ for the log's readers.
    """
    text = data.decode(errors="surrogateescape").removeprefix("\ufeff").strip(" \t\r\n")
    try:
        json.loads(text)
        return set(_list_resources(text))
    except (ValueError, RecursionError):
        return set()


def _parse_stored_resources(entry: bytes) -> set[str]:
    """Like `_parse_resources`. What no event refers to is stored as its Bundle entry, which an event never is."""
    resources = _parse_resources(entry)
    fields = _split_object(min(resources)) if len(resources) == 1 else {}
    if not fields or '"resourceType"' in fields:
        return resources
    resource = fields.get('"resource"')
    if resource is None:
        return {f"[{min(resources)}]"}
    return resources if _split_object(resource).get('"resourceType"') in ('"AuditEvent"', '"Bundle"') else {resource}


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
