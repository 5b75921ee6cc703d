"""One run under faults, told from outside: start it, send orders, fail hosts, and let it end."""

import os
import random
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Event, Thread

from fleet import WAIT_S, fill, until
from network import drop, drop_within, heal
from pages import Pages
from plans import pairs

NOTICES = [signal.SIGTERM, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2]


class Story:
    def __init__(self, plan, fleet):
        self.plan, self.fleet, self.dice = plan, fleet, random.Random(-plan.seed)
        #: Each order with its command, each complaint, and the faults that met a running fleet.
        self.sent, self.complaints, self.done = [], [], []
        #: Seconds from a notice to the exit, and from a kill to the takeover.
        self.leaving_s, self.takeover_s = [], []
        #: How often a host went on from its own disk after a failure, which may skip rounds.
        self.own_disks = 0
        #: Whether the faults stayed within what the store is promised to outlast.
        self.is_promised = True
        self.stop, self.ended = None, Event()
        self.pages = Pages(fleet, self.ended)

    def tell(self):
        fleet = self.fleet
        for host in range(fleet.size):
            if {"power_loss", "blackout"} & {*self.plan.faults}:
                fleet.mount_ext4(fleet.home(host))
            elif "full_disk" in self.plan.faults:
                fleet.mount(fleet.home(host))
        self.start_all()
        if not self.has_started(0):
            return False
        if "--watch" in fleet.options:
            self.pages.start()
        over = Event()
        sender = Thread(target=self.send_orders, args=[over], daemon=True)
        sender.start()
        time.sleep(30 if self.plan.thinned else 0)
        for fault in self.plan.faults:
            time.sleep(self.dice.uniform(0.5, 3))
            if self.plan.ambushes:
                self.inject(self.plan.ambushes.pop())
                time.sleep(self.dice.uniform(0, 0.9))
            if not fleet.alive() or self.has_verdict():
                break
            fleet.note("FAULT", fault)
            self.done.append(fault)
            getattr(self, fault)(self.victim())
        over.set()
        sender.join()
        self.end()
        self.ended.set()
        return True

    def start_all(self):
        for host in self.dice.sample(range(self.fleet.size), self.fleet.size):
            self.fleet.start(host)

    def has_started(self, host):
        command = self.fleet.hosts[host]
        until(lambda: command.feed or not command.is_alive(), 60)
        return bool(command.feed)

    def has_verdict(self):
        return any(line["type"] == "verdict" for one in self.fleet.runs for line in one.feed)

    def victim(self):
        """Mostly a host that runs a plant, and now and then any."""
        alive = self.fleet.alive() or [0]
        owners = [host for host in alive if self.fleet.hosts[host].cell_pids()]
        return self.dice.choice(owners if owners and self.dice.random() < 0.75 else alive)

    def order(self, *words):
        home = self.fleet.home(self.dice.choice(self.fleet.alive() or [0]))
        command = self.fleet.do(home, words[0], "run", *words[1:], seconds=60)
        self.fleet.note(command.stem.name, *words[1:], "->", command.status, command.answer)
        return command

    def inject(self, event):
        self.sent.append((event, self.order("inject", "{" + ", ".join(pairs(event)) + "}")))

    def send_orders(self, over):
        for event in self.plan.orders:
            if over.wait(self.dice.uniform(0.3, 3)):
                return
            self.inject(event)

    def end(self):
        fleet = self.fleet
        if self.plan.ending == "gather":
            self.done.append("gathered")
            return self.kill_all()
        if self.plan.ending == "ctrl_c" and 0 in fleet.alive():
            time.sleep(4)
            self.done.append("ctrl_c_on_0")
            fleet.note("Ctrl-C on 0")
            os.killpg(fleet.hosts[0].process.pid, signal.SIGINT)
        elif self.plan.stops:
            time.sleep(self.dice.choice([0, 1, 4]))
            for _ in range(12):
                self.stop = self.order("stop")
                if self.stop.status == 0 or not fleet.alive():
                    break
                time.sleep(2)
            else:
                self.complaints.append("no host confirmed a stop in 12 tries")
                return
        if self.plan.ending == "stop_and_die" and "--resume" in fleet.options:
            self.done.append("all_killed_after_stop")
            self.all_killed(None)
        if self.plan.loses_the_judge and fleet.alive():
            self.lose_the_judge()
        if not until(lambda: not fleet.alive(), 150):
            self.complaints.append(f"hosts {fleet.alive()} never ended")
        fleet.note("ended", {one.stem.name: one.status for one in fleet.runs})

    def lose_the_judge(self):
        """Kill the first host as the last plant ends, or as it tells the verdict."""
        fleet, host = self.fleet, min(self.fleet.alive())
        if self.dice.random() < 0.5:
            until(lambda: self.has_verdict() or not fleet.alive(), 120)
        else:
            until(lambda: not any(one.cell_pids() for one in fleet.runs), 120)
        time.sleep(self.dice.uniform(0, 0.4))
        if fleet.hosts[host].is_alive():
            fleet.note("FAULT the judge is killed:", host)
            self.done.append("judge_lost")
            self.make_room()
            fleet.hosts[host].kill()
            if not fleet.alive() or ("--resume" in fleet.options and self.dice.random() < 0.3):
                self.come_back(host)

    # What follows a failure

    def come_back(self, host):
        self.own_disks += 1
        self.fleet.start(host)
        self.has_started(host)

    def make_room(self):
        """The hosts' disks outlast one loss at a time, from three hosts on."""
        if self.fleet.store == "disks" and len(self.fleet.alive()) < 3:
            self.is_promised = False

    def maybe_come_back(self, host):
        least = 3 if self.fleet.store == "disks" else 2
        if len(self.fleet.alive()) < least or self.dice.random() < 0.4:
            self.come_back(host)
        self.settle()

    def settle(self):
        if self.fleet.store == "disks":
            time.sleep(3)

    def takers(self, before):
        """The hosts that have started a cell since these processes were all that there were."""
        return [h for h in self.fleet.alive() if set(self.fleet.hosts[h].cell_pids()) - before]

    def cell_pids(self):
        return {pid for one in self.fleet.runs for pid in one.cell_pids()}

    def give_notice(self, hosts):
        number, since = self.dice.choice(NOTICES), time.time()
        commands = [self.fleet.hosts[host] for host in hosts]
        self.fleet.note(number.name, "to", hosts)
        for command in commands:
            command.signal_all(number)
        until(lambda: not any(command.is_alive() for command in commands), 30)
        self.leaving_s.append(round(time.time() - since, 1))
        self.fleet.note("left after", self.leaving_s[-1], [one.status for one in commands])
        for command in commands:
            if command.is_alive():
                self.complaints.append(f"{command.stem.name} was still there 30 s after its notice")
            command.signal_all(signal.SIGKILL)
            command.wait(5)

    def kill_host(self, host):
        self.fleet.note("SIGKILL to", host)
        self.fleet.hosts[host].kill()

    # The faults

    def restart(self, host):
        self.kill_host(host)
        self.come_back(host)
        self.settle()

    def kill(self, host):
        had_cells, before = self.fleet.hosts[host].cell_pids(), self.cell_pids()
        self.kill_host(host)
        since = time.time()
        if until(lambda: self.takers(before), WAIT_S + (15 if had_cells else 1)):
            self.takeover_s.append(round(time.time() - since, 1))
            self.fleet.note("taken over after", self.takeover_s[-1])
        self.maybe_come_back(host)

    def notice(self, host):
        self.give_notice([host])
        self.maybe_come_back(host)

    def wipe(self, host):
        self.kill_host(host)
        shutil.rmtree(self.fleet.home(host) / "run", ignore_errors=True)
        self.fleet.start(host)
        self.has_started(host)
        self.settle()

    def old_disk(self, host):
        command, disk = self.fleet.hosts[host], self.fleet.home(host) / "run"
        command.signal_all(signal.SIGSTOP)
        subprocess.run(["cp", "-a", disk, disk.with_name("old")], check=True)
        command.signal_all(signal.SIGCONT)
        time.sleep(self.dice.uniform(1, 4))
        self.kill_host(host)
        shutil.rmtree(disk)
        disk.with_name("old").rename(disk)
        self.come_back(host)
        self.settle()

    def freeze(self, host, seconds=None):
        seconds = seconds or WAIT_S + self.dice.uniform(-0.5, 4)
        self.fleet.note("SIGSTOP to", host, "for", seconds)
        self.fleet.hosts[host].signal_all(signal.SIGSTOP)
        time.sleep(seconds)
        self.fleet.hosts[host].signal_all(signal.SIGCONT)
        self.settle()

    def hiccup(self, host):
        self.freeze(host, self.dice.uniform(0.5, 5))

    def cut(self, host):
        others = [other for other in range(self.fleet.size) if other != host]
        seconds = self.dice.choice([2, 5, WAIT_S + 1, WAIT_S + 4])
        both_ways = self.dice.random() < 0.7
        self.fleet.note("cut", host, "for", seconds, "both ways" if both_ways else "one way")
        drop([host], others, both_ways)
        time.sleep(seconds)
        heal()
        self.settle()

    def full_disk(self, host):
        if self.fleet.home(host) not in self.fleet.mounts:
            return self.done.pop()
        ballast = fill(self.fleet.home(host))
        self.fleet.note("full disk on", host, "->", self.fleet.hosts[host].wait(WAIT_S + 5))
        self.fleet.hosts[host].harmed = True
        ballast.unlink()
        if not self.fleet.hosts[host].is_alive():
            self.maybe_come_back(host)

    def plant_dies(self, host):
        command = self.fleet.hosts[host]
        if not (plants := command.plant_pids()):
            return self.done.pop()
        os.kill(self.dice.choice(plants), signal.SIGKILL)
        command.harmed = True
        self.fleet.note("plant killed on", host, "->", command.wait(WAIT_S + 5))
        if not command.is_alive():
            self.maybe_come_back(host)

    def silent_store(self, _, seconds=None):
        fleet, seconds = self.fleet, seconds or self.dice.choice([3, WAIT_S + 3])
        fleet.note("the store is away for", seconds)
        if fleet.store == "s3" and self.dice.random() < 0.5:
            fleet.minio.send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            fleet.minio.send_signal(signal.SIGCONT)
        elif fleet.store == "s3":
            fleet.minio.kill()
            fleet.minio.wait()
            time.sleep(seconds - 2)
            fleet.start_minio()
        elif fleet.file_server:
            with self.outage("silent"):
                time.sleep(seconds)
        elif fleet.store == "folder":
            shared = fleet.root / "shared"
            subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "tmpfs", shared], check=True)
            time.sleep(seconds)
            subprocess.run(["umount", "-l", shared], check=True)
        else:
            hosts = range(fleet.size)
            drop(hosts, hosts)
            time.sleep(seconds)
            heal()
            self.settle()

    def full_store(self, _):
        ballast = fill(self.fleet.root / "shared")
        time.sleep(self.dice.choice([3, WAIT_S + 3]))
        ballast.unlink()

    def resume(self, anew=True):
        """With a store, mostly on fewer machines. Those are new, and their --out is another."""
        fleet = self.fleet
        if anew and fleet.place and "--resume" in fleet.options and self.dice.random() < 0.7:
            fleet.generation += 1
            fleet.size, fleet.hosts = self.dice.randint(2, max(2, fleet.size - 1)), {}
        else:
            self.own_disks += fleet.size
        self.start_all()
        self.has_started(0)
        self.settle()

    def kill_all(self):
        for host in self.fleet.alive():
            self.fleet.hosts[host].signal_all(signal.SIGSTOP)
        for host in self.fleet.alive():
            self.kill_host(host)

    def all_killed(self, _):
        self.kill_all()
        self.resume()

    def all_wiped(self, _):
        """A store outlasts all disks, even without --resume, if the paths stay the same."""
        self.kill_all()
        for host in range(self.fleet.size):
            shutil.rmtree(self.fleet.home(host) / "run", ignore_errors=True)
        self.start_all()
        self.has_started(0)

    def all_on_notice(self, _):
        self.give_notice(self.fleet.alive())
        self.resume()

    def twice(self, host):
        """A takeover during a takeover: kill whichever host next starts a plant."""
        fleet, before = self.fleet, self.cell_pids()
        self.kill_host(host)
        if not fleet.alive():
            self.own_disks += 1
            fleet.start(host)
        for taker in until(lambda: self.takers(before), WAIT_S + 8)[:1]:
            time.sleep(self.dice.uniform(0, 1.2))
            self.kill_host(taker)
            if fleet.store == "disks" or not fleet.alive():
                self.come_back(taker)
        if host not in fleet.alive():
            self.maybe_come_back(host)

    def ctrl_c(self, host):
        """On any host but the first, which would end the run."""
        if host == min(self.fleet.alive(), default=host):
            return self.done.pop()
        command = self.fleet.hosts[host]
        command.harmed = True
        os.killpg(command.process.pid, signal.SIGINT)
        self.fleet.note("Ctrl-C on", host, "->", command.wait(30))
        self.maybe_come_back(host)

    def processes_die(self, host):
        """The running judge is killed, and a controller stopped for a moment."""
        command = self.fleet.hosts[host]
        controllers = sorted(set(command.cell_pids()) - set(command.plant_pids()))[:1]
        with suppress(OSError):
            for pid in command.pids():
                if Path(f"/proc/{pid}/comm").read_text() == "gridsieve-judge\n":
                    os.kill(pid, signal.SIGKILL)
            for number in (signal.SIGSTOP, signal.SIGCONT):
                for pid in controllers:
                    os.kill(pid, number)
                time.sleep(0.3)

    def signal_nodes(self, pids, number):
        self.fleet.note(number.name, "to the controllers", pids)
        for pid in pids:
            with suppress(OSError):
                os.kill(pid, number)

    def some_nodes(self, host, most):
        command = self.fleet.hosts[host]
        pids = sorted(set(command.cell_pids()) - set(command.plant_pids()))
        return self.dice.sample(pids, min(most, len(pids)))

    def stop_nodes(self, host):
        for _ in range(6):
            pids = self.some_nodes(host, self.dice.randint(1, 3))
            self.signal_nodes(pids, signal.SIGSTOP)
            time.sleep(self.dice.choice([0.03, 0.08, 0.12, 0.25, 1]))
            self.signal_nodes(pids, signal.SIGCONT)
            time.sleep(self.dice.uniform(0, 1))

    def kill_node(self, host):
        self.signal_nodes(self.some_nodes(host, 1), signal.SIGKILL)

    def lossy_host(self, host):
        inside, percent = self.fleet.entries[host], self.dice.choice([10, 25, 40, 70, 100])
        self.fleet.note("datagrams are lost within", host, percent, "percent")
        drop_within(inside, percent)
        time.sleep(self.dice.choice([0.15, 1, 6]))
        heal(inside)

    def two_wiped(self, host):
        """More than the hosts' disks outlast. The verdict may be inconclusive, but not wrong."""
        hosts = {host, self.dice.choice(self.fleet.alive())}
        self.is_promised &= self.fleet.store != "disks" or len(hosts) == 1
        for one in hosts:
            self.kill_host(one)
            shutil.rmtree(self.fleet.home(one) / "run", ignore_errors=True)
        for one in hosts:
            self.fleet.start(one)
        self.has_started(host)
        self.settle()

    def long_outage(self, host):
        """So long that hosts may give up. They are then given their commands again."""
        hosts = self.fleet.alive()
        self.silent_store(host, 2 * WAIT_S + 6)
        gone = () if self.has_verdict() else set(hosts) - set(self.fleet.alive())
        for host in gone:  # together, since each may need the others' votes
            self.fleet.hosts[host].harmed = True
            self.own_disks += 1
            self.fleet.start(host)
        for host in gone:
            self.has_started(host)

    def orders_in_takeover(self, host):
        """Splits are ordered as the owner dies, while there is none, or as the next one starts."""
        before = self.cell_pids()
        self.kill_host(host)
        if self.fleet.alive():
            until(lambda: self.takers(before), self.dice.choice([0, 3, WAIT_S + 3]))
            for event in self.plan.interims:
                self.inject(event)
            until(lambda: self.takers(before), self.dice.choice([0, WAIT_S]))
        self.maybe_come_back(host)

    @contextmanager
    def outage(self, weather, hosts=None):
        """A folder can only be silent, and only for all."""
        fleet = self.fleet
        fleet.note("the store is", weather, "for", hosts or "all")
        if fleet.file_server:
            fleet.file_server.send_signal(signal.SIGSTOP)
            yield
            fleet.file_server.send_signal(signal.SIGCONT)
        else:
            gateways = [fleet.gateway(fleet.home(host)) for host in hosts or range(fleet.size)]
            for gateway in gateways:
                gateway.weather = weather
            yield
            for gateway in gateways:
                gateway.weather = fleet.weather
        fleet.note("the store is back")

    def hung_store(self, _):
        with self.outage("silent"):
            time.sleep(self.dice.choice([3, WAIT_S + 3]))

    def store_refuses(self, _):
        with self.outage(self.dice.choice(["expired", "full"])):
            time.sleep(self.dice.choice([3, WAIT_S + 3]))

    def off_store(self, host):
        """It runs on and can talk to the others, which take its islands."""
        with self.outage(self.dice.choice(["silent", "expired", "full"]), [host]):
            time.sleep(WAIT_S + self.dice.uniform(-0.5, 4))

    def notice_in_outage(self, host):
        with self.outage(self.dice.choice(["silent", "full"])):
            time.sleep(self.dice.uniform(0, 3))
            self.give_notice([host])
        self.maybe_come_back(host)

    def kill_in_outage(self, host):
        with self.outage(self.dice.choice(["silent", "full"])):
            time.sleep(self.dice.uniform(1, 5))
            self.fleet.hosts[host].signal_all(signal.SIGKILL)
            time.sleep(1)
        self.kill_host(host)
        self.maybe_come_back(host)

    def lose_power(self, hosts):
        """False on new machines, whose disks are not of the kind that can."""
        if self.fleet.home(0) not in self.fleet.mounts:
            self.done.pop()
            return False
        self.fleet.note("no power on", hosts)
        for host in hosts:
            self.fleet.hosts[host].signal_all(signal.SIGSTOP)
        time.sleep(0.3)  # for the syncs that are under way
        for host in hosts:
            self.fleet.cut_power(host)
        return True

    def power_loss(self, host):
        if self.lose_power([host]):
            self.come_back(host)
            self.settle()

    def blackout(self, _):
        if self.lose_power(self.fleet.alive()):
            self.resume(anew=False)

    def one_pair(self, host):
        """Two hosts cannot reach each other, and all others reach both."""
        other = self.dice.choice([other for other in range(self.fleet.size) if other != host])
        self.fleet.note("cut between", host, other)
        drop([host], [other], both_ways=self.dice.random() < 0.5)
        time.sleep(self.dice.choice([5, WAIT_S + 4, 2 * WAIT_S + 8]))
        heal()
        self.settle()

    def lossy(self, _):
        hosts, percent = range(self.fleet.size), self.dice.choice([5, 15, 30])
        self.fleet.note("packets are lost:", percent, "percent")
        drop(hosts, hosts, percent=percent)
        time.sleep(WAIT_S + 2)
        heal()
        self.settle()

    def halves(self, _):
        hosts = self.dice.sample(range(self.fleet.size), self.fleet.size)
        sides = hosts[: len(hosts) // 2], hosts[len(hosts) // 2 :]
        self.fleet.note("cut between", *sides)
        drop(*sides)
        time.sleep(WAIT_S + self.dice.uniform(0, 5))
        heal()
        self.settle()
