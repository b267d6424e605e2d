"""The verdicts that every verifier must reach."""

import json
import tempfile
import unittest
from pathlib import Path

from auditlog import ConfigurationChain, ReceiptVerifier, UnknownEpochError, VerificationError, verify_disclosure

VECTORS = Path(__file__).parents[2] / "vectors"


def compute_result(directory: Path, kind: str, path: Path) -> str:
    if kind == "receipts":
        return str(ReceiptVerifier(ConfigurationChain.load(directory / "genesis.json")).verify_file(path))
    chain = ConfigurationChain((directory / "genesis.json").read_bytes())
    chain.extend_from_json(path.read_bytes())
    return chain.newest.hash.hex()


class VectorTest(unittest.TestCase):
    def test_every_set_gets_its_verdicts(self) -> None:
        cases = [
            (file.parent, case)
            for file in VECTORS.rglob("cases.json")
            for case in json.loads(file.read_bytes())["cases"]
            if case["kind"] in ("configurations", "receipts")
        ]
        self.assertGreater(len(cases), 100)
        for directory, case in cases:
            path = directory / case["path"]
            with self.subTest(path=path):
                if case["valid"]:
                    self.assertEqual(compute_result(directory, case["kind"], path), case["result"])
                else:
                    self.assertRaises(VerificationError, compute_result, directory, case["kind"], path)

    def test_edited_vectors_get_their_verdicts(self) -> None:
        def verify_case(kind: str, genesis_file: Path, content: bytes) -> None:
            verifier = ReceiptVerifier(ConfigurationChain.load(genesis_file))
            if kind == "disclosure":
                verify_disclosure(content, verifier)
                return
            with tempfile.NamedTemporaryFile() as file:
                file.write(content)
                file.flush()
                verifier.verify_file(file.name)

        # The package reads no file of several disclosures.
        cases = [case for case in json.loads((VECTORS / "edits.json").read_bytes())["cases"] if case["kind"] != "content"]
        self.assertGreater(len(cases), 50)
        for case in cases:
            content = (VECTORS / case["path"]).read_bytes()
            for old, new in case["replacements"]:
                content = content.replace(old.encode(), new.encode())
            with self.subTest(kind=case["kind"], name=case["name"]):
                if case["valid"]:
                    verify_case(case["kind"], VECTORS / case["genesis"], content)
                else:
                    self.assertRaises(VerificationError, verify_case, case["kind"], VECTORS / case["genesis"], content)

    def test_disclosures_of_every_seal_version(self) -> None:
        def open_entries(name: str) -> list[bytes]:
            path = VECTORS / "disclosures" / name
            verifier = ReceiptVerifier(ConfigurationChain.load(path.with_name("genesis.json")))
            return [verify_disclosure(line, verifier).data for line in path.read_bytes().splitlines()]

        self.assertEqual(open_entries("seal-1/valid.jsonl"), [b"copied"])
        self.assertEqual(open_entries("transfer/valid.jsonl"), [b"g", b"g"])
        self.assertRaisesRegex(VerificationError, "another member", open_entries, "transfer/copied-by-another-member.jsonl")

    def test_a_later_epoch_cannot_be_checked_with_genesis_alone(self) -> None:
        verifier = ReceiptVerifier(ConfigurationChain((VECTORS / "v1/genesis.json").read_bytes()))
        self.assertRaises(UnknownEpochError, verifier.verify_file, VECTORS / "v1/receipts/every-epoch.jsonl")

    def test_a_receipt_in_a_lost_range_does_not_verify(self) -> None:
        chain = ConfigurationChain.load(VECTORS / "v4/new/genesis.json")
        extensions = [chain.get_configuration(epoch).extension for epoch in range(chain.newest.epoch + 1)]
        point = [point for extension in extensions if extension for point in extension.recovery_points if point.shard == 0][-1]

        def verify_with_lost_span(first_index: int, end_index: int) -> int:
            # No vector has a lost span, so this changes the verified, frozen point.
            object.__setattr__(point, "lost_spans", (bytes(16) + first_index.to_bytes(8) + end_index.to_bytes(8),))
            return ReceiptVerifier(chain).verify_file(VECTORS / "v4/new/receipts/all-members.jsonl")

        self.assertEqual((verify_with_lost_span(0, 2), verify_with_lost_span(3, 5)), (1, 1))
        self.assertRaisesRegex(VerificationError, "could not rebuild", verify_with_lost_span, 2, 3)

    def test_a_byte_order_mark_and_crlf_change_nothing(self) -> None:
        verifier = ReceiptVerifier(ConfigurationChain.load(VECTORS / "v1/genesis.json"))
        for name, receipt_count in (("every-epoch.jsonl", 21), ("valid.tlog-proof", 1)):
            with tempfile.NamedTemporaryFile() as file:
                file.write(b"\xef\xbb\xbf" + (VECTORS / "v1/receipts" / name).read_bytes().replace(b"\n", b"\r\n"))
                file.flush()
                self.assertEqual(verifier.verify_file(file.name), receipt_count)

    def test_no_change_of_one_byte_verifies(self) -> None:
        verifier = ReceiptVerifier(ConfigurationChain.load(VECTORS / "v1/genesis.json"))
        line = (VECTORS / "v1/receipts/every-epoch.jsonl").read_bytes().splitlines()[5]
        for index in range(len(line)):
            with self.subTest(index=index):
                altered = line[:index] + bytes([line[index] ^ 1]) + line[index + 1 :]
                self.assertRaises(VerificationError, verifier.verify_receipt, altered)
