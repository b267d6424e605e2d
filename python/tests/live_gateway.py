"""Tests against a real gateway. PythonPackageIT starts one, and passes its port, token and genesis in the environment."""

import http.client
import json
import os
import threading
import unittest
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from auditlog import ConfigurationChain, Gateway, GatewayError, ReceiptVerifier, VerificationError, verify_disclosure
from auditlog.encoding import encode_base64

PORT = int(os.environ["GATEWAY_PORT"])
TOKEN = os.environ["GATEWAY_TOKEN"]
GENESIS = Path(os.environ["GENESIS_FILE"]).read_bytes()

Forward = Callable[[bytes], tuple[int, bytes]]


def create_gateway(port: int = PORT, token: str = TOKEN, timeout_seconds: float = 120) -> Gateway:
    return Gateway(f"http://127.0.0.1:{port}", token, ConfigurationChain(GENESIS), timeout_seconds=timeout_seconds)


def create_event(patient: str) -> dict[str, object]:
    return {"resourceType": "AuditEvent", "id": str(uuid.uuid4()), "entity": [{"what": {"reference": patient}}]}


@contextmanager
def run_proxy(handle_post: Callable[[bytes, Forward], tuple[int, bytes] | None]) -> Iterator[int]:
    """Yields the port of a proxy to the gateway. If `handle_post` returns None, the connection closes without a response."""

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self, body: bytes) -> tuple[int, bytes]:
            connection = http.client.HTTPConnection("127.0.0.1", PORT)
            connection.request(self.command, self.path, body, {**self.headers, "Content-Length": str(len(body))})
            with connection.getresponse() as response:
                result = response.status, response.read()
            connection.close()
            return result

        def write_result(self, result: tuple[int, bytes] | None) -> None:
            if result is not None:
                self.send_response_only(result[0])
                self.end_headers()
                self.wfile.write(result[1])

        def do_GET(self) -> None:
            self.write_result(self.forward_request(b""))

        def do_POST(self) -> None:
            self.write_result(handle_post(self.rfile.read(int(self.headers["Content-Length"])), self.forward_request))

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server.server_port
        finally:
            server.shutdown()


class LiveGatewayTest(unittest.TestCase):
    def setUp(self) -> None:
        self.gateway = self.enterContext(create_gateway())

    def test_a_disclosure_proves_the_record_offline(self) -> None:
        for record in (b"\x00\xff\r\n", b"compressible " * 20_000):
            saved = self.gateway.append_record(record, key="Zo\u00eb")
            chain = ConfigurationChain(GENESIS)
            chain.extend_from_json(self.gateway.fetch_configurations())
            verified = verify_disclosure(saved.json, ReceiptVerifier(chain))
            self.assertEqual((verified.key.decode(), verified.data), ("Zo\u00eb", record))

    def test_lines_get_their_own_entries_in_order(self) -> None:
        lines = [json.dumps(create_event(f"Patient/{index}")) for index in range(4200)] + ["equal", "equal"]
        saved = self.gateway.append_lines(lines)
        self.assertEqual({item.receipt.shard for item in saved}, {0, 1})
        self.assertEqual(len({(item.receipt.shard, item.receipt.index) for item in saved}), len(lines))
        self.assertTrue(all(line.encode() in item.data for line, item in zip(lines, saved, strict=True)))

    def test_a_bundle_gets_a_disclosure_for_each_event(self) -> None:
        bundle = {"resourceType": "Bundle", "entry": [{"resource": create_event(f"Patient/{name}")} for name in "ab"]}
        saved = self.gateway.append_bundle(json.dumps(bundle, indent=2))
        self.assertEqual([item.key for item in saved], [b"Patient/a", b"Patient/b"])

    def test_a_forked_process_does_not_share_the_connection(self) -> None:
        self.gateway.append_record("parent")
        parent_address = self.gateway._connection.sock.getsockname()
        if (process_id := os.fork()) == 0:
            try:
                self.gateway.append_record("child")
                os._exit(self.gateway._connection.sock.getsockname() == parent_address)
            finally:
                os._exit(2)
        self.assertEqual(os.waitpid(process_id, 0)[1], 0)
        self.assertEqual(self.gateway.append_record("parent again").data, b"parent again")
        self.assertEqual(self.gateway._connection.sock.getsockname(), parent_address)

    def test_a_lost_response_and_a_proxy_error_save_nothing_twice(self) -> None:
        responses: list[tuple[int, bytes]] = []

        def fail_twice(body: bytes, forward: Forward) -> tuple[int, bytes] | None:
            responses.append(forward(body))
            return [None, (502, b"<html>"), responses[-1]][len(responses) - 1]

        with run_proxy(fail_twice) as port, create_gateway(port) as gateway:
            saved = gateway.append_record("once")
        self.assertEqual([json.loads(body)["receipt"]["index"] for _, body in responses], [saved.receipt.index] * 3)

    def test_a_timeout_gives_the_key_for_a_later_retry(self) -> None:
        def drop_response(body: bytes, forward: Forward) -> None:
            forward(body)

        with run_proxy(drop_response) as port, self.assertRaises(GatewayError) as raised:
            create_gateway(port, timeout_seconds=1).append_record("late")
        self.assertTrue(raised.exception.may_be_saved)
        with self.assertRaisesRegex(GatewayError, "422"):
            self.gateway.append_record("other", idempotency_key=raised.exception.idempotency_key)
        self.assertEqual(self.gateway.append_record("late", idempotency_key=raised.exception.idempotency_key).data, b"late")

    def test_a_gateway_that_alters_or_drops_a_record_is_detected(self) -> None:
        for replacement in (b"a\nc", b"a"):

            def replace_body(_: bytes, forward: Forward, body: bytes = replacement) -> tuple[int, bytes]:
                return forward(body)

            with run_proxy(replace_body) as port, create_gateway(port) as gateway:
                self.assertRaises(VerificationError, gateway.append_lines, ["a", "b"])

    def test_a_gateway_that_proves_one_entry_for_two_records_is_detected(self) -> None:
        with run_proxy(lambda _, forward: (200, forward(b"a")[1] * 2)) as port, create_gateway(port) as gateway:
            self.assertRaises(VerificationError, gateway.append_lines, ["a", "a"])

    def test_a_gateway_that_answers_with_another_record_first_is_detected(self) -> None:
        with run_proxy(lambda _, forward: forward(b"other\na")) as port, create_gateway(port) as gateway:
            self.assertRaises(VerificationError, gateway.append_lines, ["a"])

    def test_another_entry_or_key_does_not_verify(self) -> None:
        chain = ConfigurationChain(GENESIS)
        chain.extend_from_json(self.gateway.fetch_configurations())
        first, second = (json.loads(self.gateway.append_record(record).json) for record in ("a", "b"))
        for name, value in (("stored_entry", second["stored_entry"]), ("entry_key", encode_base64(bytes(32)))):
            self.assertRaises(VerificationError, verify_disclosure, json.dumps({**first, name: value}), ReceiptVerifier(chain))

    def test_a_refusal_names_its_cause_and_is_not_retried(self) -> None:
        with self.assertRaisesRegex(GatewayError, "262144") as raised:
            self.gateway.append_record(bytes(300_000))
        self.assertEqual((raised.exception.status, raised.exception.may_be_saved), (413, False))
        with create_gateway(token="0" * 64) as gateway, self.assertRaisesRegex(GatewayError, "401"):
            gateway.append_record("a")
        self.assertRaisesRegex(ValueError, r"lines\[1\]", self.gateway.append_lines, ["a", "b\nc"])
        self.assertRaisesRegex(ValueError, "one line", self.gateway.append_record, "a", key="a\nb")
        self.assertRaisesRegex(TypeError, "json.dumps", self.gateway.append_record, {"a": 1})
        self.assertEqual(self.gateway.append_record("after bad input").data, b"after bad input")
