"""Counts evaluations, violations and exemptions, so that a vacuous pass is visible."""

from collections import Counter, defaultdict

MAX_PRINTED_COUNT = 6


class Report:
    def __init__(self):
        self.counts, self.violations, self.exemption_counts, self.notes = Counter(), defaultdict(list), Counter(), []

    def require(self, check, is_satisfied, time, description, exemption=None):
        """description is a string or returns one. exemption, if set, names the accepted cost or known fault that excuses a violation."""
        self.counts[check] += 1
        if not is_satisfied and exemption:
            self.exemption_counts[f"{check}: {exemption}"] += 1
        elif not is_satisfied:
            self.violations[check].append(f"at {time:.3f} s: {description() if callable(description) else description}")

    def format_text(self, max_printed_count=MAX_PRINTED_COUNT):
        lines = [f"{'check':44} {'evaluated':>10} {'violated':>10}"]
        for check, count in self.counts.items():
            violations = self.violations.get(check, [])
            lines += [f"{check:44} {count:10} {len(violations):10}", *(f"    {violation}" for violation in violations[:max_printed_count])]
        return "\n".join([*lines, *(f"exempted {count} times: {name}" for name, count in sorted(self.exemption_counts.items())), *self.notes])
