"""What was judged, and what was found."""

from collections import Counter, defaultdict

CHECKS = [
    "positions",
    "refusals",
    "tags",
    "floors",
    "forwards",
    "pins",
    "graph",
    "scores",
    "analysts",
    "owners",
    "status",
    "alerts",
    "progress",
    "log",
    "breaks",
    "replicas",
    "audit_log",
    "ids",
    "clocks",
    "tokens",
    "budgets",
]
# These need faults, tokens, or files that are added to the record.
OPTIONAL = "breaks", "replicas", "audit_log", "tokens", "budgets"


class Verdict:
    def __init__(self):
        self.judged = Counter()
        self.violations = defaultdict(list)
        self.notes = Counter()

    def expect(self, check, holds, event, complaint):
        self.judged[check] += 1
        if not holds:
            self.violations[check].append(f"line {event['line']}: {complaint}")

    def merge(self, other):
        self.judged.update(other.judged)
        self.notes.update(other.notes)
        for check, found in other.violations.items():
            self.violations[check] += found

    def passed(self):
        """A check that had nothing to judge has shown nothing."""
        return not self.violations and all(self.judged[check] for check in CHECKS if check not in OPTIONAL)

    def __str__(self):
        lines = [f"{note}: {figure:,}" for note, figure in self.notes.items()]
        for check in CHECKS:
            found = self.violations.get(check, [])
            outcome = f"VIOLATED {len(found):,} times" if found else "held" if self.judged[check] else "not exercised"
            lines.append(f"{check:10}{self.judged[check]:>10,} judged  {outcome}")
            lines += [f"    {violation[:400]}" for violation in found[:5]]
        return "\n".join(lines)
