"""What the hosts' live pages show while a run goes on."""

import json
import re
import subprocess
from collections import defaultdict
from threading import Thread


class Pages(Thread):
    def __init__(self, fleet, over):
        super().__init__(daemon=True)
        self.fleet, self.over = fleet, over
        #: By command, each answer's part about the fleet.
        self.shown = defaultdict(list)

    def run(self):
        while not self.over.wait(0.7):
            for command in list(self.fleet.hosts.values()):
                if command.is_alive() and (news := self.ask(command).get("fleet")):
                    del news["island"]
                    self.shown[command.stem.name].append(news)
                    with open(f"{command.stem}.page", "a") as file:
                        print(json.dumps(news), file=file)

    def ask(self, command):
        if not (found := re.search(r"(http://127.0.0.1:\d+/)#(\S+)", command.read("err"))):
            return {}
        words = ["curl", "-sf", "-m1", "-H", f"Authorization: Bearer {found[2]}", f"{found[1]}news"]
        got = subprocess.run([*self.fleet.inside(command.home), *words], capture_output=True)
        return {} if got.returncode else json.loads(got.stdout)
