"""JSON in which decimals stay exact: 1.10 is read as Decimal("1.10") and written as 1.10."""

import base64
import json
from collections.abc import Mapping
from decimal import Decimal
from typing import Any

# Made once: json.loads and json.dumps make one for each call that has options.
_decode = json.JSONDecoder(parse_float=Decimal).decode
_encode = json.JSONEncoder(allow_nan=False).encode


def loads(text: bytes) -> Any:
    return _decode(text.decode())


def dumps(value: object) -> str:
    if isinstance(value, str):
        return _encode(value)
    # The json module has no way to write a Decimal as a number.
    if isinstance(value, Decimal):
        if not value.is_finite():
            raise ValueError(f"{value} is not a JSON number")
        return str(value)
    if isinstance(value, Mapping):
        members = (f"{_encode(str(name))}:{dumps(member)}" for name, member in value.items())
        return "{" + ",".join(members) + "}"
    if isinstance(value, (list, tuple)):
        return "[" + ",".join(map(dumps, value)) + "]"
    if isinstance(value, bytes):
        return _encode(base64.b64encode(value).decode())
    return _encode(value)
