"""A client of the gateway's HTTP API that trusts only genesis."""

import http.client
import json
import os
import random
import ssl
import time
import uuid
from collections.abc import Sequence
from os import PathLike
from urllib.parse import urlsplit

from .chain import ConfigurationChain, UnknownEpochError
from .coverage import check_coverage, check_order
from .disclosure import Disclosure, verify_disclosure
from .encoding import require
from .receipt import ReceiptVerifier

_TEMPORARY_STATUSES = (429, 502, 503, 504)
_LOOPBACK_HOSTS = ("127.0.0.1", "::1", "localhost")
_ATTEMPT_TIMEOUT_SECONDS = 60.0
_FIRST_DELAY_SECONDS = 0.05
_MAX_DELAY_SECONDS = 5.0


class GatewayError(Exception):
    """A request failed. If `may_be_saved`, repeat the append with `idempotency_key`, which then saves nothing twice."""

    def __init__(self, message: str, status: int | None, may_be_saved: bool, idempotency_key: str) -> None:
        super().__init__(message)
        self.status = status
        self.may_be_saved = may_be_saved
        self.idempotency_key = idempotency_key


def _parse_problem(body: bytes) -> tuple[str, bool]:
    """Returns the detail and may_be_saved. Any other body is a proxy's, which cannot know the latter."""
    try:
        problem = json.loads(body)
        return str(problem["detail"]), bool(problem["may_be_saved"])
    except (ValueError, TypeError, KeyError):
        return body[:200].decode(errors="replace"), True


def _encode_record(record: bytes | str) -> bytes:
    if not isinstance(record, bytes | str):
        raise TypeError(f"a record is a {type(record).__name__}; expected bytes or str, such as a result of json.dumps")
    return record.encode() if isinstance(record, str) else record


def _encode_header(name: str, value: str) -> bytes:
    if not value or value != value.strip(" \t") or any(character in value for character in "\r\n\0"):
        raise ValueError(f"{name} is {value!r}; expected one line without the surrounding white space, which HTTP removes")
    return value.encode()


class Gateway:
    """Appends records, and returns only once it has verified that they are in the log. Use one instance per thread.

    Every append has an idempotency key, so retries save nothing twice. To retry after your own crash, pass a key.
    `url` must reach one gateway, since each remembers only its own keys. With `timeout_seconds` None, retries never end.
    """

    def __init__(
        self,
        url: str,
        token: str,
        chain: ConfigurationChain,
        *,
        authority_file: str | PathLike[str] | None = None,
        timeout_seconds: float | None = 300,
    ) -> None:
        parts = urlsplit(url)
        self._connection: http.client.HTTPConnection
        if parts.scheme == "https":
            self._connection = http.client.HTTPSConnection(
                parts.netloc, context=ssl.create_default_context(cafile=authority_file)
            )
        elif parts.scheme == "http" and parts.hostname in _LOOPBACK_HOSTS:
            self._connection = http.client.HTTPConnection(parts.netloc)
        else:
            raise ValueError(f"url is {url!r}; expected https, or http with one of the hosts {_LOOPBACK_HOSTS}")
        self._process_id = os.getpid()
        self._base_path = parts.path.rstrip("/")
        self._authorization = "Bearer " + token.removeprefix("\ufeff").strip()
        self._timeout_seconds = timeout_seconds
        self._verifier = ReceiptVerifier(chain)

    def __enter__(self) -> "Gateway":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._connection.close()

    def append_record(self, record: bytes | str, *, key: str | None = None, idempotency_key: str | None = None) -> Disclosure:
        """Appends one record under the routing key `key`, and an audit event also under its patients."""
        return self._append("/v1/entries", "application/octet-stream", [_encode_record(record)], key, idempotency_key)[0]

    def append_lines(
        self, lines: Sequence[bytes | str], *, key: str | None = None, idempotency_key: str | None = None
    ) -> list[Disclosure]:
        """Appends each of `lines`, or none. The results are in input order, with one for each event of a Bundle."""
        if isinstance(lines, str):
            raise TypeError("lines is a str; expected a sequence of records")
        records = [_encode_record(line) for line in lines]
        for index, record in enumerate(records):
            if not record.strip() or b"\n" in record or record.endswith(b"\r") or record.startswith(b"\xef\xbb\xbf"):
                raise ValueError(f"lines[{index}] is blank, or has a line break or a byte order mark; use append_record")
        return self._append("/v1/batches", "text/plain", records, key, idempotency_key) if records else []

    def append_bundle(
        self, bundle: bytes | str, *, key: str | None = None, idempotency_key: str | None = None
    ) -> list[Disclosure]:
        """Appends a FHIR Bundle in JSON, which the gateway splits. Returns a result for each of its events."""
        return self._append("/v1/batches", "application/json", [_encode_record(bundle)], key, idempotency_key)

    def fetch_configurations(self) -> bytes:
        """Extends the chain by the gateway's epochs. Returns the configurations.json that offline verification needs."""
        configurations_json = self._send_request("GET", "/v1/configurations", None, {}, "")
        self._verifier.chain.extend_from_json(configurations_json)
        return configurations_json

    def _append(
        self, path: str, content_type: str, records: list[bytes], key: str | None, idempotency_key: str | None
    ) -> list[Disclosure]:
        idempotency_key = str(uuid.uuid4()) if idempotency_key is None else idempotency_key
        headers = {"Content-Type": content_type.encode(), "Idempotency-Key": _encode_header("idempotency_key", idempotency_key)}
        if key is not None:
            headers["Routing-Key"] = _encode_header("key", key)
        lines = self._send_request("POST", path + "?disclose=true", b"\n".join(records), headers, idempotency_key).splitlines()
        try:
            disclosures = [verify_disclosure(line, self._verifier) for line in lines]
        except UnknownEpochError:
            try:
                self.fetch_configurations()
            except GatewayError as error:
                raise GatewayError(f"cannot fetch the receipts' epoch: {error}", error.status, True, idempotency_key) from error
            disclosures = [verify_disclosure(line, self._verifier) for line in lines]
        check_coverage(records, list({item.receipt.leaf_hash: item.data for item in disclosures}.values()))
        check_order(records, [item.data for item in disclosures])
        require(key is None or all(item.key == key.encode() for item in disclosures), "an entry is under another routing key")
        return disclosures

    def _send_request(self, method: str, path: str, body: bytes | None, headers: dict[str, bytes], idempotency_key: str) -> bytes:
        """Returns the body of the first 2xx response, and retries temporary failures until the timeout."""
        deadline = time.monotonic() + (float("inf") if self._timeout_seconds is None else self._timeout_seconds)
        backoff_seconds = _FIRST_DELAY_SECONDS
        may_be_saved = False
        while True:
            status, delay_seconds = None, backoff_seconds * random.uniform(0.5, 1)
            try:
                self._prepare_connection(max(_FIRST_DELAY_SECONDS, min(_ATTEMPT_TIMEOUT_SECONDS, deadline - time.monotonic())))
                was_saved, may_be_saved = may_be_saved, True
                self._connection.request(method, self._base_path + path, body, {**headers, "Authorization": self._authorization})
                response = self._connection.getresponse()
                content = response.read()
                if response.status // 100 == 2:
                    return content
                detail, is_attempt_saved = _parse_problem(content)
                status, cause, may_be_saved = response.status, f"HTTP {response.status}: {detail}", was_saved or is_attempt_saved
                is_temporary = status in _TEMPORARY_STATUSES
                if (retry_after := response.getheader("Retry-After", "")).isdecimal():
                    delay_seconds += int(retry_after)
            except (OSError, http.client.HTTPException) as error:
                self.close()
                cause, is_temporary = repr(error), not isinstance(error, ssl.SSLCertVerificationError)
            except BaseException:
                # The connection is in the middle of a request.
                self.close()
                raise
            if not is_temporary or time.monotonic() + delay_seconds >= deadline:
                raise GatewayError(f"{method} {path}: {cause}", status, may_be_saved, idempotency_key)
            time.sleep(delay_seconds)
            backoff_seconds = min(2 * backoff_seconds, _MAX_DELAY_SECONDS)

    def _prepare_connection(self, timeout_seconds: float) -> None:
        if self._process_id != os.getpid():
            # The parent of a fork still uses the socket. Closing this copy sends nothing, even with TLS.
            self.close()
            self._process_id = os.getpid()
        self._connection.timeout = timeout_seconds
        if self._connection.sock is None:
            self._connection.connect()
        self._connection.sock.settimeout(timeout_seconds)
