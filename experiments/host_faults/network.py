"""A network namespace for each host, with this process's own as the router between them.

Addresses on one loopback are not enough: a connection that is not bound comes from 127.0.0.1, and
passes a cut between two others.
"""

import subprocess

ROUTER = "10.23.1.1"


def address(host):
    return f"10.23.0.{host + 1}"


def ip(*commands, inside=()):
    subprocess.run([*inside, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def become_router():
    ip("link set lo up", f"address add {ROUTER}/32 dev lo")
    with open("/proc/sys/net/ipv4/ip_forward", "w") as setting:
        setting.write("1")


def add(host, file):
    """Returns the words that run a command on that host. The file holds its namespace."""
    file.touch()
    subprocess.run(["unshare", f"--net={file}", "true"], check=True)
    ip(
        f"link add name to{host} type veth peer name eth0 netns {file}",
        f"link set to{host} up",
        f"route add {address(host)}/32 dev to{host}",
    )
    inside = ["nsenter", f"--net={file}"]
    ip(
        "link set lo up",
        "link set eth0 up",
        f"address add {address(host)}/32 dev eth0",
        f"route add default via {ROUTER} dev eth0 onlink",
        inside=inside,
    )
    return inside


def chance(percent):
    return f"numgen random mod 100 < {percent}" if percent < 100 else ""


def drop(sources, targets, both_ways=True, percent=100):
    ways = {(a, b) for a in sources for b in targets if a != b}
    if both_ways:
        ways |= {(b, a) for a, b in ways}
    some = chance(percent)
    rules = "".join(f"ip saddr {address(a)} ip daddr {address(b)} {some} drop;" for a, b in ways)
    table = f"table ip cut {{ chain i {{ type filter hook forward priority 0; {rules} }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def drop_within(inside, percent):
    """Lose datagrams between one host's own processes."""
    rule = f"iif lo meta l4proto udp {chance(percent)} drop;"
    table = f"table ip cut {{ chain i {{ type filter hook input priority 0; {rule} }}; }}\n"
    subprocess.run([*inside, "nft", "-f", "-"], input=table, text=True, check=True)


def heal(inside=()):
    subprocess.run([*inside, "nft", "delete", "table", "ip", "cut"], check=True)
