"""A kit is the folder that every machine gets: a release, its cluster file, and these scripts."""

import json
import shutil
import subprocess
import sys
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

SCRIPTS = Path(__file__).resolve().parent
SIDES = ("east", "west")


@dataclass(frozen=True)
class Node:
    """A node of the cluster, or a load generator."""

    name: str
    dc: str
    host: str
    roles: tuple[str, ...]
    holds: str = ""

    @property
    def has_content(self) -> bool:
        return self.holds != "feeds"


@dataclass(frozen=True)
class Kit:
    folder: Path
    cluster: dict[str, Any]
    nodes: list[Node]

    @staticmethod
    def around_script() -> "Kit":
        if not (SCRIPTS / "cluster.json").exists():
            sys.exit("use the `run` inside a kit that `pack` has made")
        cluster = json.loads((SCRIPTS / "cluster.json").read_text())
        nodes = [
            Node(n["name"], n["dc"], n["host"], tuple(n["roles"]), n.get("holds", ""))
            for n in cluster["nodes"]
        ]
        for words in map(str.split, (SCRIPTS / "loads").read_text().splitlines()):
            hosts = [word.removeprefix("host=") for word in words if word.startswith("host=")]
            nodes.append(Node(words[0], words[1], hosts[0] if hosts else words[0], ("load",)))
        return Kit(SCRIPTS, cluster, nodes)

    def on(self, host: str) -> list[Node]:
        return [node for node in self.nodes if node.host == host]

    def data_dirs(self, host: str) -> list[Path]:
        return [Path(node["data_dir"]) for node in self.cluster["nodes"] if node["host"] == host]

    def having(self, role: str, dc: str | None = None) -> list[Node]:
        return [node for node in self.nodes if role in node.roles and dc in (None, node.dc)]

    def ask(self, dc: str, topic: str, seconds: float) -> dict[str, Any]:
        """Gets a topic of the admin API from a data center's first gateway."""
        gateway = self.having("gateway", dc)[0]
        url = next(node["url"] for node in self.cluster["nodes"] if node["name"] == gateway.name)
        token = json.loads((self.folder / "cluster.json.tokens").read_text())["admin_token"]
        request = urllib.request.Request(
            f"{url}/v1/admin/{topic}", headers={"Authorization": f"Bearer {token}"}
        )
        with urllib.request.urlopen(request, timeout=seconds) as answer:
            return dict(json.load(answer))


def pack(hosts: Path, folder: Path, release: Path | None, deploy_options: list[str]) -> None:
    lines = [line for line in hosts.read_text().splitlines(True) if line.split("#")[0].strip()]
    loads = [line for line in lines if line.split()[3:4] == ["load"]]
    if {line.split()[1] for line in loads} != set(SIDES):
        sys.exit(f"{hosts} needs a line `NAME DC CORES load host=ADDRESS` for each data center")
    if release is None:
        subprocess.run([SCRIPTS.parent / "bin/feedshift", "--version"], check=True)
        release = SCRIPTS.parent / "cli/target/feedshift"
    for part in ("bin", "lib"):
        shutil.copytree(release / part, folder / "release" / part, dirs_exist_ok=True)
    for script in (SCRIPTS / "run", *SCRIPTS.glob("*.py")):
        shutil.copy(script, folder)
    subprocess.run(["cc", "-O2", "-o", folder / "bare", SCRIPTS / "bare.c", "-lm"], check=True)
    if not (folder / "cluster.json").exists():
        (folder / "loads").write_text("".join(loads))
        (folder / "hosts").write_text("".join(line for line in lines if line not in loads))
        # The generator speaks plain HTTP. Traffic between the nodes keeps its TLS.
        deploy = ["deploy", "hosts", "--out", "cluster.json", "--no-https", "--inject-latency"]
        subprocess.run(["release/bin/feedshift", *deploy, *deploy_options], cwd=folder, check=True)
