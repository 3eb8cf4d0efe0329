"""The command line: record, local, harm, strike and check."""

import argparse
import gc
import os
import signal
import sys

from . import check
from .harm import FAULTS, ROLES, Harm
from .history import History
from .local import Local
from .record.run import Run


def record(options):
    run = Run(options.folder, options.url, options.tidewater, options.seed, options.subscribers, options.window)
    signal.signal(signal.SIGTERM, lambda *_: run.stopping.set())
    run.record(options.rate, options.duration)


def local(options):
    cluster = Local(options.folder, options.tidewater, options.port, options.window, options.memory_limit)
    cluster.record(options.seed, options.subscribers, options.rate, options.duration, options.faults)


def harm(options):
    machine = Harm(options.dir, options.url, options.machine, options.fill)
    machine.follow(options.seed, options.machines, options.begin, options.end)


def strike(options):
    Harm(options.dir, [], options.machine, options.fill).strike(options.role, options.fault, options.seconds)


def judge(options):
    gc.disable()  # it would spend a quarter of the time on a record that never becomes garbage
    verdict = check.judge(History(options.folder), options.processes)
    print(verdict)
    sys.exit(not verdict.passed())


def main():
    parser = argparse.ArgumentParser(prog="blackbox", description="Test a Tidewater cluster from outside")
    commands = parser.add_subparsers(required=True)

    recorder = commands.add_parser("record", help="load an empty cluster, and write down what happens")
    recorder.set_defaults(run=record)
    runner = commands.add_parser("local", help="start a cluster on this machine, and record it amid faults")
    runner.set_defaults(run=local)
    runner.add_argument("--seed", type=int, required=True)
    runner.add_argument("--port", type=int, default=7400, help="the first of a thousand")
    runner.add_argument("--memory-limit", help="each worker's, as in 64MiB")
    runner.add_argument("--faults", nargs="*", choices=Local.FAULTS, default=Local.FAULTS)

    for command in recorder, runner:
        command.add_argument("folder", help="a new folder for the record")
        command.add_argument("--tidewater", default="tidewater", help="the binary, for imports")
        command.add_argument("--window", type=int, required=True, help="the cluster's window, in seconds")
        command.add_argument("--subscribers", type=int, default=100_000)
        command.add_argument("--rate", type=int, default=2000, help="updates a second, besides imports and the window")
        command.add_argument("--duration", type=int, default=600, help="seconds; SIGTERM ends it sooner, in good order")

    harmer = commands.add_parser("harm", help="kill, freeze and wipe this machine's share of a cluster")
    harmer.set_defaults(run=harm)
    harmer.add_argument("--machines", type=int, nargs=2, required=True, metavar=("SERVICES", "ALL"))
    harmer.add_argument("--begin", type=int, required=True, help="Unix seconds, the same on every machine")
    harmer.add_argument("--end", type=int, required=True, help="likewise")

    striker = commands.add_parser("strike", help="do one such harm now")
    striker.set_defaults(run=strike)
    striker.add_argument("role", choices=ROLES)
    striker.add_argument("fault", choices=FAULTS)
    striker.add_argument("--seconds", type=float, default=14, help="how long a freeze or a full disk lasts")

    for command in harmer, striker:
        command.add_argument("--dir", required=True, help="the DIR that machine.sh was given")
        command.add_argument("--machine", type=int, required=True, help="its ME")
        command.add_argument("--fill", nargs="*", default=[], help="a folder on each disk that may be filled up")

    for command in recorder, harmer:
        command.add_argument("--url", type=lambda urls: urls.split(","), required=True, help="every gateway")
        command.add_argument("--seed", type=int, required=True)

    checker = commands.add_parser("check", help="hold a record against the promises")
    checker.set_defaults(run=judge)
    checker.add_argument("folder")
    checker.add_argument("--processes", type=int, default=os.cpu_count())

    options = parser.parse_args()
    options.run(options)


main()
