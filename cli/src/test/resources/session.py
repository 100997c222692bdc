"""One Python session. Each line of input names a method and its arguments, and gets its outcome."""

import json
import sys

from unpick import Client, Refused

session = Client([sys.argv[1]], sys.stdin.readline()).session()
for line in sys.stdin:
    method, *arguments = json.loads(line)
    try:
        print(getattr(getattr(session, method)(*arguments), "action", ""), flush=True)
    except Refused as refused:
        print(refused.problem, flush=True)
