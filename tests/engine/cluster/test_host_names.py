"""How the machines of a run may be named, and how their parts are started."""

import shutil
import sys
from contextlib import closing

import pytest
from live_rigs import NAMES, scenario, wait_for
from machine_share import free_port

from gridsieve.cli.hosts import parse
from gridsieve.engine.cluster.ssh import RemoteConfig, Remotes
from gridsieve.errors import InputError, SimulatorError

# In place of ssh. It drops each host's first connection, and runs the command here.
BUSY_SSH = """
for last; do host=$before; before=$last; done
case $1 in -G) printf 'user me\\nhostname 127.0.0.2\\nport 22\\n'; exit;; esac
if mkdir "dropped-$host" 2>/dev/null; then echo "Connection closed" >&2; exit 255; fi
exec sh -c "$last"
"""


@pytest.mark.parametrize(
    ("listed", "names"),
    [
        ("a, b", "a b"),
        ("a\r\nb n[1, 3]\n", "a b n1 n3"),
        ("node[01-02]", "node01 node02"),
        ("n[9-11,07],me@gpu[3],x", "n9 n10 n11 n07 me@gpu3 x"),
        ("r[1-2]-n[099-100].lan", "r1-n099.lan r1-n100.lan r2-n099.lan r2-n100.lan"),
    ],
)
def test_hosts_may_be_listed_as_slurm_lists_them(listed, names):
    assert parse({"names": listed}).names == names.split()


@pytest.mark.parametrize("listed", ["n[2-1]", "n[]", "n[a-b]", "n[1-2", "n[1-999999999][1-99999]"])
def test_a_bad_range_is_refused(listed):
    with pytest.raises(InputError, match="--hosts"):
        parse({"names": listed})


@pytest.mark.skipif(not shutil.which("ssh"), reason="ssh is not installed")
def test_a_name_may_be_an_alias_in_ssh_config(tmp_path):
    (tmp_path / "config").write_text(f"Host far.invalid\n  HostName {NAMES[1]}\n")
    options = {"ssh": f"ssh -F {tmp_path / 'config'}"}
    assert parse({"names": f"{NAMES[0]},me@far.invalid"} | options).addresses() == NAMES[:2]
    with pytest.raises(InputError, match=r"'other\.invalid' has no IPv4 address"):
        parse({"names": f"{NAMES[0]},other.invalid"} | options).require_names()


def test_an_alias_is_looked_up_again_for_a_replacement(tmp_path):
    """In place of ssh, a script tells the alias, keeps what a part is told, and refuses that."""
    script = f"cd {tmp_path}; case $1 in -G) cat alias;; *) timeout 0.5 cat >told; exit 2;; esac"
    (tmp_path / "ssh.sh").write_text(script)
    (tmp_path / "alias").write_text(f"hostname {NAMES[1]}")
    hosts, notes = parse({"names": f"{NAMES[0]},far.invalid", "ssh": f"sh {tmp_path}/ssh.sh"}), []
    remotes = Remotes(RemoteConfig(tmp_path, hosts, b""), hosts.addresses(), notes.append)
    with closing(remotes):
        remotes.tend(is_calling_roll=False)
        (tmp_path / "alias").write_text(f"hostname {NAMES[2]}")
        wait_for(lambda: remotes.tend(is_calling_roll=False) or notes)
        wait_for(
            lambda: (
                remotes.tend(is_calling_roll=False)
                or NAMES[2].encode() in (tmp_path / "told").read_bytes()
            )
        )
    assert len(notes) == 1 and hosts.address_of(1) == NAMES[2]


def test_a_part_that_a_signal_kills_is_not_taken_for_a_failed_connection(tmp_path):
    """As ssh does, the script gives 255 and no word for a command that a signal has ended."""
    ssh = "import subprocess, sys\nstatus = subprocess.call(sys.argv[-1], shell=True)\n"
    (tmp_path / "ssh.py").write_text(ssh + "sys.exit(255 if status < 0 else status)")
    (python := tmp_path / "python").write_text("#!/bin/sh\nkill -9 $$")
    python.chmod(0o755)
    options = {"ssh": f"{sys.executable} {tmp_path}/ssh.py", "remote_python": str(python)}
    hosts, notes = parse({"names": ",".join(NAMES[:2])} | options), []
    remotes = Remotes(RemoteConfig(tmp_path, hosts, b""), hosts.addresses(), notes.append)
    with closing(remotes), pytest.raises(SimulatorError, match=r"host 1 .* was killed by SIGKILL"):
        wait_for(lambda: remotes.tend(is_calling_roll=True) or notes)


@pytest.mark.serial
def test_a_dropped_connection_is_tried_again_and_its_part_knows_the_aliases(start, write, tmp_path):
    write(scenario(60, islands=3))
    (tmp_path / "ssh.sh").write_text(BUSY_SSH)
    hosts = "--hosts", f"{NAMES[0]},far.invalid,{NAMES[2]}", "--port", free_port()
    run = start("out", *hosts, "--ssh", "sh ssh.sh", "--slowdown", 2)
    run.ends(0)
    assert run.text.count("Connection closed") == 2
    assert not any(host["lost"] for host in run.manifest["hosts"])
