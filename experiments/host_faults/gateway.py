"""One host's way to the S3 server, which gives the answers that Amazon documents for bad days."""

import random
import time
from collections import Counter
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

ERRORS = {
    "throttled": (503, "SlowDown", "Please reduce your request rate."),
    "failed": (500, "InternalError", "We encountered an internal error. Please try again."),
    "conflict": (409, "ConditionalRequestConflict", "A conflicting operation is in progress."),
    "expired": (400, "ExpiredToken", "The provided token has expired."),
    "full": (507, "XMinioStorageFull", "Storage backend has reached its minimum free space."),
}
MISHAPS = ["throttled", "conflict", "written, then failed", "failed, then written", "no answer"]


class Gateway(ThreadingHTTPServer):
    """Its `weather` is fine, flaky, slow, silent, expired or full."""

    request_queue_size = 128

    def __init__(self, address, upstream, weather):
        super().__init__((address, 0), _Request)
        self.upstream, self.weather, self.counts = upstream, weather, Counter()
        self.url = f"http://{address}:{self.server_port}"
        Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """Hosts are killed in the middle of requests."""


class _Request(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_PUT(self):
        length = int(self.headers.get("Content-Length", 0))
        self.body = self.rfile.read(length)
        if len(self.body) < length:
            return
        while self.server.weather == "silent":
            time.sleep(0.05)
        mishap = self.mishap()
        self.server.counts[f"S3 {mishap or 'answered'}"] += 1
        if mishap in ERRORS:
            self.refuse(mishap)
        elif mishap == "failed, then written":
            self.refuse("failed")
            self.close_connection = True
            time.sleep(random.uniform(0, 2))
            self.forward()
        elif (answer := self.forward()) is None or mishap == "no answer":
            self.close_connection = True
        elif mishap == "written, then failed":
            self.refuse("failed")
        else:
            self.answer(*answer)

    do_GET = do_HEAD = do_DELETE = do_POST = do_PUT

    def mishap(self):
        weather, is_put = self.server.weather, self.command == "PUT"
        if weather == "slow":
            time.sleep(random.expovariate(1 / 0.08))
        if weather == "expired" or (weather == "full" and is_put):
            return weather
        if weather == "flaky" and random.random() < 0.25:
            return random.choice(MISHAPS if is_put else ["throttled", "no answer"])
        return None

    def forward(self):
        with suppress(OSError, HTTPException), closing(HTTPConnection(self.server.upstream)) as s3:
            s3.request(self.command, self.path, self.body, dict(self.headers))
            response = s3.getresponse()
            return response.status, response.getheaders(), response.read()
        return None

    def refuse(self, kind):
        status, code, words = ERRORS[kind]
        body = f"<Error><Code>{code}</Code><Message>{words}</Message></Error>".encode()
        headers = [("Content-Length", len(body)), ("Connection", "close")]
        self.answer(status, headers, b"" if self.command == "HEAD" else body)

    def answer(self, status, headers, body):
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)
