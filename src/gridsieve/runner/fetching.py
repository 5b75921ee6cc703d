"""Before ``gather`` finishes a folder: bring it what other machines and stores have of its run."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

from gridsieve.engine.cluster import collecting, terms
from gridsieve.engine.cluster import parts as hosts_parts
from gridsieve.engine.cluster.collecting import Found, Note
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.live import concluding
from gridsieve.engine.verdicts import Verdicts
from gridsieve.errors import InputError
from gridsieve.gathering import absent, shared, sources
from gridsieve.gathering.conclusion import Conclusion
from gridsieve.records import log
from gridsieve.records.info import saved_info
from gridsieve.records.payload import Payload
from gridsieve.records.raw import FOLDER
from gridsieve.runfolder import key_seed, manifest, names
from gridsieve.scenario.model import Scenario
from gridsieve.system import folders

Holding = Callable[[], AbstractContextManager[object]]  # of the folder's lock


def from_afar(
    out: Path,
    hosts: Hosts,
    verdicts: Verdicts,
    note: Note,
    holding: Holding,
) -> list[Path]:
    """From ``--store``, or else from the hosts. Returns this host's own part, if it has one."""
    run = hosts_parts.run_in(out)
    part = hosts_parts.find(out, hosts, run) if hosts.is_guest else None
    run = run or (hosts_parts.run_in(part) if part else "")
    _require_room(out, run)
    with _reading(out, hosts, run, note) as found:
        if found is not None:
            if verdicts.islands and (planned := _planned(found)):
                absent.require_known(out, planned, verdicts.islands)
            folders.make(out)
            with holding():
                _take(found, out, verdicts, note)
                if found.ledger.verdict is None:
                    _derive_key_seed(found, hosts)
    return [part] if part else []


def require_islands(out: Path, parts: Sequence[Path], islands: Sequence[str]) -> None:
    """Before anything is written, if these folders have the run's scenario."""
    places = [one for one in (out, *parts) if one.is_dir()]
    if islands and (files := sources.scenario_files(places)):
        absent.require_known(out, shared.planned(files), islands)


def from_parts(out: Path, parts: Sequence[Path], note: Note, holding: Holding) -> None:
    """Hosts keep copies of others' logs, such as that of a lost host."""
    places, mark = sources.locate(out, parts)
    with collecting.in_folders(places, note) as found:
        if found is not None and not _is_complete(out):
            _require_room(out, mark.run)
            folders.make(out)
            with holding():
                found.copy_to(out, None, places, note)


def _require_room(out: Path, run: str) -> None:
    is_ours = hosts_parts.run_in(out) or saved_info(out) or (run and any(out.glob("scenario.toml")))
    is_free = all(path.name == FOLDER or path.match("*host-*") for path in out.glob("*"))
    if not is_ours and (not is_free or names.has_foreign_records(out)):
        raise folders.taken(out)


@contextmanager
def _reading(out: Path, hosts: Hosts, run: str, note: Note) -> Iterator[Found | None]:
    if hosts.store is None:
        with collecting.on_hosts(out, hosts, run, note) as found:
            yield found
    else:
        with collecting.in_store(hosts.store, run, hosts.wait_s) as found:
            yield found


def _take(found: Found, out: Path, verdicts: Verdicts, note: Note) -> None:
    """A run that has its verdict need not have all of its logs fetched."""
    if _is_complete(out):
        verdicts.islands = None
        return
    if found.ledger.verdict is not None and (planned := _planned(found)):
        concluded, info = Conclusion.decode(found.ledger.verdict.payload), saved_info(out)
        concluding.fit_to_disk(out, planned, concluded.info, verdicts, note)
        if verdicts.islands is not None and not _may_have_the_only_rows(out):
            wanted = [at for at, one in enumerate(planned.islands) if one.name in verdicts.islands]
            found.copy_to(out, wanted, [], note)
            if manifest.listed(out) and info and info.absent and concluded.stands(out):
                return
            with suppress(OSError, absent.Lacking):  # then all logs are needed after all
                absent.seal(out, planned, found.ledger, found.segment)
                verdicts.conclusion, verdicts.sealed = concluded, True
                return
    found.copy_to(out, None, [], note)


def _derive_key_seed(found: Found, hosts: Hosts) -> None:
    """A store can be read without the run's secret. The replay then has other keys."""
    with suppress(InputError):
        start, secret = found.ledger.start, hosts.secret()
        if start.terms.get(terms.SECRET) == terms.check_value(secret, start.author):
            seed = terms.key(secret, start.author, key_seed.PURPOSE)
            key_seed.keep(log.run_id(start.author).hex(), seed)


def _is_complete(out: Path) -> bool:
    info = saved_info(out)
    return info is not None and info.complete and not manifest.problems(out)


def _may_have_the_only_rows(out: Path) -> bool:
    """Sealing it anew would empty its tables, and no log here may be left to fill them."""
    info = saved_info(out)
    return info is not None and info.rounds_run > 0 and (info.complete or not manifest.listed(out))


def _planned(found: Found) -> Scenario | None:
    """The scenario, which each epoch of island 0 logs at its start."""
    for span in found.ledger.islands[0].spans:
        with suppress(OSError, InputError):
            for frame in Payload.decode(
                found.segment(span.writer, span.segments[0]).payload
            ).frames:
                if (start := log.outline(frame).start) and start.files:
                    return shared.planned(start.files)
    return None
