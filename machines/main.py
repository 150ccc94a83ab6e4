"""The benchmark on separate machines: pack a kit, run it on every machine, and sum the outputs."""

import argparse
import socket
import sys
from pathlib import Path

import kit
import report
import stages
import steps


def parse(words: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="machines/run", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    pack = commands.add_parser("pack", help="make a kit; options after -- go to deploy")
    pack.add_argument("hosts", type=Path, help="deploy's hosts file, with machines of role `load`")
    pack.add_argument("kit", type=Path, help="a folder; an existing one keeps its cluster file")
    pack.add_argument("--release", type=Path, help="an unpacked release; default: this checkout")

    play = commands.add_parser("play", help="this machine's part; options after -- go to bench")
    play.add_argument("out", type=Path, help="a folder for logs and results")
    play.add_argument("--at", type=float, default=0, help="the Unix time at which all begin")
    play.add_argument("--host", default=socket.gethostname(), help="its host= in the hosts file")
    play.add_argument("--name", default="run", help="names the results")
    play.add_argument("--rate", type=float, default=1, help="bare messages' share of full scale")
    play.add_argument(
        "--steps",
        default="tune,wipe,bare,start,ready,bench",
        help=f"any of {','.join(steps.STEPS)}; default: %(default)s",
    )

    for name, summary in (
        ("report", "sum the machines' outputs"),
        ("stages", "say where a move's time went"),
    ):
        total = commands.add_parser(name, help=summary)
        total.add_argument("outs", type=Path, help="holds each machine's folder, named by its host")
        total.add_argument("--name", default="run")
    total.add_argument("--dc", choices=kit.SIDES, help="only this data center's machines")
    return parser.parse_args(words)


def main() -> None:
    words = sys.argv[1:]
    split = words.index("--") if "--" in words else len(words)
    options, passed = parse(words[:split]), words[split + 1 :]
    if options.command == "pack":
        kit.pack(options.hosts, options.kit, options.release, passed)
    elif options.command == "report":
        report.show(kit.Kit.around_script(), options.outs, options.name)
    elif options.command == "stages":
        stages.show(kit.Kit.around_script(), options.outs, options.name, options.dc)
    else:
        wanted = options.steps.split(",")
        if unknown := set(wanted) - set(steps.STEPS):
            sys.exit(f"there is no step {', '.join(unknown)}")
        own = kit.Kit.around_script()
        if not own.on(options.host):
            sys.exit(f"the hosts file has no host={options.host}: give --host")
        part = steps.Part(
            own, options.host, options.out.resolve(), options.name, options.at, options.rate, passed
        )
        part.out.mkdir(parents=True, exist_ok=True)
        for step in wanted:
            steps.STEPS[step](part)


if __name__ == "__main__":
    main()
