"""A stand-in for an engine's `/metrics`, with the adapter's real counters under vLLM's names.

tests/engines checks that each real engine serves what the dashboard asks for.
"""

import threading
from collections import Counter
from http.server import BaseHTTPRequestHandler, HTTPServer

from kvkeep.adapter.counters import SERIES, counters


def serve_metrics(stack, address):
    totals = Counter()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            totals.update(counters.take())
            self.send_response(200)
            self.send_header("Content-Type", "text/plain; version=0.0.4")
            self.end_headers()
            for name in SERIES:
                self.wfile.write(f'vllm:kvkeep_{name}_total{{engine="0"}} {totals[name]}\n'.encode())

        def log_message(self, *_):
            pass

    server = stack.enter_context(HTTPServer(address, Handler))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    stack.callback(server.shutdown)
