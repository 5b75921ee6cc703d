"""A store in an S3 bucket. Its endpoint and credentials come from the usual ``AWS_`` variables."""

import asyncio
import re
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta

from gridsieve.errors import InputError
from gridsieve.ledger.detached import detached
from gridsieve.ledger.store import Name, Store, length_of, logs_among

try:
    from obstore.exceptions import AlreadyExistsError, BaseError
    from obstore.store import S3Store
except ImportError:
    raise InputError("a store in S3 needs obstore. Install gridsieve[s3]") from None

_SERVERS_WORDS = re.compile(r"<Message>([^<]{1,200})</Message>")
_PAGE = 1000  # keys, as S3 lists them
_WRITE_S, _WRITE_BYTES = 6.0, 1 << 20  # a write may take so long, and again for so many bytes


class BucketStore(Store):
    def __init__(self, url: str) -> None:
        """``url`` is ``s3://bucket`` or ``s3://bucket/prefix``."""
        if not re.fullmatch(r"s3://[\w.-]+(/[^?#]*)?", url):
            raise InputError("a bucket must be given as s3://bucket or s3://bucket/prefix")
        self._url, self._is_tried = url, False
        try:  # the protocol tries again by itself, and must hear of an outage soon
            retries = {"max_retries": 1, "retry_timeout": timedelta(seconds=5)}
            self._bucket = S3Store.from_url(url, retry_config=retries)  # type: ignore[arg-type]
        except (BaseError, ValueError) as error:
            raise InputError(f"{url}: {_cause(error)}") from None

    async def create(self, name: Name, value: bytes) -> bytes:
        name.check_size(len(value))
        # The client would wait for 30 s, and by then this host is fenced. It has one limit for all.
        limit_s = _WRITE_S * (1 + len(value) / _WRITE_BYTES)
        try:
            return await asyncio.wait_for(detached(self._create, name, value), limit_s)
        except TimeoutError:
            raise ConnectionError(f"{self._url}: no answer in {limit_s:.0f} s") from None

    async def get(self, name: Name) -> bytes | None:
        return await detached(self._get, name)

    async def has(self, name: Name) -> bool:
        return await detached(self._has, name)

    async def shrink(self, name: Name, value: bytes) -> None:
        with self._failing():
            await detached(self._bucket.put, str(name), value, use_multipart=False)

    async def listed(self, series: str, known: int) -> int:
        return await detached(self._listed, series, known)

    async def logs(self) -> set[str]:
        with self._failing():
            found = await detached(self._bucket.list_with_delimiter)
        return logs_among(found["common_prefixes"])

    def where(self, name: Name) -> str:
        return f"{self._url.rstrip('/')}/{name}"

    def _listed(self, series: str, known: int) -> int:
        """Keys sort as text. So it takes a page from ``known`` on, and one for a digit more."""
        keys: list[str] = []
        with self._failing():
            for after in known, 10 ** (len(str(known)) - 1):
                pages = self._bucket.list(series, offset=f"{series}/{after}", chunk_size=_PAGE)
                keys += (one["path"] for one in next(pages, ()))
        return length_of(key.rpartition("/")[2] for key in keys)

    def _has(self, name: Name) -> bool:
        with self._failing(), suppress(FileNotFoundError):
            self._bucket.head(str(name))
            return True
        return False

    def _create(self, name: Name, value: bytes) -> bytes:
        if self._put(name, value):
            if not self._is_tried and self._put(name, value):
                raise InputError(f"{self._url}: this server lacks conditional writes")
            self._is_tried = True
            return value
        # S3 says the same of our own retried write, and of another that is still under way.
        if (standing := self._get(name)) is None:
            raise ConnectionError(f"{self._url}: another write of {name} was under way")
        return standing

    def _put(self, name: Name, value: bytes) -> bool:
        """MinIO drops a connection after a refusal, and the client repeats no conditional write."""
        with suppress(ConnectionError):
            return self._put_once(name, value)
        return self._put_once(name, value)

    def _put_once(self, name: Name, value: bytes) -> bool:
        with self._failing():
            try:
                self._bucket.put(str(name), value, mode="create", use_multipart=False)
            except AlreadyExistsError:
                return False
        return True

    def _get(self, name: Name) -> bytes | None:
        with self._failing():
            try:
                found = self._bucket.get(str(name))
            except FileNotFoundError:
                return None
            name.check_size(found.meta["size"])
            return bytes(found.bytes())

    @contextmanager
    def _failing(self) -> Iterator[None]:
        try:
            yield
        except (BaseError, OSError) as error:
            raise ConnectionError(f"{self._url}: {_cause(error)}") from None


def _cause(error: Exception) -> str:
    """Without the rest of the server's answer, which may repeat a key or a token."""
    if said := _SERVERS_WORDS.search(str(error)):
        return said[1]
    return str(error).partition("\n")[0].partition("<")[0]
