"""Text becomes shards, and a peer reads its rows from them."""

import gzip
import json
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest
from runs import PATIENCE_S
from swarmstep.errors import JobError
from swarmstep.jobs import cache, shard, texts
from swarmstep.jobs.cache import Shards
from swarmstep.jobs.description import Index

LINES = [f"é{number:05}\n" for number in range(100)]
"""Each is one row of eight bytes."""
TEXT = "".join(LINES)


def make(folder, data=None, *more, name="text.txt"):
    folder.mkdir(exist_ok=True)
    (folder / name).write_bytes(TEXT.encode() if data is None else data)
    shard.main(
        [str(folder / name), "--tokenizer=bytes", "--length=8", "--shard-size=160B", f"--out={folder}/out", *more]
    )
    return Index(**json.loads((folder / "out/index.json").read_text()))


@pytest.fixture
def server(tmp_path):
    """Serves the shards on loopback. Gives its URL, and the paths that it has been asked for."""
    asked = []

    class Handler(SimpleHTTPRequestHandler):
        def log_request(self, *_):
            asked.append(self.path)

    with ThreadingHTTPServer(("127.0.0.1", 0), partial(Handler, directory=tmp_path / "out")) as http:
        threading.Thread(target=http.serve_forever, args=[0.01]).start()
        yield f"http://127.0.0.1:{http.server_port}/", asked
        http.shutdown()


def test_the_shards_hold_every_row_once_in_a_shuffled_order(tmp_path):
    shards = Shards(index := make(tmp_path), [str(tmp_path / "out")], tmp_path / "cache", 1000)
    lines = [bytes(row).decode() for row in shards.rows(range(index.rows)).tolist()]
    assert lines != LINES and sorted(lines) == LINES and len(index.hashes) == 10
    assert not (tmp_path / "cache").exists()


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16", "utf-16-le", "utf-16-be", "utf-32"])
def test_text_gives_the_same_shards_however_it_was_saved(tmp_path, encoding):
    saved = TEXT.replace("\n", "\r\n").encode(encoding)
    named = [f"--encoding={encoding}"] if encoding.endswith("e") else []
    plain, packed = make(tmp_path / "b", saved, *named), make(tmp_path / "c", gzip.compress(saved), *named)
    assert make(tmp_path / "a") == plain == packed


def test_text_in_an_older_encoding_is_refused_unless_that_is_named(tmp_path):
    with pytest.raises(JobError, match=r"text\.txt is not text in utf-8"):
        make(tmp_path / "a", TEXT.encode("cp1252"))
    assert make(tmp_path / "a", TEXT.encode("cp1252"), "--encoding=cp1252") == make(tmp_path / "b")
    with pytest.raises(JobError, match="is not empty"):
        make(tmp_path / "a")


def test_a_long_file_is_cut_between_words_and_each_line_of_jsonl_is_a_document(tmp_path):
    (long := tmp_path / "long.txt").write_text("seventeen " * 20_000)
    pieces, ends = zip(*texts.pieces(long), strict=True)
    assert "".join(pieces) == long.read_text() and len(pieces) > 3 and ends.index(True) == len(ends) - 1
    assert {word for piece in pieces for word in piece.split()} == {"seventeen"}
    (lines := tmp_path / "a.jsonl").write_text('{"text": "one"}\n\n{"text": "two"}\n{"body": "three"}\n', "utf-16")
    documents = texts.pieces(lines)
    assert [next(documents), next(documents)] == [("one", True), ("two", True)]
    with pytest.raises(JobError, match="line 4"):
        next(documents)


def test_each_shard_is_downloaded_once_and_the_cache_keeps_within_its_limit(tmp_path, server):
    (url, asked), index, folder = server, make(tmp_path), tmp_path / "cache"
    shards = Shards(index, [url], folder, 500)
    for row in range(index.rows):
        assert shards.rows([row]) is not None
        assert sum(file.stat().st_size for file in folder.iterdir()) <= 500
    assert len(asked) == 10
    last = shards.rows([99]).tolist()
    assert Shards(index, [url], folder, 500).rows([99]).tolist() == last and len(asked) == 10
    (folder / index.file_name(9)).write_bytes(bytes(160))
    assert Shards(index, [url], folder, 500).rows([99]).tolist() == last and len(asked) == 11


def test_a_missing_or_damaged_shard_costs_only_its_rows_and_is_tried_again(tmp_path, server, monkeypatch, capsys):
    (url, asked), index = server, make(tmp_path)
    missing, damaged, short = (tmp_path / "out" / index.file_name(number) for number in (1, 2, 3))
    whole = missing.read_bytes()
    missing.unlink()
    damaged.write_bytes(whole)
    short.write_bytes(short.read_bytes()[:-1])
    monkeypatch.setattr(cache.time, "monotonic", lambda: 0.0)
    shards = Shards(index, [str(tmp_path / "nowhere"), url], tmp_path / "cache", 10_000)
    assert [row for row in range(index.rows) if shards.rows([row]) is None] == list(range(10, 40))
    assert len(asked) == 10
    monkeypatch.setattr(cache.random, "randrange", lambda *_: 5)
    assert all(shards.rows([row]) is None and not shards.is_outage() for row in range(10, 40))
    assert len(asked) == 16 and capsys.readouterr().err.count("Leaving out the rows") == 1
    missing.write_bytes(whole)
    monkeypatch.setattr(cache.time, "monotonic", lambda: 10.0)
    assert shards.rows([10]) is not None


def test_the_cache_is_trimmed_at_the_start_and_never_of_other_files(tmp_path, server):
    index, folder = make(tmp_path), tmp_path / "cache"
    folder.mkdir()
    (others := folder / f"{'0' * 64}.tokens").write_bytes(bytes(1000))
    assert Shards(index, [server[0]], folder, 500).rows(range(index.rows)) is not None and others.exists()
    Shards(index, [server[0]], folder, 200)
    assert sorted(it.stat().st_size for it in folder.iterdir()) == [160, 1000]


def test_a_users_own_shards_are_not_taken_for_the_cache(tmp_path):
    assert cache.folder_in(tmp_path, []) == tmp_path / "shards" != cache.folder_in(tmp_path, [f"{tmp_path}/shards"])
    make(tmp_path)
    assert (tmp_path / "out").rename(tmp_path / "shards") != cache.folder_in(tmp_path, [])


def test_a_server_whose_shards_are_all_damaged_is_asked_ever_more_rarely(tmp_path, server, monkeypatch):
    (url, asked), index = server, make(tmp_path)
    whole = {path: path.read_bytes() for path in (tmp_path / "out").glob("*.tokens")}
    for path in whole:
        path.write_bytes(bytes(160))
    shards = Shards(index, [url], tmp_path / "cache", 10_000)
    for second in range(3600):
        monkeypatch.setattr(cache.time, "monotonic", partial(float, second))
        assert shards.rows([second % 10 * 10]) is None and shards.is_outage()
    assert len(asked) < 30
    for path, data in whole.items():
        path.write_bytes(data)
    monkeypatch.setattr(cache.time, "monotonic", lambda: 4200.0)
    assert shards.rows(range(index.rows)) is not None


def test_a_url_may_have_blanks_accents_and_a_query(tmp_path, server):
    (url, asked), index = server, make(tmp_path)
    (tmp_path / "out/my bücher").symlink_to(tmp_path / "out")
    assert Shards(index, [f"{url}my bücher/?sig=a%2Bb"], tmp_path / "cache", 0).rows([0]) is not None
    assert asked == [f"/my%20b%C3%BCcher/{index.file_name(0)}?sig=a%2Bb"]


def test_a_server_whose_headers_never_end_is_given_up(tmp_path, monkeypatch):
    index, is_over = make(tmp_path), threading.Event()
    monkeypatch.setattr("swarmstep.jobs.sources._SILENCE_S", 0.5)

    def drip():
        with suppress(OSError), listener.accept()[0] as line:
            line.sendall(b"HTTP/1.0 200 OK\r\nWait: ")
            while not is_over.wait(0.01):
                line.sendall(b".")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=drip, daemon=True).start()
        shards = Shards(index, [f"http://127.0.0.1:{listener.getsockname()[1]}", f"{tmp_path}/out"], None, 0)
        try:
            assert ThreadPoolExecutor().submit(shards.rows, [0]).result(PATIENCE_S) is not None
        finally:
            is_over.set()


def test_a_whole_copy_with_one_bad_shard_is_no_outage_but_a_part_of_one_is(tmp_path):
    index, sources = make(tmp_path), [f"{tmp_path}/out", f"{tmp_path}/the-organisers"]
    (tmp_path / "out" / index.file_name(0)).unlink()
    shards = Shards(index, sources, None, 0)
    assert shards.rows([0]) is None and not shards.is_outage()
    for number in range(1, 5):
        (tmp_path / "out" / index.file_name(number)).unlink()
    shards = Shards(index, sources, None, 0)
    assert shards.rows([0]) is None and shards.is_outage()


def test_one_probe_that_fails_costs_no_wait(tmp_path, server, monkeypatch):
    index, probed = make(tmp_path), iter([1, 2])
    for number in (0, 1):
        (tmp_path / "out" / index.file_name(number)).unlink()
    monkeypatch.setattr(cache.time, "monotonic", lambda: 0.0)
    monkeypatch.setattr(cache.random, "randrange", lambda *_: next(probed))
    shards = Shards(index, [server[0]], None, 0)
    assert shards.rows([0]) is None and [shards.is_outage(), shards.is_outage()] == [True, False]
