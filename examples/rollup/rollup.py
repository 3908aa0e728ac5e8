#!/usr/bin/env python3
"""The toy rollup of main.go, over HTTP. A proxy signs and verifies for it. docs/streams.md explains it.

    rollup.py http://127.0.0.1:3100/v1/namespaces/my-rollup sequencer|standby|node

$BARGE_TOKEN is the proxy's secret, or a node's token.
"""

import base64
import hashlib
import http.client
import json
import os
import sys
import time
import urllib.error
import urllib.request
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

BLOCK_TIME, PATIENCE, IN_FLIGHT = 0.1, 3.0, 16
PASSING = (429, 503, 504)
reported: set[str] = set()


def pause_or_exit(error: Exception) -> None:
    """Pause after a failure that may pass, and exit after any other. Each is printed once, since a wrong URL never passes."""
    if isinstance(error, urllib.error.HTTPError) and error.code not in PASSING:
        problem = json.load(error)
        sys.exit(f"{problem['code']}: {problem['detail']}")
    if str(error) not in reported:
        reported.add(str(error))
        print(f"trying again after: {error}", file=sys.stderr, flush=True)
    time.sleep(0.2)


def post(url: str, body: bytes) -> Any:
    headers = {"Authorization": "Bearer " + os.environ.get("BARGE_TOKEN", "")}
    while True:  # A repeat is safe.
        try:
            with urllib.request.urlopen(urllib.request.Request(url, body, headers), timeout=60) as answer:
                return json.load(answer)
        except (OSError, http.client.HTTPException) as error:
            pause_or_exit(error)


class Rollup:
    """The whole state: each block names the hash of the one before it."""

    def __init__(self, url: str) -> None:
        self.url, self.number, self.hash = url, 0, "00" * 32
        self.last_event, self.applied_at = "", time.monotonic()

    def build(self) -> bytes:
        return f"{self.hash} made by process {os.getpid()} at {time.time_ns()}".encode()

    def apply(self, block: bytes) -> None:
        if not block.startswith(f"{self.hash} ".encode()):
            sys.exit(f"block {self.number + 1} does not follow its parent")
        self.number, self.hash = self.number + 1, hashlib.sha256(block).hexdigest()
        self.applied_at = time.monotonic()

    def follow(self, go_on: Callable[[], bool], timeout: float = 30) -> None:
        """Apply the saved blocks, for as long as go_on says."""
        while go_on():
            request = urllib.request.Request(f"{self.url}/records?from=1", headers={"Last-Event-ID": self.last_event})
            try:
                with urllib.request.urlopen(request, timeout=timeout) as events:
                    for line in events:
                        if line.startswith(b"id: "):
                            event = line[4:].strip().decode()
                        elif line.startswith(b"data: ") and line.endswith(b"\n"):
                            self.apply(base64.b64decode(json.loads(line[6:])["data"]))
                            self.last_event = event
                            print("applied", self.number, self.hash, flush=True)
                        if not go_on():
                            return
            except (OSError, http.client.HTTPException) as error:
                pause_or_exit(error)

    def sequence(self) -> None:
        """Take over, apply what the predecessor has saved, and make blocks until fenced."""
        opened = post(f"{self.url}/epochs", b"")
        self.follow(lambda: self.number + 1 < int(opened["next"]))
        pool = ThreadPoolExecutor(IN_FLIGHT)
        flight: deque[tuple[Future[Any], str]] = deque()
        while True:
            block = self.build()
            self.apply(block)
            url = f"{self.url}/records?epoch={opened['epoch']}&number={self.number}"
            flight.append((pool.submit(post, url, block), self.hash))  # The next block does not wait for this one.
            while flight and (flight[0][0].done() or len(flight) == IN_FLIGHT):
                receipt, block_hash = flight.popleft()
                print("saved", receipt.result()["number"], block_hash, flush=True)
            time.sleep(BLOCK_TIME)

    def stand_by(self) -> None:
        """Follow until no block has come for a while, and then take over."""
        self.follow(lambda: time.monotonic() - self.applied_at < PATIENCE, PATIENCE)
        self.sequence()


if __name__ == "__main__":
    if len(sys.argv) != 3 or sys.argv[2] not in ("sequencer", "standby", "node"):
        sys.exit(__doc__)
    if not sys.argv[1].startswith(("http://", "https://")) or "@" in sys.argv[1]:
        sys.exit("Give a URL that begins with http:// or https://, and the secret in $BARGE_TOKEN.")
    rollup = Rollup(sys.argv[1])
    roles: dict[str, Callable[[], None]] = {
        "sequencer": rollup.sequence,
        "standby": rollup.stand_by,
        "node": lambda: rollup.follow(lambda: True),
    }
    roles[sys.argv[2]]()
