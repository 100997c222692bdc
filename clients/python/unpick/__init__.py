"""A client for Unpick that retries under one idempotency key and cites receipts."""

from ._connection import Refused
from ._client import Client, Saved, Session
from ._operator import Operator, PartlyDecided

__all__ = ["Client", "Operator", "PartlyDecided", "Refused", "Saved", "Session"]
