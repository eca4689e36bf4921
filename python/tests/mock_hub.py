"""A stand-in for the model hub on loopback, with one data set, for the hub's own client to talk to."""

import hashlib
import json
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote, urlsplit

NAME = "club/books"


class Hub:
    def __init__(self, files):
        self.files, self.downloads, self.refused = files, [], set()

    def commit(self):
        return hashlib.sha1(repr(sorted(self.files.items())).encode()).hexdigest()

    def answer(self, path, is_download):
        """The status, the body and the headers."""
        api, files = f"/api/datasets/{NAME}", f"/datasets/{NAME}/resolve/{self.commit()}/"
        if path == f"{api}/revision/main":
            return 200, json.dumps({"id": NAME, "sha": self.commit()}).encode(), {}
        if path == f"{api}/tree/{self.commit()}":
            tree = [
                {"type": "file", "path": it, "size": len(data), "oid": _id(data)} for it, data in self.files.items()
            ]
            return 200, json.dumps(tree).encode(), {}
        if (name := path.removeprefix(files)) in self.refused:
            return 403, b"{}", {}
        if name in self.files:
            self.downloads += [name] * is_download
            return 200, self.files[name], {"ETag": f'"{_id(self.files[name])}"', "X-Repo-Commit": self.commit()}
        return 404, b"{}", {"X-Error-Code": "RevisionNotFound" if path.startswith(f"{api}/") else "RepoNotFound"}


def _id(data):
    return hashlib.sha1(data).hexdigest()


@contextmanager
def serving(hub):
    """Gives its URL."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            status, body, headers = hub.answer(unquote(urlsplit(self.path).path), self.command == "GET")
            self.send_response(status)
            for header in (headers | {"Content-Length": str(len(body))}).items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body * (self.command == "GET"))

        do_HEAD = do_GET

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as http:
        threading.Thread(target=http.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{http.server_port}"
        finally:
            http.shutdown()
