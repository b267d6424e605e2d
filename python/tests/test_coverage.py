import json
import unittest

from auditlog import VerificationError
from auditlog.coverage import check_coverage, check_order


def create_bundle(*event_ids: str) -> bytes:
    entries = [{"resource": {"resourceType": "AuditEvent", "id": event_id}} for event_id in event_ids]
    return json.dumps({"resourceType": "Bundle", "entry": entries}).encode()


class OrderTest(unittest.TestCase):
    def test_accepts_the_parts_of_a_bundle_between_other_records(self) -> None:
        records = [b"a", create_bundle("1", "2", "1"), b"a"]
        check_order(records, [b"a", create_bundle("1"), create_bundle("2"), create_bundle("1"), b"a"])

    def test_accepts_only_an_unreferenced_resource_inside_its_bundle_entry(self) -> None:
        entries = [{"resource": {"resourceType": name}} for name in ("AuditEvent", "OperationOutcome")]
        records = [json.dumps({"resourceType": "Bundle", "entry": entries}).encode()]
        wrapped_event, remainder = (json.dumps(entry).encode() for entry in entries)
        for check in (check_coverage, check_order):
            check(records, [b'{"resourceType": "AuditEvent"}', remainder])
            self.assertRaises(VerificationError, check, records, [wrapped_event, remainder])

    def test_rejects_an_entry_that_was_not_sent(self) -> None:
        self.assertRaisesRegex(VerificationError, "entry 0", check_order, [b"a"], [b"other", b"a"])
        self.assertRaises(VerificationError, check_order, [create_bundle("1")], [create_bundle("1", "2")])

    def test_rejects_an_event_that_only_parses_like_the_record(self) -> None:
        event = '{"resourceType":"AuditEvent","recorded":"2027","n":1.0}'
        bundle = '{"resourceType":"Bundle","entry":[{"resource":' + event + "}]}"
        for check in (check_coverage, check_order):
            check([event.encode()], [bundle.encode()])
            for entry in (
                event.replace('"recorded"', '"recorded":"2019","recorded"').encode(),
                event.replace("AuditEvent", "\\u0041uditEvent").encode(),
                event.replace("1.0", '{"\\u0000decimal":"1.0"}').encode(),
                event.encode("utf-16"),
                bundle.replace('"entry"', '"entry":[{"resource":{"resourceType":"AuditEvent"}}],"entry"').encode(),
                bundle.replace('"resource"', '"r\\u0065source":{},"resource"').encode(),
                ('{"resourceType":"Bundle","entry":[' + event + "]}").encode(),
            ):
                with self.subTest(check=check.__name__, entry=entry):
                    self.assertRaises(VerificationError, check, [event.encode()], [entry])

    def test_rejects_another_order(self) -> None:
        self.assertRaises(VerificationError, check_order, [b"a", b"b", b"a"], [b"a", b"a", b"b"])
