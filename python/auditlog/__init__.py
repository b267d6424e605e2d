"""Appends through an auditlog gateway, and verifies receipts and disclosures offline."""

from .chain import ConfigurationChain, UnknownEpochError
from .disclosure import Disclosure, verify_disclosure
from .encoding import VerificationError
from .gateway import Gateway, GatewayError
from .receipt import Receipt, ReceiptVerifier

__all__ = [
    "ConfigurationChain",
    "Disclosure",
    "Gateway",
    "GatewayError",
    "Receipt",
    "ReceiptVerifier",
    "UnknownEpochError",
    "VerificationError",
    "verify_disclosure",
]
