"""A source that is of no use is not signed, and one that fails is named for what it does, and is not pestered."""

import gzip
import json
import threading
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import pytest
from swarmstep.jobs import cache, shuffling, sources
from swarmstep.jobs.cache import Shards
from test_data_sets import POINTER
from test_shards import make
from test_train import CONFIG, prepared

PAGE = b"\n<!DOCTYPE html><html>" + b"<p>a viewer</p>" * 900


@pytest.fixture
def server(tmp_path):
    """Its `answer` is given a shard, and gives a status, headers and a body."""
    own = SimpleNamespace(answer=lambda data: (200, {}, data), asked=[])

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            own.asked.append(self.path)
            status, headers, body = own.answer((tmp_path / "out" / self.path.split("/main/")[1]).read_bytes())
            self.send_response_only(status)
            for header in ({"Content-Length": len(body)} | headers).items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as http:
        threading.Thread(target=http.serve_forever, args=[0.01]).start()
        own.url = f"http://127.0.0.1:{http.server_port}/datasets/club/books/blob/main"
        yield own
        http.shutdown()


def signing(folder, *places):
    (folder / "config.json").write_text(json.dumps(CONFIG | {"vocab_size": 256}))
    return prepared(folder, config="config.json", shards="out", sources=list(places))


@pytest.mark.parametrize(
    ("answer", "words"),
    [
        (lambda _: (200, {}, PAGE), "a web page"),
        (lambda _: (200, {}, POINTER), "Git LFS pointer"),
        (lambda _: (404, {}, b""), "404 Not Found"),
        (lambda _: (401, {}, b""), "401 Unauthorized"),
        (lambda data: (200, {}, data[::-1]), "damaged"),
    ],
)
def test_init_does_not_sign_a_source_that_answers_with_no_shard(tmp_path, server, answer, words):
    make(tmp_path)
    assert "problem" not in signing(tmp_path, server.url)
    server.answer = answer
    refusal = signing(tmp_path, "out", server.url)
    assert refusal["key"] == "sources" and words in refusal["problem"] and "/resolve/main" in refusal["problem"]


def test_nor_a_folder_without_them_but_a_server_that_is_busy_is_only_named(tmp_path, server, capsys):
    make(tmp_path)
    assert signing(tmp_path, ".")["key"] == "sources"
    server.answer = lambda _: (503, {}, b"")
    assert "problem" not in signing(tmp_path, server.url) and "503" in capsys.readouterr().err


def test_a_packed_answer_is_unpacked_and_a_cut_one_is_not_called_damaged(tmp_path, server):
    index = make(tmp_path)
    server.answer = lambda data: (200, {"Content-Encoding": "gzip"}, gzip.compress(data))
    assert sources.read(index, 0, server.url) == sources.read(index, 0, f"{tmp_path}/out")
    server.answer = lambda data: (200, {"Content-Length": len(data)}, data[:10])
    with pytest.raises(sources.Unavailable, match="connection was cut"):
        sources.read(index, 0, server.url)


def test_nested_shards_are_fetched_and_their_cache_is_a_source_too(tmp_path, server, monkeypatch):
    monkeypatch.setattr(shuffling, "_MOST_SHARDS_IN_A_FOLDER", 5)
    index = make(tmp_path)
    rows = Shards(index, [server.url], tmp_path / "cache", 10_000).rows(range(index.rows))
    assert server.asked[0].endswith(f"/{index.hashes[0][:2]}/{index.hashes[0]}.tokens")
    assert Shards(index, [f"{tmp_path}/cache"], None, 0).rows(range(index.rows)).tolist() == rows.tolist()


@pytest.mark.parametrize(
    ("status", "headers"),
    [
        (429, {"Retry-After": 900}),
        (503, {"Retry-After": "Wed, 21 Oct 2015 07:15:00 GMT", "Date": "Wed, 21 Oct 2015 07:00:00 GMT"}),
        (429, {"RateLimit": '"resolvers";r=0;t=900'}),
    ],
)
def test_a_server_that_names_a_wait_is_asked_again_just_after_it(tmp_path, server, monkeypatch, status, headers):
    shards, serve = Shards(make(tmp_path), [server.url], None, 0), server.answer
    server.answer = lambda _: (status, headers, b"")
    for second in range(900):
        monkeypatch.setattr(cache.time, "monotonic", partial(float, second))
        assert shards.rows([second % 100]) is None and shards.is_outage()
    server.answer = serve
    monkeypatch.setattr(cache.time, "monotonic", lambda: 900.0)
    assert len(server.asked) == 1 and shards.rows(range(100)) is not None
